package tessera.graph.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.core.input.LocalFile;
import tessera.graph.ids.Bits;
import tessera.graph.ids.IdCounts;
import tessera.graph.ids.RadixSort;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.GroupFiles;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.ReadBuffers;
import tessera.graph.layout.Route;
import tessera.graph.layout.TargetBlock;

/**
 * Reads runs of external edges on one thread: before the exchange of keys to find those, and after
 * it to make target blocks, by one counting sort on target block and source block.
 *
 * <p>Targets that fill their range of ids are ranked by counting. Others are sorted, because
 * counting them would miss the cache for nearly every edge.
 */
final class TargetBlockBuilder {
  /** Targets are counted if their range has at most this many ids for each edge. */
  private static final int MAX_COUNTED_IDS_PER_EDGE = 4;

  /** Edges from hubs are cut into blocks of about so many, whose totals stay in the cache. */
  private static final int HUB_ROWS_EDGES = 1 << 14;

  private static final int HUB_ROWS_STEP = 512;

  /** Copies edges into columns. */
  @FunctionalInterface
  interface Reader {
    void read(int[] handles, long[] targets, double[] weights, ReadBuffers buffers);
  }

  /** At least one edge, and bounds on the targets. */
  record Edges(int count, long least, long most, Reader reader) {}

  /** A target block's keys. See {@link TargetBlock}. */
  private record Planned(List<Route> routes, long leastKey, LongStream.Builder chosenKeys) {}

  private final BlockSizes sizes;
  private final boolean weighted;
  private final IdCounts counts = new IdCounts();
  private final RadixSort radix = new RadixSort();
  private final ReadBuffers buffers = new ReadBuffers();
  private final TargetSorter hubSorter;

  /** Those of hubs, and then the tiles. */
  private int sourceBlocks;

  // The run's edges as they came.
  private int count;
  private int[] handles = new int[0];
  private long[] targetIds = new long[0];
  private double[] weights = new double[0];

  /** At first the target's rank; then its block, times 2^16, plus its number there. */
  private int[] targets = new int[0];

  /** The edge that each sorted id belongs to; then, by rank, a target's block and number. */
  private int[] scratch = new int[0];

  /** The distinct targets, ascending. */
  private long[] keys = new long[0];

  // The edges, sorted.
  private char[] sortedSlots = new char[0];
  private char[] sortedTargets = new char[0];
  private double[] sortedWeights = new double[0];

  TargetBlockBuilder(BlockSizes sizes, boolean weighted) {
    this.sizes = sizes;
    this.weighted = weighted;
    hubSorter = new TargetSorter(weighted);
  }

  void findKeys(TargetBuckets.Run run, ExternalDraft into) {
    run.keys.addAll(addKeys(run.edges(), into));
    // Counting again costs no more than keeping the ranks would.
    if (!isCounted(run.edges())) {
      run.keepRanked(handles, targets, weights);
    }
  }

  /** {@code sinks} has, by the number of a route, a bit for each of its keys. */
  List<TargetBlock> build(TargetBuckets.Run run, Map<Integer, long[]> sinks, ExternalDraft into) {
    count = run.edges;
    reserve();
    if (run.readRanked(handles, targets, weights)) {
      keys = targetIds;
      int rank = 0;
      for (KeyBlock block : run.keys) {
        block.ids().unpack(keys, rank);
        rank += block.ids().count();
      }
    } else {
      rank(run.edges());
    }
    return buildRanked(
        run.keys, block -> BitSet.valueOf(Objects.requireNonNull(sinks.get(block.route()))), into);
  }

  /** Both at once, for edges that are known to lead only to sinks, or only to sources. */
  List<TargetBlock> buildAlike(Edges edges, boolean toSinks, ExternalDraft into) {
    return buildRanked(
        addKeys(edges, into),
        block -> {
          BitSet sinks = new BitSet();
          sinks.set(0, block.ids().count(), toSinks);
          return sinks;
        },
        into);
  }

  private List<KeyBlock> addKeys(Edges edges, ExternalDraft into) {
    int distinct = rank(edges);
    return into.addKeys(keys, distinct, into.routes::getAndIncrement);
  }

  private List<TargetBlock> buildRanked(
      List<KeyBlock> blocks, Function<KeyBlock, BitSet> sinks, ExternalDraft into) {
    sourceBlocks = sizes.hubBlocks() + into.tiles.get();
    List<Planned> planned = new ArrayList<>();
    numberKeys(blocks, sinks, false, planned);
    numberKeys(blocks, sinks, true, planned);
    replaceTargets(scratch);
    int[] starts = sort(planned.size());
    return IntStream.range(0, planned.size())
        .mapToObj(block -> write(planned.get(block), starts, block * sourceBlocks, into.files()))
        .toList();
  }

  /** Leaves each target's rank among the {@link #keys}, and returns how many those are. */
  private int rank(Edges run) {
    count = run.count;
    reserve();
    run.reader.read(handles, targetIds, weights, buffers);
    return isCounted(run) ? rankByCounting(run) : rankBySorting();
  }

  private static boolean isCounted(Edges run) {
    long maxSpan = (long) MAX_COUNTED_IDS_PER_EDGE * run.count;
    return Long.compareUnsigned(run.most - run.least, maxSpan) < 0;
  }

  private int rankByCounting(Edges run) {
    counts.reset(run.least, run.most, count);
    counts.add(targetIds, count, targets);
    int distinct = counts.rank();
    keys = counts.ids();
    replaceTargets(counts.values());
    return distinct;
  }

  private void replaceTargets(int[] by) {
    for (int edge = 0; edge < count; edge++) {
      targets[edge] = by[targets[edge]];
    }
  }

  /** Sorts the ids, and removes the repeats without a branch. */
  private int rankBySorting() {
    long[] ids = targetIds;
    for (int edge = 0; edge < count; edge++) {
      scratch[edge] = edge;
    }
    radix.sort(ids, scratch, count);
    long previous = ids[0];
    int rank = 0;
    for (int i = 0; i < count; i++) {
      rank += Bits.isBelow(previous, ids[i]);
      previous = ids[i];
      ids[rank] = previous;
      targets[scratch[i]] = rank;
    }
    keys = ids;
    return rank + 1;
  }

  /** Puts the sinks, or the sources, of each block of keys in a target block, and numbers them. */
  private void numberKeys(
      List<KeyBlock> keyBlocks,
      Function<KeyBlock, BitSet> sinks,
      boolean toSinks,
      List<Planned> blocks) {
    int firstRank = 0;
    int inBlock = sizes.blockVertices();
    for (KeyBlock block : keyBlocks) {
      BitSet chosen = sinks.apply(block);
      if (!toSinks) {
        chosen.flip(0, block.ids().count());
      }
      int values = chosen.cardinality();
      if (values > 0) {
        if (inBlock + values > sizes.blockVertices()) {
          blocks.add(
              new Planned(
                  new ArrayList<>(), keys[firstRank + chosen.nextSetBit(0)], LongStream.builder()));
          inBlock = 0;
        }
        Arrays.stream(
                Arrays.copyOf(chosen.toLongArray(), Math.ceilDiv(block.ids().count(), Long.SIZE)))
            .forEach(blocks.getLast().chosenKeys);
        blocks.getLast().routes.add(new Route(block.partition(), block.route(), toSinks, values));
        number(chosen, firstRank, TargetBuckets.handle(blocks.size() - 1, inBlock));
        inBlock += values;
      }
      firstRank += block.ids().count();
    }
  }

  private void number(BitSet chosen, int firstRank, int firstNumber) {
    int next = firstNumber;
    for (int key = chosen.nextSetBit(0); key >= 0; key = chosen.nextSetBit(key + 1)) {
      scratch[firstRank + key] = next++;
    }
  }

  /** Returns where the edges begin for each pair of a target block and a source block. */
  private int[] sort(int blocks) {
    int[] starts = new int[blocks * sourceBlocks + 1];
    for (int edge = 0; edge < count; edge++) {
      starts[pairOf(edge) + 1]++;
    }
    for (int pair = 1; pair < starts.length; pair++) {
      starts[pair] += starts[pair - 1];
    }
    scatter(starts.clone());
    return starts;
  }

  private void scatter(int[] cursors) {
    for (int edge = 0; edge < count; edge++) {
      int at = cursors[pairOf(edge)]++;
      sortedSlots[at] = (char) handles[edge];
      sortedTargets[at] = (char) targets[edge];
      if (weighted) {
        sortedWeights[at] = weights[edge];
      }
    }
  }

  private int pairOf(int edge) {
    return (targets[edge] >>> Character.SIZE) * sourceBlocks + (handles[edge] >>> Character.SIZE);
  }

  private TargetBlock write(Planned planned, int[] starts, int firstPair, GroupFiles files) {
    LocalFile file = files.forEdges(planned.routes.getFirst().toSinks());
    int firstTile = firstPair + sizes.hubBlocks();
    int from = starts[firstTile];
    int[] tileStarts = new int[sourceBlocks - sizes.hubBlocks() + 1];
    Arrays.setAll(tileStarts, tile -> starts[firstTile + tile] - from);
    int edges = tileStarts[tileStarts.length - 1];
    TargetBlock block =
        new TargetBlock(
            planned.routes,
            planned.leastKey,
            files.seldomRead().adopt(planned.chosenKeys.build().toArray()),
            file.append(tileStarts, 0, tileStarts.length),
            file.append(sortedSlots, from, edges),
            file.append(sortedTargets, from, edges),
            weighted ? file.append(sortedWeights, from, edges) : null,
            new ArrayList<>());
    for (int hubs = 0; hubs < sizes.hubBlocks(); hubs++) {
      writeHubRows(block, hubs, starts[firstPair + hubs], starts[firstPair + hubs + 1], file);
    }
    return block;
  }

  private void writeHubRows(TargetBlock block, int hubBlock, int from, int to, LocalFile file) {
    int rows = from == to ? 0 : block.keyCount();
    widenTargets(from, to);
    hubSorter.sort(rows, scratch, sortedSlots, sortedWeights, from, to);
    for (int first = 0, end = 0; first < rows; first = end) {
      while (end < rows && hubSorter.edgesIn(first, end) < HUB_ROWS_EDGES) {
        end = Math.min(rows, end + HUB_ROWS_STEP);
      }
      block
          .hubRows()
          .add(new TargetBlock.HubRows(hubBlock, first, hubSorter.write(first, end, file)));
    }
  }

  private void widenTargets(int from, int to) {
    for (int edge = from; edge < to; edge++) {
      scratch[edge] = sortedTargets[edge];
    }
  }

  private void reserve() {
    if (handles.length < count) {
      int length = count + count / 4;
      handles = new int[length];
      targetIds = new long[length];
      targets = new int[length];
      scratch = new int[length];
      weights = new double[weighted ? length : 0];
      sortedSlots = new char[length];
      sortedTargets = new char[length];
      sortedWeights = new double[weights.length];
    }
  }
}
