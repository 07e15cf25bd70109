package tessera.graph.dictionary;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.ReadSummary;
import tessera.formats.records.Split;
import tessera.graph.GraphInput;
import tessera.graph.source.EdgeSource;
import tessera.graph.source.FileEdges;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** A graph's files, listed and assigned to workers as numeric ones are, but read as text. */
final class TextInput {
  /** URLs make an input ten times as large, so its splits may be larger than usual. */
  private static final int MANY_SPLITS = 1 << 14;

  /** See {@link EdgeSource.Listing}. */
  record Listing(long splitBytes, long fingerprint, List<TextSplit> splits) {}

  /** Thrown by a sink that wants no more of a split. */
  static final class StopReading extends RuntimeException {
    private static final long serialVersionUID = 1;

    StopReading() {
      super(null, null, false, false);
    }
  }

  private final GraphInput graph;
  private final EdgeReader source;
  private final EdgeSource files;
  private List<EdgeSource.Split> listed = List.of();

  TextInput(GraphInput graph, EdgeReader source) {
    this.graph = graph;
    this.source = source;
    files = new FileEdges(graph, source);
  }

  /** The size of splits is 0 the first time, and afterwards what the first listing said. */
  Listing list(Placement placement, long splitBytes) throws IOException {
    EdgeSource.Listing listing = files.list(placement, splitBytes);
    if (splitBytes == 0 && listing.splits().size() > MANY_SPLITS) {
      listing = files.list(placement, 4 * listing.splitBytes());
    }
    listed = listing.splits();
    return new Listing(
        listing.splitBytes(), listing.fingerprint(), listed.stream().map(TextInput::text).toList());
  }

  /** Deals out splits of the last listing. Each worker's are in input order. */
  List<List<TextSplit>> assign(List<TextSplit> splits, Placement placement) {
    Map<Integer, List<EdgeSource.Split>> byWorker =
        files.assign(splits.stream().map(split -> listed.get(split.index())).toList(), placement);
    return IntStream.range(0, placement.workers())
        .mapToObj(
            worker ->
                byWorker.getOrDefault(worker, List.of()).stream()
                    .map(TextInput::text)
                    .sorted(Comparator.comparingInt(TextSplit::index))
                    .toList())
        .toList();
  }

  ReadSummary read(TextSplit split, EdgeReader.TextSink sink) throws IOException {
    return source.readText(split.split(), columnsOf(split), sink);
  }

  Columns columnsOf(TextSplit split) {
    if (split.verticesOnly()) {
      return Columns.IDS;
    }
    return graph.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS;
  }

  GraphInput graph() {
    return graph;
  }

  BadInputException changed() {
    return new BadInputException(
        graph.location() + ": changed since the job loaded it, so the job must start anew");
  }

  BadInputException tooLarge() {
    return new BadInputException(
        graph.location()
            + ": its text ids do not fit in a worker's memory: add workers or give them more"
            + " memory (tessera plan says how much)");
  }

  private static TextSplit text(EdgeSource.Split split) {
    return new TextSplit(
        split.index(), Wire.decode(Split.class, split.address()), split.verticesOnly());
  }
}
