package tessera.formats.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.job.Glob;
import tessera.core.spi.FileStore;
import tessera.core.spi.FileStore.Block;
import tessera.core.spi.FileStore.Entry;
import tessera.core.spi.InputRules;
import tessera.formats.compression.Compression;

/**
 * Lists one input's files and cuts them into even ranges of bytes, none of which crosses a block.
 * It opens no file.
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
  private final List<Split> splits = new ArrayList<>();

  /** Each file's location in the input, by its {@linkplain FileStore#identityOf identity}. */
  private final Map<String, String> added = new HashMap<>();

  Splitter(FileStore files, FileInput input, long targetBytes) {
    this.files = files;
    this.input = input;
    this.targetBytes = targetBytes;
    settings = input.withLocations(List.of());
    tables = new TableFormats(files);
  }

  List<Split> split(boolean mayBeEmpty) throws IOException {
    boolean hasDirectory = false;
    for (String location : input.locations()) {
      List<Entry> matches =
          files.rules() == InputRules.FORMAT_5
              ? Glob.expand(files, location)
              : Glob.expand(files, location, tables::refuseIfUncommitted);
      // A glob may match thousands of files, so their blocks are asked for by directory.
      Map<String, Map<String, List<Block>>> blocksByPlace = new HashMap<>();
      for (Entry match : matches) {
        if (isSkipped(match)) {
          continue;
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
    if (splits.isEmpty() && !mayBeEmpty) {
      String hint = hasDirectory ? " (names that start with _ or . are skipped)" : "";
      throw new BadInputException(input.name() + ": the input is empty" + hint);
    }
    return List.copyOf(splits);
  }

  private void addDirectory(String directory, int depth) throws IOException {
    if (depth > DEEPEST_DIRECTORY) {
      throw new BadInputException(directory + ": directories nest too deeply; is there a loop?");
    }
    Map<String, List<Block>> blocks = files.blocks(directory);
    List<Entry> children = files.list(directory);
    tables.refuseIfRoot(directory, children);
    for (Entry child : children) {
      if (Glob.isHidden(child.name()) || isSkipped(child)) {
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
      if (files.rules() == InputRules.FORMAT_5) {
        return true;
      }
      throw e;
    }
    return files.rules() == InputRules.FORMAT_5 && !entry.directory() && entry.bytes() == 0;
  }

  private void addFile(Entry file, Map<String, List<Block>> blocksByFile) throws IOException {
    String resolved = files.resolveLinks(file.location());
    String earlier =
        added.put(
            files.rules() == InputRules.FORMAT_5 ? resolved : files.identityOf(file),
            file.location());
    if (earlier != null) {
      throw new BadInputException(
          earlier.equals(file.location())
              ? earlier + ": more than one --input holds this file, which would count it twice"
              : "%s and %s are one file, which would count twice; name inputs that hold it once"
                  .formatted(earlier, file.location()));
    }
    if (!resolved.equals(file.location())) {
      tables.refuseIfInside(resolved);
    }
    List<Block> blocks = blocksByFile.getOrDefault(file.location(), List.of());
    if (blocks.contains(Block.UNCLOSED) && files.rules() == InputRules.FORMAT_5) {
      blocks = blocks.stream().filter(block -> !block.equals(Block.UNCLOSED)).toList();
    } else if (blocks.contains(Block.UNCLOSED)) {
      throw new BadInputException(
          file.location()
              + ": its writer has not closed it, so its length is not known; let the writer finish, or if that has died, run hdfs debug recoverLease");
    }
    boolean parquet = file.name().endsWith(".parquet");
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
    int expansion = parquet ? EXPANSION : 1;
    long start = 0;
    for (Block block : blocks) {
      long end = Math.clamp(block.end(), start, file.bytes());
      cut(file, start, end, expansion, block.hosts());
      start = end;
    }
    cut(file, start, file.bytes(), expansion, List.of());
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
      splits.add(new Split(file.location(), start, end, bytes, file.version(), hosts, settings));
    }
  }
}
