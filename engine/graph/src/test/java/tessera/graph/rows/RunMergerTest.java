package tessera.graph.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.formats.Storage;

class RunMergerTest {
  private static final int RUNS = 12;
  private static final int IDS = 300;

  private record Edge(int precedence, long source, long target) {}

  private final Random random = new Random(1);
  private final RowBlocks codec = new RowBlocks();

  @ParameterizedTest
  @CsvSource({
    "100000, 12, 1, 0",
    "100000, 6, 2, 0",
    "1000, 12, 3, 0",
    "0, 12, 12, 0",
    "100000, 12, 1, 20",
    "1000, 6, 4, 20"
  })
  void runsGetTheirIdsAndBecomeAsFewAsRoomAndPrecedenceAllow(
      long maxIds,
      int runsOfAPrecedence,
      int expectedRuns,
      int longestMenu,
      @TempDir Path directory) {
    List<Edge> expected = new ArrayList<>();
    List<Edge> found = new ArrayList<>();
    int runs = 1;
    try (LocalFiles files = new LocalFiles(Storage.localDisk(directory))) {
      LocalFile file = files.create();
      RowOutput output = new RowOutput(new RowLimits(1 << 12, 1), false, false, 1);
      List<StoredBlock> merged =
          new WrittenRows(files)
              .of(
                  task -> {
                    RowWriter writer = output.writer(task);
                    RunMerger merger = new RunMerger(output, writer, maxIds, task.thread());
                    for (int run = 0; run < RUNS; run++) {
                      long[] ids = random.longs(0, 2000).distinct().limit(IDS).sorted().toArray();
                      int[] menu = random.ints(longestMenu, 0, IDS).toArray();
                      merger.add(write(ids, menu, run / runsOfAPrecedence, file, expected), ids);
                    }
                    merger.flush();
                    writer.finish();
                  });
      RowBatch rows = new RowBatch(false);
      for (StoredBlock block : merged) {
        long covering =
            merged.stream()
                .filter(other -> other.first() < block.first() && block.first() < other.last())
                .count();
        runs = Math.max(runs, 1 + (int) covering);
        block.read(codec, rows);
        for (int row = 0; row < rows.rows; row++) {
          for (int edge = rows.starts[row]; edge < rows.starts[row + 1]; edge++) {
            found.add(new Edge(block.precedence(), rows.sources[row], rows.targets[edge]));
          }
        }
      }
    }
    assertThat(found.stream().map(Edge::toString).sorted().toList())
        .isEqualTo(expected.stream().map(Edge::toString).sorted().toList());
    assertThat(runs).isEqualTo(expectedRuns);
  }

  private List<StoredBlock> write(
      long[] ids, int[] menu, int precedence, LocalFile file, List<Edge> edges) {
    RowBatch rows = new RowBatch(false);
    for (int source = 0; source < IDS; source++) {
      int repeated = menu.length == 0 ? 0 : random.nextInt(menu.length);
      for (int edge = 0, degree = repeated + random.nextInt(6); edge < degree; edge++) {
        int target = edge < repeated ? menu[edge] : random.nextInt(IDS);
        rows.addEdges(new long[] {source}, new long[] {target}, new double[0], 0, 1);
        edges.add(new Edge(precedence, ids[source], ids[target]));
      }
    }
    List<StoredBlock> blocks = new ArrayList<>();
    rows.cut(
        0,
        rows.rows,
        200,
        new RowBatch(false),
        block -> blocks.add(StoredBlock.write(block, precedence, codec, file)));
    return blocks;
  }
}
