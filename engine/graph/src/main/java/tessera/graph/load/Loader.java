package tessera.graph.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.core.step.InputTable;
import tessera.core.step.Steps;
import tessera.formats.edges.IdType;
import tessera.graph.GraphInput;
import tessera.graph.assign.CostHistogram;
import tessera.graph.assign.Interval;
import tessera.graph.assign.RangeAssignment;
import tessera.graph.assign.RangePartitioner;
import tessera.graph.assign.Shares;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.BlockSizes;
import tessera.graph.source.EdgeSource;
import tessera.graph.source.SplitQueue;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * Directs the loading of a graph in one epoch.
 *
 * <pre>
 * the first time:  read and sample, choose ranges, shuffle, exchange keys
 * in later epochs: survey, shuffle what is missing from the splits that fed it, exchange keys
 * </pre>
 *
 * <p>Edges that would not fit in memory in their packed form are shuffled in several passes, each
 * for some of every worker's partitions, and each reading the input again.
 */
public final class Loader {
  /** The name, among a load's counts, of the number of vertices. */
  private static final String VERTICES = "vertices";

  /** The name of the number of edges, which counts a line twice if the graph is undirected. */
  private static final String EDGES = "edges";

  /** The part of a worker's heap that packed edges may take if they all come in one pass. */
  private static final double ONE_PASS_HEAP = 0.6;

  /** The part that they may take otherwise, beside what earlier passes have built. */
  private static final double PASS_HEAP = 0.3;

  /** Buckets are cut by width, so they aim at well under a block's sources. */
  private static final double BLOCK_FILL = 0.9;

  private static final int MOST_BUCKETS = 1024;

  private final GraphInput input;
  private final BlockSizes sizes;
  private final EdgeSource source;
  private final Steps steps;
  private final Placement placement;

  public Loader(GraphInput input, BlockSizes sizes, EdgeSource source, Steps steps) {
    this.input = input;
    this.sizes = sizes;
    this.source = source;
    this.steps = steps;
    placement = steps.placement();
  }

  /** The ranges of ids that a load gave the partitions. */
  public static Ranges rangesOf(InputTable.Loaded loaded) {
    return Wire.decode(LoadLayout.class, loaded.layout()).partitioning().ranges();
  }

  public InputTable.Loaded load() throws IOException {
    EdgeSource.Listing listing = source.list(placement, 0);
    long expected = listing.estimatedEdges() * (input.undirected() ? 2 : 1);
    new Footprint(input, false, expected, 0).check(placement);
    Map<Integer, List<EdgeSource.Split>> readers = source.assign(listing.splits(), placement);
    ReadStep.Report read = read(readers, expected);

    List<ReadStep.Extent> extents = read.extentsInOrder();
    long edges =
        listing.splits().stream()
            .mapToLong(split -> split.verticesOnly() ? 0 : extents.get(split.index()).count())
            .sum();
    Footprint size =
        new Footprint(input, read.hasWeights(), edges, read.sample().estimateVertices());
    size.check(placement);

    CostHistogram costs = new CostHistogram(read.sample());
    int[] counts = placement.partitionCounts();
    double[] shares = Shares.of(counts, steps.speeds(), size.isTight(placement));
    List<Interval> intervals =
        RangeAssignment.of(
            costs, splitsRead(readers, extents), shares, counts, size.isTight(placement));
    Partitioning partitioning =
        RangePartitioner.cut(
            listing.fingerprint(), read.least(), read.most(), costs, intervals, placement);
    LoadLayout layout = LoadLayout.of(listing.splitBytes(), partitioning, read);

    int[] all = IntStream.range(0, placement.partitions()).toArray();
    List<EdgeSource.Split> notKept =
        listing.splits().stream().filter(split -> !extents.get(split.index()).kept()).toList();
    long[] groups = shuffle(all, layout, size, notKept, listing.splits());
    Map<String, Long> loaded =
        exchangeKeys(new LoadCommand.ExchangeKeys(groups, groups, all, read.summary().idType()));
    loaded.putAll(read.summary().counts());
    read.summary().notes(input.files(), input.weighted()).forEach(steps::note);
    return new InputTable.Loaded(
        loaded,
        Wire.encode(LoadLayout.class, layout),
        RangePartitioner.sizes(partitioning, costs, placement.partitions()));
  }

  /** Brings back what was lost of an earlier load. */
  public void reload(InputTable.Loaded recorded) throws IOException {
    LoadLayout layout = Wire.decode(LoadLayout.class, recorded.layout());
    InventoryStep.Report held =
        run(new LoadCommand.Survey(layout.partitioning()), Map.of(), InventoryStep.Report.class);
    int[] missing = Arrays.stream(held.missing()).sorted().toArray();
    long[] rebuilt = missing.length == 0 ? new long[0] : rebuild(missing, layout, recorded);
    long[] groups = Arrays.stream(Bits.concatenate(held.groups(), rebuilt)).sorted().toArray();
    long[] newGroups = Arrays.stream(groups).filter(group -> !held.isKnown(group)).toArray();
    if (missing.length == 0 && newGroups.length == 0) {
      return;
    }
    Map<String, Long> counts =
        exchangeKeys(
            new LoadCommand.ExchangeKeys(
                groups, newGroups, missing, IdType.recordedIn(recorded.counts())));
    if (!recorded.counts().entrySet().containsAll(counts.entrySet())) {
      throw changed();
    }
  }

  private ReadStep.Report read(Map<Integer, List<EdgeSource.Split>> readers, long expectedEdges) {
    long samples = Math.clamp(128L * placement.partitions(), 1 << 15, 1 << 18);
    LoadCommand command = new LoadCommand.Read(Math.max(1, expectedEdges / samples), expectedEdges);
    Map<Integer, byte[]> shares =
        SplitQueue.shares(readers, source.holders(placement), placement.workers());
    ReadStep.Report read =
        Wire.decode(
            ReadStep.Report.class, steps.run(Wire.encode(LoadCommand.class, command), shares));
    read.summary().check(input.files());
    if (read.extents().stream().allMatch(extent -> extent.count() == 0)) {
      throw new BadInputException(input.location() + ": holds no links");
    }
    return read;
  }

  /** Has the edges of these partitions read again, and returns the groups that they are now in. */
  private long[] rebuild(int[] missing, LoadLayout layout, InputTable.Loaded recorded)
      throws IOException {
    Map<String, Long> counts = recorded.counts();
    Footprint size =
        new Footprint(
            input,
            layout.hasWeights(),
            counts.getOrDefault(EDGES, 0L),
            counts.getOrDefault(VERTICES, 0L));
    size.check(placement);
    EdgeSource.Listing listing = source.list(placement, layout.splitBytes());
    if (listing.fingerprint() != layout.partitioning().input()) {
      throw changed();
    }
    return shuffle(missing, layout, size, listing.splits(), listing.splits());
  }

  /**
   * Brings ascending partitions their edges, and returns the new groups, ascending.
   *
   * @param notKept the splits whose edges no worker holds; after the first pass, that is all
   */
  private long[] shuffle(
      int[] partitions,
      LoadLayout layout,
      Footprint size,
      List<EdgeSource.Split> notKept,
      List<EdgeSource.Split> splits) {
    double blocks =
        Math.max(
            (double) size.edges() / sizes.bucketEdges(),
            size.vertices() / (BLOCK_FILL * sizes.blockVertices()));
    int buckets = Math.clamp((long) Math.ceil(blocks / placement.partitions()), 1, MOST_BUCKETS);
    long[] groups = new long[0];
    List<EdgeSource.Split> unread = notKept;
    for (int[] wanted : passes(partitions, layout.packedBytes())) {
      long edges = size.edges() / placement.partitions() * wanted.length;
      LoadCommand command =
          new LoadCommand.Shuffle(
              layout.partitioning(), wanted, buckets, edges, layout.hasWeights());
      List<EdgeSource.Split> feeding = layout.feeding(wanted, unread);
      Map<Integer, List<EdgeSource.Split>> readers =
          feeding.isEmpty() ? Map.of() : source.assign(feeding, placement);
      groups = Bits.concatenate(groups, run(command, readers, long[].class));
      unread = splits;
    }
    return Arrays.stream(groups).sorted().toArray();
  }

  /** The partitions of each pass, ascending. */
  private List<int[]> passes(int[] partitions, long packedBytes) {
    int[] counts = new int[placement.workers()];
    Arrays.stream(partitions).forEach(partition -> counts[placement.ownerOf(partition)]++);
    int passes = 1;
    for (int worker = 0; worker < counts.length; worker++) {
      double bytes = (double) packedBytes * counts[worker] / placement.partitions();
      double heaps = bytes / placement.machines().get(worker).heapBytes();
      if (heaps > ONE_PASS_HEAP) {
        passes = Math.max(passes, (int) Math.min(counts[worker], Math.ceil(heaps / PASS_HEAP)));
      }
    }
    List<IntStream.Builder> byPass = Stream.generate(IntStream::builder).limit(passes).toList();
    int[] seen = new int[counts.length];
    for (int partition : partitions) {
      int owner = placement.ownerOf(partition);
      byPass.get(seen[owner]++ * passes / counts[owner]).add(partition);
    }
    return byPass.stream().map(pass -> pass.build().toArray()).toList();
  }

  private Map<String, Long> exchangeKeys(LoadCommand.ExchangeKeys command) {
    KeyExchangeStep.Report held = run(command, Map.of(), KeyExchangeStep.Report.class);
    Map<String, Long> counts = new TreeMap<>();
    counts.put(VERTICES, held.vertices());
    counts.put(EDGES, held.edges());
    // The loaded event keeps its older names as well.
    counts.put("pages", held.vertices());
    counts.put("links", held.edges());
    return counts;
  }

  /** A stolen split counts for its victim, whose range would otherwise have gaps. */
  private static List<RangeAssignment.Read> splitsRead(
      Map<Integer, List<EdgeSource.Split>> readers, List<ReadStep.Extent> extents) {
    List<RangeAssignment.Read> read = new ArrayList<>();
    readers.forEach(
        (worker, splits) -> {
          for (EdgeSource.Split split : splits) {
            ReadStep.Extent extent = extents.get(split.index());
            if (!split.verticesOnly() && extent.count() > 0) {
              read.add(new RangeAssignment.Read(worker, extent.least(), extent.most()));
            }
          }
        });
    return read;
  }

  private <T> T run(
      LoadCommand command, Map<Integer, List<EdgeSource.Split>> readers, Class<T> report) {
    Map<Integer, byte[]> own = new TreeMap<>();
    readers.forEach(
        (worker, splits) ->
            own.put(worker, Wire.encode(LoadCommand.Splits.class, new LoadCommand.Splits(splits))));
    return Wire.decode(report, steps.run(Wire.encode(LoadCommand.class, command), own));
  }

  private BadInputException changed() {
    return new BadInputException(
        input.location() + ": changed since the job loaded it, so the job must start anew");
  }
}
