package tessera.graph.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.core.input.LocalFiles;
import tessera.core.spi.LocalDisk;
import tessera.core.stage.Result;
import tessera.formats.Storage;
import tessera.graph.ids.Bits;

/** The external sort against a map, with buffers far smaller than the input and than one row. */
class RowMergerTest {
  private static final RowLimits LIMITS = new RowLimits(256, 1);

  private record Edge(long target, double weight) {}

  static IntStream seeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachSourceHasItsNewestRowsInOrderAndInSmallBatches(int seed, @TempDir Path directory)
      throws IOException {
    Random random = new Random(seed);
    try (LocalFiles files = new LocalFiles(Storage.localDisk(directory))) {
      WrittenRows tasks = new WrittenRows(files);
      List<StoredBlock> blocks = new ArrayList<>();
      Map<Long, List<Edge>> expected = new TreeMap<>(Long::compareUnsigned);
      for (int precedence : List.of(0, 1, 2, StoredBlock.REMOVAL).subList(0, 1 + seed % 4)) {
        Map<Long, List<Edge>> level = new TreeMap<>();
        blocks.addAll(
            tasks.of(
                task -> {
                  RowWriter writer = new RowOutput(LIMITS, true, false, 1).writer(task);
                  writer.precedence(precedence);
                  level.putAll(write(writer, seed, random));
                }));
        expected.putAll(level);
        expected.keySet().removeAll(precedence == StoredBlock.REMOVAL ? level.keySet() : List.of());
      }

      Map<Long, List<Edge>> found = new TreeMap<>(Long::compareUnsigned);
      long previous = 0;
      // The ends of the range cut through blocks.
      Extent wanted = seed < 12 ? Extent.ALL : new Extent(700, seed % 3 == 2 ? -1L << 62 : 2100);
      expected.keySet().removeIf(id -> !wanted.equals(wanted.with(new Extent(id, id))));
      List<StoredBlock> merged =
          tasks.of(task -> new RowMerger(LIMITS, true).merge(blocks, wanted, task));
      RowCursor rows = new StoredRows(0, merged, true).open(true, () -> {});
      while (rows.next()) {
        RowBatch batch = rows.batch();
        assertThat(batch.size()).isBetween(1, 10_000);
        for (int row = 0; row < batch.rows; row++) {
          assertThat(Long.compareUnsigned(previous, batch.sources[row]))
              .isLessThan(row == 0 ? 1 : 0);
          previous = batch.sources[row];
          List<Edge> edges = found.computeIfAbsent(previous, _ -> new ArrayList<>());
          for (int edge = batch.starts[row]; edge < batch.starts[row + 1]; edge++) {
            edges.add(new Edge(batch.targets[edge], batch.weights[edge]));
          }
        }
      }
      for (Map<Long, List<Edge>> each : List.of(expected, found)) {
        each.values().forEach(edges -> edges.sort((a, b) -> Long.compare(a.target, b.target)));
      }
      assertThat(found).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void outlineOfLongRowsHasEverySourceAndItsDegree(int seed, @TempDir Path directory)
      throws IOException {
    Random random = new Random(seed);
    Map<Long, Integer> expected = new TreeMap<>();
    try (LocalFiles files = new LocalFiles(Storage.localDisk(directory))) {
      WrittenRows tasks = new WrittenRows(files);
      RowLimits limits = new RowLimits(1 << 14, 1);
      List<StoredBlock> blocks =
          tasks.of(
              task -> {
                RowWriter writer = new RowOutput(limits, false, false, 1).writer(task);
                for (int row = 0; row < 1000 * (1 + seed); row++) {
                  // Blocks of the first half overlap, and the others are shared as they are.
                  long source = row < 500 * (1 + seed) ? random.nextInt(row + 1) : row;
                  long[] targets = random.longs(row == 7 ? 3000 : 1 + random.nextInt(50)).toArray();
                  long[] sources = new long[targets.length];
                  Arrays.fill(sources, source);
                  writer.addEdges(sources, targets, new double[0], targets.length);
                  expected.merge(source, targets.length, Integer::sum);
                }
                writer.finish();
              });
      Result merged =
          tasks.resultOf(task -> new RowMerger(limits, false).merge(blocks, Extent.ALL, task));

      Map<Long, Integer> found = new TreeMap<>();
      int batches = 0;
      for (RowCursor rows = new StoredRows(0, merged, false).open(false, () -> {});
          rows.next();
          batches++) {
        RowBatch batch = rows.batch();
        for (int row = 0; row < batch.rows; row++) {
          found.merge(batch.sources[row], batch.starts[row + 1] - batch.starts[row], Integer::sum);
        }
      }
      assertThat(found).isEqualTo(expected);
      assertThat(batches).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void sortedRowsWithSomeThatComeTooEarlyAreMergedInAFewPasses(@TempDir Path directory)
      throws IOException {
    int pages = 400_000;
    Random random = new Random(1);
    try (LocalFiles files = new LocalFiles(withoutHeap(Storage.localDisk(directory)))) {
      WrittenRows tasks = new WrittenRows(files);
      List<StoredBlock> blocks =
          tasks.of(
              task -> {
                RowWriter writer = new RowOutput(LIMITS, false, false, 1).writer(task);
                for (long page = 0; page < pages; page++) {
                  long source = page % 100 == 0 ? random.nextInt(pages) : page;
                  writer.addEdges(new long[] {source}, new long[] {page}, new double[0], 1);
                }
                writer.finish();
              });
      long inputBytes = blocks.stream().mapToLong(block -> block.bytes().length()).sum();
      List<StoredBlock> merged =
          tasks.of(
              task -> {
                new RowMerger(LIMITS, false).merge(blocks, Extent.ALL, task);
                assertThat(task.temporaryFile().bytes()).isLessThan(3 * inputBytes);
              });
      assertThat(RowMerge.overlap(merged, LIMITS)).isLessThanOrEqualTo(LIMITS.mergeSize());
      StoredRows sorted = new StoredRows(0, merged, false);

      BitSet targets = new BitSet();
      long previous = 0;
      for (RowCursor rows = sorted.open(true, () -> {}); rows.next(); ) {
        RowBatch batch = rows.batch();
        assertThat(batch.sources[0]).isGreaterThanOrEqualTo(previous);
        previous = batch.sources[batch.rows - 1];
        Arrays.stream(batch.targets, 0, batch.edges()).forEach(page -> targets.flip((int) page));
      }
      assertThat(targets.cardinality()).isEqualTo(pages);
    }
  }

  /**
   * Sorted or not, with dense or scattered ids, short or long rows, and one row of 20,000 edges.
   */
  private static Map<Long, List<Edge>> write(RowWriter writer, int seed, Random random) {
    Map<Long, List<Edge>> written = new TreeMap<>();
    int giant = random.nextInt(2000);
    for (int i = 0; i < 2000; i++) {
      long page = seed % 3 == 0 ? i + i / 2 : random.nextInt(3000);
      long source = seed % 3 == 2 ? Bits.fold(0, page) : page;
      List<Edge> edges = written.computeIfAbsent(source, _ -> new ArrayList<>());
      int degree = i == giant ? 20_000 : seed % 5 < 2 ? 1 : random.nextInt(12);
      if (degree == 0) {
        writer.addVertices(new long[] {source}, 1);
      }
      for (int edge = 0; edge < degree; edge++) {
        long target = random.nextLong() >>> random.nextInt(64);
        double weight = target % 7 == 0 ? 0.5 : 1;
        edges.add(new Edge(target, weight));
        writer.addEdges(new long[] {source}, new long[] {target}, new double[] {weight}, 1);
      }
    }
    writer.finish();
    return written;
  }

  /** Every block then counts among its file's bytes. */
  private static LocalDisk withoutHeap(LocalDisk disk) {
    return (LocalDisk)
        Proxy.newProxyInstance(
            LocalDisk.class.getClassLoader(),
            new Class<?>[] {LocalDisk.class},
            (_, method, arguments) ->
                method.getName().equals("maxHeapBytes")
                    ? (Object) 0L
                    : method.invoke(disk, arguments));
  }
}
