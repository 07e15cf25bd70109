package tessera.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import tessera.api.Merge;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.table.primitive.Merger;
import tessera.formats.Storage;
import tessera.graph.exchange.BitPacking;
import tessera.graph.ids.IdCounts;
import tessera.graph.layout.EdgeMerger;
import tessera.graph.layout.EdgePartition.InternalRows;
import tessera.graph.layout.GroupedRows;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.ReadBuffers;
import tessera.graph.layout.TargetBlock;
import tessera.graph.layout.VertexBlock;

/** The loops of a round along a graph's edges, in nanoseconds for an edge or a value. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "-XX:+UseTransparentHugePages")
public class EdgeRounds {
  private static final int SLOTS = 1 << 16;
  private static final int BLOCKS = 64;
  private static final int BLOCK_EDGES = 768 << 10;
  private static final int TARGET_BLOCKS = 64;
  private static final int TILE_EDGES = 1024;
  private static final int BINNED_EDGES = TARGET_BLOCKS * BLOCKS * TILE_EDGES;

  /**
   * One block's edges in compressed sparse rows by target, which the grouped rows are made from.
   */
  private record Rows(int[] targets, int[] starts, char[] slots) {}

  private final EdgeMerger exactSum =
      new EdgeMerger(Merger.ofDoubles("sum", Merge.exactSum(1)), false);
  private final EdgeMerger weightedSum = new EdgeMerger(exactSum.merger(), true);
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] values = random.longs(SLOTS, 0, 1L << 32).toArray();
  private final long[] doubles =
      random.doubles(SLOTS, 0, 1e-9).mapToLong(Double::doubleToRawLongBits).toArray();
  private final long[] totals = new long[BLOCKS * BLOCK_EDGES / 12];
  private final List<Rows> rows = new ArrayList<>();
  private final List<InternalRows> grouped = new ArrayList<>();
  private final List<InternalRows> weighted = new ArrayList<>();
  private final List<TargetBlock> targetBlocks = new ArrayList<>();
  private final LocalFile file = fileOnHeap();
  private final ReadBuffers buffers = new ReadBuffers();
  private final char[] binSlots = randomSlots(BINNED_EDGES);
  private final long[] bins = new long[BINNED_EDGES];
  private final long[] blockTotals = new long[SLOTS];
  private final byte[] message = new byte[BitPacking.maxBytes(KeyBlock.MAX_KEYS)];

  @Setup
  public void build() throws IOException {
    Crawl crawl = Crawl.of(BLOCKS * BLOCK_EDGES);
    IdCounts counts = new IdCounts();
    for (int block = 0; block < BLOCKS; block++) {
      rows.add(sort(crawl, block * BLOCK_EDGES, counts));
      grouped.addAll(group(rows.getLast(), null));
      weighted.addAll(group(rows.getLast(), random.doubles(BLOCK_EDGES).toArray()));
    }
    int edges = BLOCKS * TILE_EDGES;
    for (int block = 0; block < TARGET_BLOCKS; block++) {
      var numbers = file.append(randomSlots(edges), 0, edges);
      targetBlocks.add(
          new TargetBlock(
              List.of(),
              0,
              file.wrap(new long[0]),
              file.wrap(new int[0]),
              numbers,
              numbers,
              null,
              List.of()));
    }
  }

  static LocalFile fileOnHeap() {
    return new LocalFiles(Storage.localDisk(Path.of("."))).create(Long.MAX_VALUE);
  }

  /** Sums along internal edges. */
  @Benchmark
  @OperationsPerInvocation(BLOCKS * BLOCK_EDGES)
  public void groupedRows() {
    sum(grouped, values, exactSum);
  }

  /** The same edges, each with a weight. */
  @Benchmark
  @OperationsPerInvocation(BLOCKS * BLOCK_EDGES)
  public void weightedRows() {
    sum(weighted, doubles, weightedSum);
  }

  /** The same edges in the order of their targets, for comparison. */
  @Benchmark
  @OperationsPerInvocation(BLOCKS * BLOCK_EDGES)
  public void compressedSparseRows() {
    for (Rows each : rows) {
      for (int row = 0; row < each.targets.length; row++) {
        long sum = 0;
        for (int edge = each.starts[row]; edge < each.starts[row + 1]; edge++) {
          sum += values[each.slots[edge]];
        }
        totals[each.targets[row]] += sum;
      }
    }
  }

  /** Both phases of propagation blocking, along external edges. */
  @Benchmark
  @OperationsPerInvocation(BINNED_EDGES)
  public void binning() {
    for (int tile = 0; tile < BLOCKS; tile++) {
      for (int block = 0; block < TARGET_BLOCKS; block++) {
        int from = (block * BLOCKS + tile) * TILE_EDGES;
        TargetBlock.bin(values, binSlots, bins, from, from + TILE_EDGES);
      }
    }
    for (int block = 0; block < TARGET_BLOCKS; block++) {
      targetBlocks
          .get(block)
          .accumulate(bins, block * BLOCKS * TILE_EDGES, exactSum, blockTotals, buffers);
    }
  }

  /** Packs one message of totals, and unpacks it. */
  @Benchmark
  @OperationsPerInvocation(KeyBlock.MAX_KEYS)
  public void bitPacking() {
    BitPacking.pack(values, 0, KeyBlock.MAX_KEYS, message, 0);
    BitPacking.unpack(message, 0, blockTotals, KeyBlock.MAX_KEYS);
  }

  /** Targets further than the largest site are brought near, so that all edges are internal. */
  private static Rows sort(Crawl crawl, int first, IdCounts counts) {
    long[] targets = new long[BLOCK_EDGES];
    Arrays.setAll(targets, i -> crawl.nearbyTarget(first + i));
    int[] rowOf = new int[BLOCK_EDGES];
    counts.reset(0, crawl.sources()[crawl.sources().length - 1] + SLOTS, BLOCK_EDGES);
    counts.add(targets, BLOCK_EDGES, rowOf);
    int count = counts.rank();
    Arrays.setAll(rowOf, edge -> counts.values()[rowOf[edge]]);
    int[] starts = new int[count + 1];
    Arrays.stream(rowOf).forEach(row -> starts[row]++);
    Arrays.parallelPrefix(starts, Integer::sum);
    char[] slots = new char[BLOCK_EDGES];
    for (int edge = BLOCK_EDGES - 1; edge >= 0; edge--) {
      slots[--starts[rowOf[edge]]] =
          (char) (crawl.sources()[first + edge] - crawl.sources()[first]);
    }
    int[] ids = Arrays.stream(counts.ids(), 0, count).mapToInt(Math::toIntExact).toArray();
    return new Rows(ids, starts, slots);
  }

  private List<InternalRows> group(Rows block, double @Nullable [] weights) {
    List<InternalRows> made = new ArrayList<>();
    GroupedRows.Writer writer = new GroupedRows.Writer();
    for (int from = 0; from < block.targets.length; from += KeyBlock.MAX_KEYS) {
      int to = Math.min(block.targets.length, from + KeyBlock.MAX_KEYS);
      made.add(
          new InternalRows(
              writer.write(block.starts, from, to, block.slots, weights, file),
              VertexBlock.write(Arrays.copyOfRange(block.targets, from, to), to - from, file),
              false));
    }
    return made;
  }

  private void sum(List<InternalRows> all, long[] bySlot, EdgeMerger merger) {
    for (InternalRows each : all) {
      int count = each.targets().length();
      Arrays.fill(blockTotals, 0, count, 0);
      each.rows().mergeInto(blockTotals, 0, bySlot, merger, buffers);
      merger.mergeAll(blockTotals, 0, count, each.targets().read(buffers), 0, totals);
    }
  }

  private char[] randomSlots(int count) {
    char[] slots = new char[count];
    for (int i = 0; i < slots.length; i++) {
      slots[i] = (char) random.nextInt(SLOTS);
    }
    return slots;
  }
}
