package tessera.graph.load;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.core.stage.Stage;
import tessera.core.stage.Stages;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.rows.Extent;
import tessera.graph.rows.StoredRows;
import tessera.protocol.Wire;

/**
 * A stage each of whose tasks writes rows through a {@link tessera.graph.rows.RowWriter}.
 *
 * @param extents what each task's writer returned; or none, if any may have any source
 */
public record RowStage(Stage stage, List<Extent> extents) {
  /** If the lists would have more entries in all, every partition asks every task instead. */
  private static final int MAX_LISTED = 1 << 21;

  private static final int FEW_LISTED = 1 << 12;

  /**
   * A stage whose results are {@link StoredRows}: those in each of some ranges of ids, with changes
   * applied.
   *
   * @param starts of the ranges, which ascend from 0
   */
  public static Stage merged(List<RowStage> rows, long[] starts) {
    int[] tasks = IntStream.range(0, starts.length).toArray();
    return PartitionStages.build(rows, new Partitioning(0, 0, -1, starts, tasks), tasks.length)
        .stored();
  }

  /**
   * Tells the user how many ids of {@code --removed} a stage of merged rows did not find.
   *
   * @param prepare runs first, unless an earlier epoch has told the user
   */
  public static void noteUnmatchedRemovals(Stages stages, Stage merged, Runnable prepare)
      throws IOException {
    stages.decide(
        "unmatched removals",
        merged.identity(),
        Long.class,
        () -> {
          prepare.run();
          long ids =
              stages.summaries(merged).stream()
                  .mapToLong(each -> each.length == 0 ? 0 : Wire.decode(Long.class, each))
                  .sum();
          if (ids > 0) {
            stages.note(
                "%d ids in --removed are no page with links of its own, and remove nothing; if that is unexpected, check their spelling"
                    .formatted(ids));
          }
          return ids;
        });
  }

  /** Makes this an input of a stage that has a task for each partition. */
  Stage feed(Stage partitions, Ranges ranges) {
    long listed = extents.stream().mapToLong(extent -> spanned(extent, ranges)).sum();
    // Long lists that spare little are not worth sending through the leader.
    if (extents.isEmpty()
        || listed > MAX_LISTED
        || listed > Math.max(FEW_LISTED, (long) extents.size() * partitions.tasks() / 2)) {
      return partitions.reading(stage);
    }
    List<IntStream.Builder> feeders =
        Stream.generate(IntStream::builder).limit(partitions.tasks()).toList();
    for (int task = 0; task < extents.size(); task++) {
      int first = ranges.rangeOf(extents.get(task).first());
      for (int range = spanned(extents.get(task), ranges) - 1; range >= 0; range--) {
        feeders.get(ranges.partition(first + range)).add(task);
      }
    }
    List<int[]> byPartition = feeders.stream().map(each -> each.build().toArray()).toList();
    return partitions.reading(stage, byPartition::get);
  }

  private static int spanned(Extent extent, Ranges ranges) {
    return extent.isEmpty()
        ? 0
        : ranges.rangeOf(extent.last()) - ranges.rangeOf(extent.first()) + 1;
  }
}
