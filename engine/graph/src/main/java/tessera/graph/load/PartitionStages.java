package tessera.graph.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.Keys;
import tessera.core.stage.Block;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Task;
import tessera.core.stage.Work;
import tessera.formats.edges.RuleCounts;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.links.RowShaper;
import tessera.graph.ranges.RowSummary;
import tessera.graph.rows.BlockTrimmer;
import tessera.graph.rows.Extent;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.RowCursor;
import tessera.graph.rows.RowLimits;
import tessera.graph.rows.RowMerger;
import tessera.graph.rows.RowOutput;
import tessera.graph.rows.RowSample;
import tessera.graph.rows.RowWriter;
import tessera.graph.rows.StoredBlock;
import tessera.graph.rows.StoredRows;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * The stages between a source's rows and the layout. The static methods describe them in the
 * driver, and an instance does their work on a worker.
 */
final class PartitionStages {
  private static final String SAMPLE = "sampling rows";
  private static final String BUILD = "building partitions";
  private static final String SHAPE = "shaping edges";
  private static final String WEIGH = "looking for weights";

  private record Sample(int inputs, int workers, int partitions, RowSummary.Detail detail) {}

  private record Build(int inputs, Partitioning partitioning) {}

  private final boolean weighted;

  private PartitionStages(boolean weighted) {
    this.weighted = weighted;
  }

  /**
   * A task for each worker, which reports a {@link RowSummary}.
   *
   * @param writers for each stage of rows and each of its tasks, the worker that it counts for
   */
  static Stage sample(
      List<RowStage> rows, List<int[]> writers, Placement placement, RowSummary.Detail detail) {
    int workers = placement.workers();
    Sample command = new Sample(rows.size(), workers, placement.partitions(), detail);
    Stage stage =
        Stage.of(SAMPLE, Wire.encode(Sample.class, command), workers).preferring(task -> task);
    for (int input = 0; input < rows.size(); input++) {
      int[] writerOf = writers.get(input);
      List<IntStream.Builder> written = Stream.generate(IntStream::builder).limit(workers).toList();
      IntStream.range(0, writerOf.length).forEach(task -> written.get(writerOf[task]).add(task));
      List<int[]> byWorker = written.stream().map(each -> each.build().toArray()).toList();
      stage =
          stage
              .identifiedBy(Arrays.stream(writerOf).asLongStream().reduce(0, Stage::hash))
              .reading(rows.get(input).stage(), byWorker::get);
    }
    return stage;
  }

  /**
   * A task for each partition, whose result is its {@link StoredRows}. It reports how many removed
   * ids had no row, if any had none.
   */
  static Stage build(List<RowStage> rows, Partitioning partitioning, int partitions) {
    Stage stage =
        Stage.of(BUILD, Wire.encode(Build.class, new Build(rows.size(), partitioning)), partitions)
            .readingOnlyResults();
    for (RowStage each : rows) {
      stage = each.feed(stage, partitioning.ranges());
    }
    return stage;
  }

  /**
   * The rows of built partitions after a {@link RowShaper}, given a hash of the hosts that it uses.
   */
  static RowStage shape(Stage built, long hosts, Placement placement) {
    return new RowStage(
        onEach(SHAPE, built).identifiedBy(hosts).preferring(placement::ownerOf), List.of());
  }

  /** Each task reports whether any edge of a built partition weighs other than 1. */
  static Stage weigh(Stage built) {
    return onEach(WEIGH, built);
  }

  /**
   * On a worker.
   *
   * @param shaped makes the output for shaped rows
   */
  static void define(
      StageRunner runner,
      boolean weighted,
      Function<Placement.Machine, RowOutput> shaped,
      Function<RowWriter, RowShaper> shapers) {
    PartitionStages work = new PartitionStages(weighted);
    runner.define(SAMPLE, (command, _) -> task -> sample(Wire.decode(Sample.class, command), task));
    runner.define(
        BUILD, (command, machine) -> work.building(Wire.decode(Build.class, command), machine));
    runner.define(SHAPE, (_, machine) -> work.shaping(shaped.apply(machine), shapers));
    runner.define(WEIGH, (_, _) -> task -> Wire.encode(Boolean.class, work.hasWeights(task)));
  }

  private static Stage onEach(String kind, Stage built) {
    return Stage.of(kind, new byte[0], built.tasks()).reading(built, task -> new int[] {task});
  }

  private static byte[] sample(Sample command, Task task) {
    List<RowSample> samples = new ArrayList<>();
    for (int input = 0; input < command.inputs; input++) {
      samples.addAll(RowSample.readBy(task, input));
    }
    RowSummary summary =
        RowSummary.of(samples, task.index(), command.workers, command.partitions, command.detail);
    if (summary.isSparserThan(command.detail)) {
      List<StoredBlock> blocks = blocksOf(task, command.inputs, Extent.ALL);
      summary = summary.resampled(blocks, command.detail, task.thread());
    }
    return Wire.encode(RowSummary.class, summary);
  }

  private Work building(Build command, Placement.Machine machine) {
    RowLimits limits = RowLimits.of(machine);
    RowMerger merger = new RowMerger(limits, weighted);
    BlockTrimmer trimmer = new BlockTrimmer();
    Ranges ranges = command.partitioning.ranges();
    return new Work() {
      @Override
      public byte[] run(Task task) throws IOException {
        int range = ranges.rangeOfPartition(task.index());
        if (range >= 0) {
          Extent sources = sourcesOf(range);
          long unmatched = merger.merge(blocksOf(task, command.inputs, sources), sources, task);
          if (unmatched > 0) {
            return Wire.encode(Long.class, unmatched);
          }
        }
        return new byte[0];
      }

      @Override
      public Optional<Keys> keysOf(int task, byte[] argument) {
        int range = ranges.rangeOfPartition(task);
        return range < 0
            ? Optional.empty()
            : Optional.of(StoredBlock.keysOf(sourcesOf(range), range));
      }

      private Extent sourcesOf(int range) {
        return new Extent(ranges.starts()[range], ranges.last(range));
      }

      @Override
      public Optional<Block> trim(Block block, long first, long last) {
        return trimmer.trim(block, new Extent(first, last));
      }

      @Override
      public int maxThreads() {
        return limits.threads();
      }
    };
  }

  private Work shaping(RowOutput output, Function<RowWriter, RowShaper> shapers) {
    Work work =
        task ->
            Wire.encode(
                RuleCounts.class,
                shapers
                    .apply(output.writer(task))
                    .shape(task, partitionOf(task).open(task.thread())));
    return work.atMost(output.maxThreads());
  }

  private boolean hasWeights(Task task) throws IOException {
    for (RowCursor rows = partitionOf(task).open(false, task.thread()::checkAborted);
        rows.next(); ) {
      if (RowBlocks.hasWeights(rows.batch())) {
        return true;
      }
    }
    return false;
  }

  private StoredRows partitionOf(Task task) {
    return new StoredRows(task.index(), blocksOf(task, 1, Extent.ALL), weighted);
  }

  private static List<StoredBlock> blocksOf(Task task, int inputs, Extent sources) {
    return IntStream.range(0, inputs)
        .mapToObj(input -> StoredBlock.readBy(task, input, sources))
        .flatMap(List::stream)
        .toList();
  }
}
