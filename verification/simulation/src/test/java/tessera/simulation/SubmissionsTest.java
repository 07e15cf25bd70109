package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.ServiceConfigurationError;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** What becomes of a job's name, and of its files, when the job does not end well. */
class SubmissionsTest {
  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));
  private int submissions;

  @Test
  void aJobIsRefusedWhateverItsDeclarationsThrowAndItsNameIsFreeAgain() {
    Submission refused =
        runNightly(
            (_, _) -> {
              throw new ServiceConfigurationError("a library is missing");
            });

    assertThat(refused.failure().orElseThrow().message()).contains("a library is missing");
    assertThat(runNightly(SubmissionsTest::count).state()).isEqualTo(JobState.DONE);
  }

  /** Once its name is taken, nobody can cancel it any more. */
  @Test
  void failedJobsSharedCheckpointIsDeletedWhenItsNameIsReused() {
    Submission failed =
        runNightly(
            (tables, options) -> {
              Program counting = count(tables, options);
              return controller -> {
                counting.run(controller);
                throw new IllegalStateException("a bug");
              };
            });
    assertThat(failed.state()).isEqualTo(JobState.FAILED);
    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).isNotEmpty();

    assertThat(runNightly(SubmissionsTest::count).state()).isEqualTo(JobState.DONE);

    world.eventQueue().runFor(10 * SECOND);
    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).isEmpty();
  }

  private Submission runNightly(Job job) {
    String code = "code-" + ++submissions;
    cluster.offer(code, () -> job);
    JobSpec spec =
        new JobSpec(
            "nightly",
            submissions,
            code,
            new byte[0],
            List.of(),
            World.SHARED,
            3,
            1,
            Cluster.CHECKPOINTS,
            3);
    Submission submission = new Submission(cluster, spec);
    submission.submit();
    assertThat(world.eventQueue().runUntil(() -> submission.state().stopped(), 60 * SECOND))
        .as("the job stops")
        .isTrue();
    return submission;
  }

  private static Program count(Tables tables, Options options) {
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    Kernel<Codec.Nothing> add =
        tables.kernel("add", partition -> partition.of(counts).update(partition.index(), 1));
    return controller -> {
      for (int round = 0; round < 50; round++) {
        controller.round(add);
      }
    };
  }
}
