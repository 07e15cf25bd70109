package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** What becomes of a job's name, and of its files, when the job does not end well. */
class SubmissionsTest {
  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));
  private final SimulatedClient client = new SimulatedClient(cluster, "client", 10 * SECOND);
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

  @Test
  void aJobIsRefusedACheckpointDirectoryThatHoldsAnothersFiles() {
    world.shared().put(Cluster.CHECKPOINTS + "/nightly-1/7-0", new byte[1]);

    assertThat(runNightly(SubmissionsTest::count).failure().orElseThrow().message())
        .contains("nightly-1 is not empty");
    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).hasSize(1);
  }

  @Test
  void hugeArgumentsAndTooManyWaitingJobsAreRefused() {
    cluster.offer("count", () -> SubmissionsTest::count);
    assertThat(submitWaiting(Collections.nCopies(10_000, "")).failure().orElseThrow().message())
        .contains("arguments may take at most");

    Submission first = submitWaiting(List.of());
    for (int job = 1; job < 200; job++) {
      assertThat(submitWaiting(List.of()).accepted()).isTrue();
    }
    assertThat(submitWaiting(List.of()).failure().orElseThrow().message()).contains("no room");

    first.cancel();
    world.eventQueue().runUntil(() -> first.state().stopped(), 60 * SECOND);
    assertThat(submitWaiting(List.of()).accepted()).isTrue();
  }

  @Test
  void theEventsOfStoppedJobsDoNotPileUp() {
    for (int number = 0; number < 8; number++) {
      cluster.offer(
          "notes",
          () ->
              (_, _) ->
                  controller -> {
                    for (int note = 0; note < 5000; note++) {
                      controller.note("x".repeat(2000));
                    }
                  });
      Submission job = submit("notes", List.of(), 3);
      world.eventQueue().runUntil(() -> job.state().stopped(), 60 * SECOND);
      assertThat(job.state()).isEqualTo(JobState.DONE);
    }
    assertThat(cluster.ensemble().metadata().values().stream().mapToLong(each -> each.length).sum())
        .isLessThan(24 << 20);
  }

  @Test
  void jobsAreForgottenInTheOrderInWhichTheyStopped() {
    cluster.offer("count", () -> SubmissionsTest::count);
    Submission longest = submitWaiting(List.of());
    Submission early = stopped(submitWaiting(List.of()));
    for (int job = 0; job < 49; job++) {
      stopped(submitWaiting(List.of()));
    }
    stopped(longest);
    submitWaiting(List.of());

    longest.resume();
    early.resume();
    world.eventQueue().runFor(10 * SECOND);

    assertThat(longest.state()).isEqualTo(JobState.CANCELLED);
    assertThat(early.failure().orElseThrow().message()).contains("no job named");
  }

  @Test
  void jobThatWasCancelledDuringItsAdmissionIsNotAdmittedByTheNextLeader() {
    cluster.offer("count", () -> SubmissionsTest::count);
    JobSpec spec = new JobSpec("job", 7, "count", new byte[0], List.of(), "/", 3, 1, "", 3, 0);
    ask(new Request.ListJobs());
    client.ask(new Request.Submit(spec), _ -> {});
    assertThat(ask(new Request.Cancel("job"))).isInstanceOf(Reply.Accepted.class);
    assertThat(ask(new Request.ListJobs())).isEqualTo(new Reply.Listed(List.of()));
    cluster.controllers().forEach(Machine::kill);
    cluster.controllers().forEach(cluster::start);

    assertThat(ask(new Request.Submit(spec)).toString()).contains("job was cancelled");
  }

  @Test
  void cancelThatOvertakesItsSubmissionAtANewLeaderStillCounts() {
    cluster.offer("count", () -> SubmissionsTest::count);
    JobSpec spec = new JobSpec("job", 7, "count", new byte[0], List.of(), "/", 3, 1, "", 3, 0);

    assertThat(ask(new Request.Cancel("job", Optional.of(7L)))).isInstanceOf(Reply.Accepted.class);
    assertThat(ask(new Request.Submit(spec)).toString()).contains("job was cancelled");
  }

  @Test
  void resumeOfAnEarlierJobLeavesItsSuccessorFailed() {
    Job failing =
        (_, _) ->
            _ -> {
              throw new IllegalStateException("a bug");
            };
    long first = runNightly(failing).spec().submission();
    long second = runNightly(failing).spec().submission();

    assertThat(ask(new Request.Resume("nightly", Optional.of(first))).toString())
        .contains("a later job took the name");
    assertThat(ask(new Request.Resume("nightly", Optional.of(second))))
        .isInstanceOf(Reply.Accepted.class);
  }

  private Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    assertThat(world.eventQueue().runUntil(() -> !replies.isEmpty(), 60 * SECOND)).isTrue();
    return replies.getFirst();
  }

  private Submission stopped(Submission job) {
    job.cancel();
    assertThat(world.eventQueue().runUntil(() -> job.state().stopped(), 60 * SECOND)).isTrue();
    return job;
  }

  private Submission submitWaiting(List<String> arguments) {
    Submission job = submit("count", arguments, 4);
    world.eventQueue().runUntil(() -> job.accepted() || job.state().stopped(), 60 * SECOND);
    return job;
  }

  private Submission submit(String code, List<String> arguments, int minWorkers) {
    String name = "job-" + ++submissions;
    Submission job =
        new Submission(
            cluster,
            new JobSpec(name, 1, code, new byte[0], arguments, "/", minWorkers, 1, "", 3, 0));
    job.submit();
    return job;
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
            3,
            0);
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
