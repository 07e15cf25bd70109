package tessera.formats.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.input.TablePart;
import tessera.core.job.Glob;
import tessera.core.output.Marker;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Block;
import tessera.core.spi.FileStore.Entry;
import tessera.formats.compression.Compression;

/**
 * Lists one input's files and cuts them into even ranges of bytes, none of which crosses a block.
 * It opens no file but a manifest, unless one may have been cut short.
 */
final class Splitter {
  /** About how many bytes of text one byte of a compressed or Parquet file stands for. */
  private static final int EXPANSION = 3;

  private static final int DEEPEST_DIRECTORY = 16;

  private final FileStore files;
  private final FileInput input;
  private final FileInput settings;
  private final long targetBytes;
  private final TableFormats tables;
  private final Manifests manifests;
  private final List<Split> splits = new ArrayList<>();
  private final DistinctFiles added;
  private final ParquetStubs stubs = new ParquetStubs();

  private final TableLog.Query query;

  /** That of the file which is being added. */
  private Optional<TablePart> part = Optional.empty();

  /** What a manifest says of that file. */
  private Optional<Marker.Part> listed = Optional.empty();

  private boolean hasHiddenDirectory;

  Splitter(FileStore files, FileInput input, TableLog.Query query, long targetBytes) {
    this.query = query;
    this.files = files;
    this.input = input;
    this.targetBytes = targetBytes;
    settings = input.withLocations(List.of());
    tables = new TableFormats(files);
    manifests = new Manifests(files);
    added = new DistinctFiles(files);
  }

  List<Split> split(boolean mayBeEmpty) throws IOException {
    boolean hasDirectory = false;
    for (String location : input.locations()) {
      List<Entry> matches =
          Glob.expand(
              files,
              location,
              (directory, children) -> {
                tables.refuseIfUncommitted(directory, children);
                manifests.searching(directory, children);
              });
      manifests.requireWhole(location);
      // A glob may match thousands of files, so their blocks are asked for by directory.
      Map<String, Map<String, List<Block>>> blocksByPlace = new HashMap<>();
      for (Entry match : matches) {
        if (isSkipped(match)) {
          continue;
        }
        Optional<PinnedTable> table = PinnedTable.of(files, match);
        if (table.isPresent()) {
          addTable(table.get().plan(query));
          continue;
        } else if (query.since().isPresent()) {
          throw new BadInputException(
              "--changes-since does not apply to %s, which is no Iceberg or Delta table"
                  .formatted(match.location()));
        }
        String place =
            match.directory() || matches.size() == 1
                ? match.location()
                : TableFormats.parentOf(match.location()).orElse(match.location());
        if (!blocksByPlace.containsKey(place)) {
          tables.refuseIfInside(place);
          blocksByPlace.put(place, match.directory() ? Map.of() : files.blocks(place));
          if (!place.equals(match.location())) {
            tables.refuseIfRoot(place, files.list(place));
          }
        }
        if (match.directory()) {
          hasDirectory = true;
          addDirectory(match.location(), 0);
        } else {
          addFile(match, blocksByPlace.getOrDefault(place, Map.of()));
        }
      }
    }
    // A hidden directory may hold the files of a writer that has not finished.
    if (splits.isEmpty() && (!mayBeEmpty || hasHiddenDirectory)) {
      String hint =
          hasDirectory
              ? " (names that start with _ or . are skipped)"
              : query.where().isPresent() ? ", or --where is true of none of it" : "";
      throw new BadInputException(input.name() + ": the input is empty" + hint);
    }
    if (!files.rules().isEarlier()) {
      stubs.refuseBesideParquet(files);
    }
    return List.copyOf(splits);
  }

  private void addTable(List<TableLog.File> planned) throws IOException {
    List<TableLog.File> sorted =
        planned.stream().sorted(Comparator.comparing(TableLog.File::location)).toList();
    List<Optional<Entry>> found = files.askEach(sorted, file -> files.describe(file.location()));
    Map<String, Map<String, List<Block>>> blocksByPlace = new HashMap<>();
    for (int at = 0; at < sorted.size(); at++) {
      TableLog.File file = sorted.get(at);
      Entry entry =
          found
              .get(at)
              .filter(stored -> stored.bytes() == file.bytes())
              .orElseThrow(
                  () ->
                      new BadInputException(
                          "%s is missing or damaged: in %s it has %d bytes"
                              .formatted(file.location(), file.part().snapshot(), file.bytes())));
      String place = TableFormats.parentOf(file.location()).orElseThrow();
      if (!blocksByPlace.containsKey(place)) {
        blocksByPlace.put(place, files.blocks(place));
      }
      part = Optional.of(file.part());
      addFile(entry, blocksByPlace.getOrDefault(place, Map.of()));
    }
    part = Optional.empty();
  }

  private void addDirectory(String directory, int depth) throws IOException {
    if (depth > DEEPEST_DIRECTORY) {
      throw new BadInputException(directory + ": directories nest too deeply; is there a loop?");
    }
    Map<String, List<Block>> blocks = files.blocks(directory);
    List<Entry> children = files.list(directory);
    tables.refuseIfRoot(directory, children);
    manifests.requireWhole(directory, children);
    for (Entry child : children) {
      if (Glob.isHidden(child.name()) || isSkipped(child)) {
        hasHiddenDirectory |= child.directory();
        continue;
      }
      if (child.directory()) {
        addDirectory(child.location(), depth + 1);
      } else {
        addFile(child, blocks);
      }
    }
  }

  /**
   * Refuses what cannot be read, such as a pipe. The first rules left that out, and empty files.
   */
  private boolean isSkipped(Entry entry) {
    try {
      entry.requireReadable();
    } catch (BadInputException e) {
      if (files.rules().isFirst()) {
        return true;
      }
      throw e;
    }
    return files.rules().isFirst() && !entry.directory() && entry.bytes() == 0;
  }

  private void addFile(Entry file, Map<String, List<Block>> blocksByFile) throws IOException {
    String resolved = files.resolveLinks(file.location());
    added.add(file, resolved);
    stubs.add(file);
    listed = part.isEmpty() ? manifests.partOf(file) : Optional.empty();
    if (file.name().endsWith("._COPYING_") && !files.rules().isEarlier()) {
      throw new BadInputException(
          file.location()
              + ": Hadoop's copy of this file has not finished; let it finish, or remove it and copy again");
    }
    if (part.isEmpty() && !resolved.equals(file.location())) {
      tables.refuseIfInside(resolved);
    }
    List<Block> blocks = closedBlocks(file, blocksByFile.getOrDefault(file.location(), List.of()));
    boolean columnar = file.name().endsWith(".parquet") || file.name().endsWith(".orc");
    boolean compressed = Compression.ofName(file.name()) != Compression.NONE;
    if (file.bytes() == 0
        && FormatDetection.binaryFormatNamedBy(
                FormatDetection.usualSpelling(file.name(), files.rules()))
            .isPresent()) {
      throw new BadInputException(
          file.location()
              + ": damaged file: it has no bytes, and even an empty one of its kind has some");
    }
    if (compressed) {
      List<String> hosts = blocks.isEmpty() ? List.of() : blocks.getFirst().hosts();
      add(file, 0, file.bytes(), EXPANSION, hosts);
      return;
    }
    int expansion = columnar ? EXPANSION : 1;
    long start = 0;
    for (Block block : blocks) {
      long end = Math.clamp(block.end(), start, file.bytes());
      cut(file, start, end, expansion, block.hosts());
      start = end;
    }
    cut(file, start, file.bytes(), expansion, List.of());
  }

  /**
   * Refuses a file that its store does not show to be closed, since its length may be too short.
   */
  private List<Block> closedBlocks(Entry file, List<Block> blocks) {
    if (blocks.contains(Block.UNCLOSED) && !files.rules().isFirst()) {
      throw new BadInputException(
          file.location()
              + ": its writer has not closed it, so its length is not known; let the writer finish, or if that has died, run hdfs debug recoverLease");
    } else if (blocks.contains(Block.MAYBE_UNCLOSED) && !files.rules().isEarlier()) {
      throw new BadInputException(
          file.location()
              + ": this gateway cannot tell whether the file is still open, and would give only a part of it then; read it through hdfs://, a NameNode's webhdfs://, or an HttpFS that knows GET_BLOCK_LOCATIONS");
    }
    return blocks.stream()
        .filter(block -> !block.equals(Block.UNCLOSED) && !block.equals(Block.MAYBE_UNCLOSED))
        .toList();
  }

  private void cut(Entry file, long start, long end, int expansion, List<String> hosts) {
    long pieces = Math.ceilDiv((end - start) * expansion, targetBytes);
    for (long from = start; from < end; pieces--) {
      long to = from + Math.ceilDiv(end - from, pieces);
      add(file, from, to, expansion, hosts);
      from = to;
    }
  }

  private void add(Entry file, long start, long end, int expansion, List<String> hosts) {
    if (end > start) {
      long bytes = (end - start) * expansion;
      Split split =
          new Split(file.location(), start, end, bytes, file.version(), hosts, settings, part)
              .withChecksum(listed.flatMap(Marker.Part::checksum));
      // A job may have written lines of CSV as single fields, which only its user knows.
      boolean overridden =
          settings.csv()
              || !settings.syntax().separator().isEmpty()
              || !settings.syntax().comment().isEmpty();
      splits.add(
          listed
              .flatMap(Marker.Part::dialect)
              .filter(_ -> !overridden)
              .map(split::withDialect)
              .orElse(split));
    }
  }
}
