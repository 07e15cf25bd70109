package tessera.graph.load;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.IntPredicate;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.graph.build.GraphBuilder;
import tessera.graph.files.PartitionFiles;
import tessera.graph.files.PartitionFiles.Part;
import tessera.graph.ids.Partitioning;
import tessera.graph.layout.PartitionGroup;
import tessera.protocol.Wire;

/**
 * A worker's {@link PartitionFiles} as the results of a stage, which is how they get to other
 * workers and to the job's store. Each partition is written as a group of its own, so its files
 * serve any adopter, whoever wrote them and whenever. They are written only when they are wanted.
 */
final class LaidOutResults implements PartitionFiles.Source {
  /** The external edges are on the disk twice while they are written. */
  private static final int ROOM_FACTOR = 2;

  private final StageRunner runner;
  private final GraphBuilder builder;
  final long stage;

  LaidOutResults(StageRunner runner, GraphBuilder builder, int partitions) {
    this.runner = runner;
    this.builder = builder;
    stage = stageOf(builder.graph().partitioning(), partitions).identity();
  }

  /** It has a result for each partition. */
  static Stage stageOf(Partitioning partitioning, int partitions) {
    return Stage.given(Stage.hash(0, Wire.encode(Partitioning.class, partitioning)), partitions)
        .stored();
  }

  boolean has(int partition) {
    return runner.result(stage, partition).isPresent();
  }

  /** Writes those of these partitions that are in complete groups, if the disk has room. */
  void write(IntPredicate wanted, TaskThreads threads) throws IOException {
    List<PartitionGroup> groups =
        builder.graph().groups().stream()
            .map(group -> group.keeping(each -> wanted.test(each) && !has(each)))
            .filter(group -> !group.members().isEmpty())
            .toList();
    long bytes = groups.stream().mapToLong(PartitionGroup::bytesOfMembers).sum();
    if (!groups.isEmpty() && ROOM_FACTOR * bytes <= builder.graph().files().freeBytes()) {
      builder.split(groups, threads, this::write);
    }
  }

  @Override
  public InputStream open(int partition, Part part, TaskThread thread) {
    return runner.result(stage, partition).orElseThrow().open(sectionOf(part));
  }

  private void write(PartitionGroup single, TaskThread thread) throws IOException {
    int partition = single.members().getFirst().partition();
    runner.put(
        stage,
        partition,
        builder.graph().budget().heapBytes(),
        result -> {
          for (Part part : Part.values()) {
            builder.files().write(single, partition, part, result.stream(sectionOf(part), thread));
          }
        });
  }

  private static int sectionOf(Part part) {
    return part == Part.OWN ? 0 : 1;
  }
}
