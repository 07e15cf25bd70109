package tessera.graph.upgrade;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.core.input.BadRecords;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.spi.FileStore;
import tessera.core.stage.OwnedSplits;
import tessera.core.step.InputTable.Loaded;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.core.upgrade.EarlierLoad;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.NamedVertexFiles;
import tessera.graph.GraphInput;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.input.ListedIds;
import tessera.graph.load.GraphFiles;
import tessera.graph.saved.GraphManifest;
import tessera.graph.saved.SavedGraph;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * What formats 5 and 8 recorded of a graph, and the check that its files are still the same. The
 * check lists and reads them as those releases did, since their checksums cover the bytes in the
 * order of reading. It keeps nothing, and so does not depend on how a graph is loaded today.
 */
public final class EarlierGraph {
  /** With more splits of text ids than this, they were made four times as large. */
  private static final int MANY_SPLITS = 1 << 14;

  private enum Kind {
    NUMBERS,
    NUMBERED_NAMES,
    TEXT,
    GROUPS
  }

  /** {@code pages} is the load of the graph whose pages were grouped. */
  record Recorded(Kind kind, Optional<Names> names, Optional<Loaded> pages, byte[] edges) {}

  record Names(Scan.Fingerprint splits, long loadId, long keys, long badRecords) {}

  record Edges(Partitioning partitioning, boolean hasWeights, byte[] source) {}

  record Rows(Scan.Fingerprint fingerprint, List<Extent> extents) {}

  record Extent(long first, long last) {}

  /** What build ab46c19e recorded. Its partitioning has the hash of the listing. */
  record FirstLayout(
      long splitBytes,
      long packedBytes,
      boolean hasWeights,
      Partitioning partitioning,
      int[] firstRanges,
      int[] lastRanges,
      int[] checksums) {}

  /** The same for text ids; {@code edges} is a {@link FirstLayout}. */
  record FirstTextLayout(
      long splitBytes,
      long fingerprint,
      long vertices,
      int edgeSplits,
      long[] records,
      int[] checksums,
      byte[] edges) {}

  /** A part's names in a saved graph of format 1. */
  record NameBlocks(boolean numbered, List<NameBlock> blocks) {}

  record NameBlock(
      String file, long offset, GraphManifest.Frame frame, byte[] key, int keys, long last) {}

  /** How the splits of one scan were read. */
  private enum Reading {
    NUMBERS,
    TEXT,
    LIST_OF_NAMES
  }

  private record Command(Reading reading, boolean ungrouped) {}

  /**
   * What the job's tables depend on.
   *
   * @param countsNames whether an id is its name's position among all names
   */
  public record Numbering(Partitioning partitioning, boolean countsNames) {}

  private record Listing(Scan.Source source, Scan.Fingerprint fingerprint) {}

  private final GraphInput input;
  private final FileStore store;
  private final List<Listing> checked = new ArrayList<>();

  private final OwnedSplits<Boolean> splits;

  public EarlierGraph(GraphInput input, FileStore store, LocalFiles files) {
    splits =
        new OwnedSplits<>(files, (command, _, _) -> reader(Wire.decode(Command.class, command)));
    this.input = input.under(store.rules());
    this.store = store;
  }

  /** In the driver: throws if the input has changed. Workers must run {@link #step}. */
  public Numbering check(EarlierLoad earlier, Steps steps) throws IOException {
    Loaded loaded = earlier.loaded();
    // The first layouts began with a size, which is no Kind.
    if (loaded.layout()[0] < 0) {
      return checkFirstLayout(earlier);
    }
    Recorded recorded = Wire.decode(Recorded.class, loaded.layout());
    boolean grouped = recorded.kind == Kind.GROUPS;
    new Check(earlier, steps, grouped)
        .run(
            grouped
                ? Wire.decode(Recorded.class, recorded.pages.orElseThrow().layout())
                : recorded);
    return new Numbering(
        Wire.decode(Edges.class, recorded.edges).partitioning,
        grouped || recorded.kind == Kind.TEXT);
  }

  /** Once the graph has been loaded: throws if a file has changed since the check. */
  public void checkAgain() throws IOException {
    for (Listing listing : checked) {
      Scan.listAgain(listing.source, listing.fingerprint, input.location());
    }
  }

  private Numbering checkFirstLayout(EarlierLoad earlier) throws IOException {
    boolean named = earlier.loaded().counts().containsKey("names");
    boolean text = !named && input.ids() == GraphInput.Ids.TEXT;
    byte[] bytes = earlier.loaded().layout();
    FirstLayout old =
        Wire.decode(
            FirstLayout.class, text ? Wire.decode(FirstTextLayout.class, bytes).edges : bytes);
    GraphFiles files = GraphFiles.of(input, readerOf(false), store);
    files = named ? withNames(files, namedParts().orElseThrow(this::changed)) : files;
    List<Split> splits = files.split(old.splitBytes).stream().flatMap(List::stream).toList();
    long listing = 0;
    for (Split split : earlier.asFirstListed(splits)) {
      listing = Bits.fold(Bits.fold(listing, split.start()), split.end());
      for (char letter : (split.location() + '\n' + split.version()).toCharArray()) {
        listing = Bits.fold(listing, letter);
      }
    }
    if (listing != old.partitioning.input()) {
      throw changed();
    }
    checked.add(new Listing(files, EarlierLoad.withoutChecksums(old.splitBytes, splits)));
    return new Numbering(old.partitioning, text);
  }

  private final class Check {
    private final EarlierLoad earlier;
    private final Steps steps;
    private final boolean ungrouped;
    private final GraphFiles files;

    Check(EarlierLoad earlier, Steps steps, boolean ungrouped) {
      this.earlier = earlier;
      this.steps = steps;
      this.ungrouped = ungrouped;
      files = GraphFiles.of(input, readerOf(ungrouped), store);
    }

    void run(Recorded recorded) throws IOException {
      byte[] rows = Wire.decode(Edges.class, recorded.edges).source;
      if (recorded.kind == Kind.NUMBERS) {
        checkRows(files, rows);
        return;
      }
      Names names = recorded.names.orElseThrow();
      List<Integer> savedNames = savedNameChecksums();
      if (names.splits.files() + savedNames.hashCode() != names.loadId) {
        throw changed();
      }
      if (recorded.kind == Kind.TEXT) {
        read(this::splitText, names.splits, Reading.TEXT);
        if (rows.length > 0) {
          checkRows(files.edgesAlone(), rows);
        }
        return;
      }
      Optional<NamedVertexFiles.Layout> parts =
          savedNames.isEmpty()
              ? Optional.of(namedParts().orElseThrow(() -> changed()))
              : Optional.empty();
      Optional<FileInput> list = parts.map(NamedVertexFiles.Layout::vertices);
      read(
          bytes -> list.isPresent() ? List.of(files.reader().split(list.get(), bytes)) : List.of(),
          names.splits,
          Reading.LIST_OF_NAMES);
      checkRows(parts.map(each -> withNames(files, each)).orElse(files), rows);
    }

    private List<Integer> savedNameChecksums() throws IOException {
      Codec<NameBlocks> codec = Codec.ofRecord(NameBlocks.class);
      return files.saved().map(SavedGraph::manifest).stream()
          .flatMap(manifest -> manifest.parts().stream())
          .filter(part -> part.names().length > 0)
          .flatMap(part -> codec.decode(part.names()).blocks.stream())
          .map(block -> block.frame.checksum())
          .toList();
    }

    private List<List<Split>> splitText(long splitBytes) throws IOException {
      List<List<Split>> usual = files.split(splitBytes);
      List<List<Split>> inputs =
          usual.stream().mapToInt(List::size).sum() > MANY_SPLITS
              ? files.split(4 * splitBytes)
              : usual;
      return IntStream.range(0, inputs.size())
          .mapToObj(each -> GraphFiles.isSaved(each) ? List.<Split>of() : inputs.get(each))
          .toList();
    }

    private void checkRows(GraphFiles source, byte[] rows) throws IOException {
      read(source, Wire.decode(Rows.class, rows).fingerprint, Reading.NUMBERS);
    }

    private void read(Scan.Source source, Scan.Fingerprint recorded, Reading reading)
        throws IOException {
      // A line of plain numbers gives the same edge under every suffix that gives one.
      boolean plain =
          reading == Reading.NUMBERS
              && input.files().columns().isEmpty()
              && input.vertexColumn().isEmpty()
              && input.edgeOptions().filters().isEmpty()
              && input.changes().locations().isEmpty();
      Scan.Fingerprint now = earlier.recognise(source, recorded, input.location(), !plain);
      checked.add(new Listing(source, now));
      if (Arrays.stream(now.checksums()).anyMatch(EarlierLoad::isTaken)) {
        Scan scan = Scan.listAgain(source, now, input.location());
        byte[] command = Wire.encode(Command.class, new Command(reading, ungrouped));
        OwnedSplits.reload(steps, scan, scan.assignToPartitions(steps.placement()), command);
      }
    }
  }

  /** A worker's part in the check. */
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    return splits.step(placement, worker, common, own);
  }

  private OwnedSplits.Reader<Boolean> reader(Command command) {
    return (task, thread) -> {
      int checksum = checksumOf(task, command, thread);
      return new OwnedSplits.Read<>(
          true, new SplitRead.Outcome(checksum, BadRecords.NONE, new byte[0]));
    };
  }

  private int checksumOf(SplitRead task, Command command, TaskThread thread) throws IOException {
    Split split = task.split();
    EdgeReader reader = readerOf(command.ungrouped);
    Columns ofEdges = input.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS;
    if (command.reading == Reading.LIST_OF_NAMES) {
      return new NamedVertexFiles(store).readNames(split, (_, _, _, _) -> thread.checkAborted());
    } else if (command.reading == Reading.TEXT) {
      Columns columns = GraphFiles.columnsOf(task.input(), ofEdges);
      Split read = columns == Columns.IDS ? new ListedIds(input, store).withSyntax(split) : split;
      return reader.readText(read, columns, _ -> thread.checkAborted()).checksum();
    } else if (GraphFiles.isSaved(task.input())) {
      // A frame's checksum is its version.
      return 0;
    }
    EdgeReader.Sink nowhere =
        new EdgeReader.Sink() {
          @Override
          public void accept(long[] sources, long[] targets, double[] weights, int count) {
            thread.checkAborted();
          }

          @Override
          public void acceptVertices(long[] ids, int count) {}
        };
    Columns columns = GraphFiles.listsIds(task.input()) ? Columns.IDS : ofEdges;
    return reader.read(split, columns, nowhere).checksum();
  }

  private EdgeReader readerOf(boolean ungrouped) {
    return Storage.links(store, ungrouped ? input.edgeOptions().ungrouped() : input.edgeOptions());
  }

  private Optional<NamedVertexFiles.Layout> namedParts() throws IOException {
    return new NamedVertexFiles(store).detect(input.files(), input.vertexFiles());
  }

  private static GraphFiles withNames(GraphFiles files, NamedVertexFiles.Layout parts) {
    return files.with(parts.edges(), Optional.of(parts.vertices()));
  }

  private RuntimeException changed() {
    return Scan.changed(input.location());
  }
}
