package tessera.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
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
import tessera.core.table.dense.DenseValues;
import tessera.core.table.primitive.Merger;
import tessera.graph.exchange.BitPacking;
import tessera.graph.exchange.DeferredTotals;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgeMerger;
import tessera.graph.layout.KeyBlock;

/** What 100 senders' totals cost a worker with 30M vertices, in nanoseconds for each. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(ArrivingTotals.TOTALS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "-XX:+UseTransparentHugePages")
public class ArrivingTotals {
  private static final int SENDERS = 100;
  private static final int PARTITIONS = 8;
  private static final int VERTICES = 3_800_000;
  private static final int KEYS = 7 * KeyBlock.MAX_KEYS;
  static final int TOTALS = SENDERS * PARTITIONS * KEYS;

  private final EdgeMerger sum = new EdgeMerger(Merger.ofLongs("sum", Merge.sum()), false);
  private final long[][] tables = new long[PARTITIONS][VERTICES];
  private final List<DeferredTotals> deferred = new ArrayList<>();
  private final LocalFile onHeap = EdgeRounds.fileOnHeap();
  private final List<LocalFile.Block<int[]>> routes = new ArrayList<>();
  private final long[] values = new long[KeyBlock.MAX_KEYS];
  private final byte[] message = new byte[BitPacking.maxBytes(KeyBlock.MAX_KEYS)];
  private int length;

  @Setup
  public void draw() {
    SplittableRandom random = new SplittableRandom(1);
    for (int sender = 0; sender < SENDERS * PARTITIONS; sender++) {
      int[] vertices = random.ints(KEYS, 0, VERTICES).sorted().toArray();
      for (int key = 0; key < KEYS; key += values.length) {
        routes.add(onHeap.append(vertices, key, values.length));
      }
    }
    while (deferred.size() < PARTITIONS) {
      deferred.add(new DeferredTotals());
    }
    long[] totals = random.longs(KeyBlock.MAX_KEYS, 0, 1 << 27).toArray();
    length = BitPacking.pack(totals, 0, totals.length, message, 0);
  }

  @Benchmark
  public void mergedAtOnce() {
    for (int route = 0; route < routes.size(); route++) {
      BitPacking.unpack(message, 0, values, values.length);
      int[] vertices = routes.get(route).read(new int[0]);
      sum.mergeAll(values, 0, values.length, vertices, 0, tables[partitionOf(route)]);
    }
  }

  @Benchmark
  public void mergedBlockByBlock() {
    for (int route = 0; route < routes.size(); route++) {
      deferred
          .get(partitionOf(route))
          .add(routes.get(route), BitPacking::decoder, message, 0, length);
    }
    for (int partition = 0; partition < PARTITIONS; partition++) {
      deferred
          .get(partition)
          .mergeInto(
              DenseValues.wide(tables[partition]),
              VERTICES,
              BlockSizes.DEFAULT.blockVertices(),
              sum);
    }
  }

  private static int partitionOf(int route) {
    return route / (KEYS / KeyBlock.MAX_KEYS) % PARTITIONS;
  }
}
