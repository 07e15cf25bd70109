package tessera.graph.dictionary;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.api.BadInputException;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.ReadSummary;
import tessera.graph.GraphInput;
import tessera.graph.source.EdgeSource;
import tessera.graph.source.FileEdges;
import tessera.graph.source.SplitQueue;
import tessera.protocol.Placement;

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
        listing.splitBytes(), listing.fingerprint(), listed.stream().map(TextSplit::of).toList());
  }

  /**
   * Deals out splits of the last listing, for a {@link SplitQueue} on each worker, in input order.
   */
  Map<Integer, byte[]> assign(List<TextSplit> splits, Placement placement) {
    Map<Integer, List<EdgeSource.Split>> byWorker =
        new TreeMap<>(
            files.assign(
                splits.stream().map(split -> listed.get(split.index())).toList(), placement));
    byWorker.replaceAll(
        (_, own) -> own.stream().sorted(Comparator.comparingInt(EdgeSource.Split::index)).toList());
    return SplitQueue.shares(byWorker, files.holders(placement), placement.workers());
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
}
