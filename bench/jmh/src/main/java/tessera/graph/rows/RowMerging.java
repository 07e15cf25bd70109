package tessera.graph.rows;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.step.TaskThread;
import tessera.formats.Storage;

/** Merging one partition's rows from the pieces of many tasks, and encoding them, for each link. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(RowMerging.LINKS)
@Fork(value = 2, jvmArgsAppend = "-Xmx3g")
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@State(Scope.Thread)
public class RowMerging {
  static final int LINKS = 64_000_000;
  private static final long IDS = 12_000_000_000L;
  private static final int BLOCK_SIZE = 1 << 14;
  private static final int PAGES_PER_VISIT = 10;

  @Param({"16", "2048"})
  public int runs;

  @Param({"8", "55"})
  public int degree;

  private final List<StoredBlock> blocks = new ArrayList<>();
  private final RowBlocks codec = new RowBlocks();
  private final RowMerge merge = new RowMerge(new RowLimits(1 << 21, 1), false);
  private final TaskThread thread =
      (TaskThread)
          Proxy.newProxyInstance(
              TaskThread.class.getClassLoader(),
              new Class<?>[] {TaskThread.class},
              (_, _, _) -> null);

  /** Sites of uneven sizes, whose pages share a menu, and were fetched in visits of a few pages. */
  @Setup
  public void generate() throws IOException {
    Random random = new Random(1);
    List<RowBatch> pieces = Stream.generate(() -> new RowBatch(false)).limit(runs).toList();
    RowBatch row = new RowBatch(false);
    row.reserve(1, degree);
    long site = IDS / 2;
    for (int left = LINKS / degree, pages; left > 0; left -= pages, site += 5L * pages) {
      pages = Math.min(left, (int) (5 * Math.pow(3000, Math.pow(random.nextDouble(), 5))));
      int[] visits = random.ints(Math.ceilDiv(pages, PAGES_PER_VISIT), 0, runs).toArray();
      for (int page = 0; page < pages; page++) {
        for (int edge = page == 0 ? 0 : degree * 11 / 20; edge < degree; edge++) {
          row.targets[edge] =
              random.nextInt(5) == 0 ? random.nextLong(IDS) : site + random.nextInt(5 * pages);
        }
        pieces.get(visits[random.nextInt(visits.length)]).addRow(site + 5L * page, row, 0, degree);
      }
    }
    LocalFile file = new LocalFiles(Storage.localDisk(Path.of("."))).create(Long.MAX_VALUE);
    for (RowBatch piece : pieces) {
      piece.cut(
          0,
          piece.rows,
          BLOCK_SIZE,
          row,
          block -> blocks.add(StoredBlock.write(block, 0, codec, file)));
    }
    blocks.sort(RowMerge.ORDER);
  }

  @Benchmark
  public long merge() {
    long bytes = 0;
    var input = new RowMerge.Input(blocks, Map.of(), Extent.ALL);
    for (var rows = merge.open(input, BLOCK_SIZE, thread); rows.next(); ) {
      bytes += codec.encode(rows.batch(), false);
    }
    return bytes;
  }
}
