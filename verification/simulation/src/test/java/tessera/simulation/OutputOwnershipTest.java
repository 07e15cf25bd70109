package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Tables;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.SimulatedProcess;
import tessera.testkit.world.World;

/** Who may write to an output, and what {@code resume} makes of the one that is there. */
class OutputOwnershipTest {
  private static final String OUTPUT = World.SHARED + "/output";
  private static final String FOREIGN_CLAIM = OUTPUT + "/_staging-1000000000abc";

  /** Longer than a commit waits. */
  private static final long LONG_OUTAGE = (30 * 60 + 20) * SECOND;

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);

  private final Cluster cluster = new Cluster(world, ClusterShape.plain(3));

  @Test
  void theClaimOfAJobThatDiedWithItsClusterIsTakenOverAndRemoved() {
    world.shared().put(FOREIGN_CLAIM + "/_lease-1-7", new byte[0]);
    world.shared().makeDirectory(FOREIGN_CLAIM + "/_owner-dead");

    assertThat(awaitStop(submit("next", 3))).isEqualTo(JobState.DONE);
    assertThat(marker()).contains("\"next\"");
    assertThat(world.shared().filesUnder(FOREIGN_CLAIM)).isEmpty();
  }

  @Test
  void aJobIsRefusedWhileAnotherClusterRenewsItsLease() {
    world.shared().makeDirectory(FOREIGN_CLAIM + "/_owner-theirs");
    world
        .eventQueue()
        .after(8 * SECOND, () -> world.shared().put(FOREIGN_CLAIM + "/_lease-1-1", new byte[0]));

    Submission refused = submit("ours", 3);

    assertThat(awaitStop(refused)).isEqualTo(JobState.FAILED);
    assertThat(refused.failure().orElseThrow().message()).startsWith("theirs is writing to");
  }

  @Test
  void aDeposedLeaderMakesNoClaim() {
    world.eventQueue().runFor(SECOND);
    cluster.ensemble().depose(60 * SECOND);
    // Its writes are fenced only once there is a successor. This one does nothing.
    cluster.ensemble().stand(world.addMachine("successor").boot(), _ -> {}, () -> {});
    world.eventQueue().runFor(SECOND);

    submit("late", 3, "--overwrite");
    world.eventQueue().runFor(5 * SECOND);

    assertThat(world.shared().filesUnder(OUTPUT)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader killed", "driver killed", "leader paused"})
  void aClaimWhoseJobWasNotRecordedIsReleased(String fault) {
    Machine leader = cluster.controllers().getFirst();
    Set<String> claims = new TreeSet<>();
    world.addObserver(
        new Observer() {
          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (location.endsWith("/_replaces") && claims.add(location) && claims.size() == 1) {
              world.eventQueue().after(0, () -> strike(leader, fault));
            }
          }
        });

    Submission waiting = submit("waiting", 4, "--overwrite");
    world.eventQueue().runFor(120 * SECOND);

    assertThat(waiting.accepted()).isTrue();
    assertThat(claims).hasSize(2);
    assertThat(world.shared().filesUnder(OUTPUT)).filteredOn(claims::contains).hasSize(1);
  }

  private void strike(Machine leader, String fault) {
    SimulatedProcess process = leader.process().orElseThrow();
    switch (fault) {
      case "leader killed" -> {
        leader.kill();
        world.eventQueue().after(SECOND, () -> cluster.start(leader));
      }
      case "driver killed" ->
          List.copyOf(process.children())
              .forEach(child -> child.end(new ProcessExit(ProcessExit.Cause.KILLED, "killed")));
      default -> {
        process.pause();
        world.eventQueue().after(40 * SECOND, process::resume);
      }
    }
  }

  @Test
  void ofTwoJobsSubmittedAtOnceExactlyOneIsAdmitted() {
    List<Submission> both = List.of(submit("red", 4), submit("blue", 4));

    world.eventQueue().runFor(30 * SECOND);

    assertThat(both).filteredOn(Submission::accepted).hasSize(1);
  }

  @Test
  void aJobWhoseClaimWasRevokedFailsWithoutRunningToItsEnd() {
    Submission waiting = submit("waiting", 4);
    world.eventQueue().runFor(5 * SECOND);

    world.shared().erase();

    assertThat(awaitStop(waiting)).isEqualTo(JobState.FAILED);
    assertThat(waiting.failure().orElseThrow().message()).contains("taken over the output");
  }

  @Test
  void resumeAcceptsItsOwnMarker() {
    Submission job = failJustAfterTheMarker();

    job.resume();

    assertThat(awaitStop(job)).isEqualTo(JobState.DONE);
    assertThat(marker()).contains("\"first\"");
  }

  @Test
  void resumeRefusesALaterJobsMarker() {
    Submission job = failJustAfterTheMarker();
    assertThat(awaitStop(submit("later", 3, "--overwrite"))).isEqualTo(JobState.DONE);

    job.resume();

    assertThat(awaitStop(job)).isEqualTo(JobState.FAILED);
    assertThat(job.failure().orElseThrow().message()).contains("another job, named later");
    assertThat(marker()).contains("\"later\"");
  }

  @Test
  void aJobThatFailedInItsCommitIsNotCancelledButResumed() {
    Submission job = failAfterTheFirstPart();

    job.cancel();
    world.eventQueue().runFor(10 * SECOND);
    assertThat(job.failure().orElseThrow().message()).contains("too late to cancel");
    job.resume();

    assertThat(awaitStop(job)).isEqualTo(JobState.DONE);
    assertThat(marker()).contains("\"second\"");
  }

  @Test
  void aFailedCommitIsNotCancelledWhileNoMachineHasItsMount() {
    Submission job = failAfterTheFirstPart();
    cluster.machines().forEach(machine -> machine.setMounted(false));

    job.cancel();
    world.eventQueue().runFor(10 * SECOND);

    assertThat(job.state()).isEqualTo(JobState.FAILED);
    cluster.machines().forEach(machine -> machine.setMounted(true));
    job.resume();
    assertThat(awaitStop(job)).isEqualTo(JobState.DONE);
    assertThat(marker()).contains("\"second\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMovedPartIsKnownByItsContentOnceEveryFileHasAnotherVersion(boolean replaced) {
    Submission job = failAfterTheFirstPart();
    world.shared().put(OUTPUT + "/part-00000", (replaced ? "9\n" : "0\n").getBytes(UTF_8));
    world.shared().lengthenVersions(2);

    job.resume();

    assertThat(awaitStop(job)).isEqualTo(replaced ? JobState.FAILED : JobState.DONE);
    assertThat(world.shared().read(OUTPUT + "/_SUCCESS").isEmpty()).isEqualTo(replaced);
  }

  @Test
  void theCommitOfAFailedJobIsFinishedWhenTheJobIsForgotten() {
    JobSpec failed = failAfterTheFirstPart().spec();

    Submission sameName =
        submit("second", failed.submission() + 1, 3, List.of("--output", OUTPUT + "-2"));

    assertThat(awaitStop(sameName)).isEqualTo(JobState.DONE);
    assertThat(marker()).contains("\"second\"");
  }

  @Test
  void aFailedJobThatStagedNothingIsResumedOnlyUntilAnotherCommits() {
    assertThat(awaitStop(submit("sunday", 3))).isEqualTo(JobState.DONE);
    Submission monday = submit("monday", 3, "--overwrite", "--fail");
    assertThat(awaitStop(monday)).isEqualTo(JobState.FAILED);
    monday.resume();
    assertThat(awaitStop(monday)).isEqualTo(JobState.FAILED);
    assertThat(monday.failure().orElseThrow().message()).contains("on purpose");
    assertThat(awaitStop(submit("tuesday", 3, "--overwrite"))).isEqualTo(JobState.DONE);

    monday.resume();

    assertThat(awaitStop(monday)).isEqualTo(JobState.FAILED);
    assertThat(monday.failure().orElseThrow().message()).contains("after monday was submitted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*/*.txt", "*/*.tsv", "*/links.tsv"})
  void aGlobThatSearchesTheJobsOwnOutputIsNotRefused(String glob) {
    world.shared().put(World.SHARED + "/monday/links.tsv", "1\t2\n".getBytes(UTF_8));
    world.shared().put(World.SHARED + "/monday/links.txt", "1 2\n".getBytes(UTF_8));
    world.shared().makeDirectory(FOREIGN_CLAIM + "/_owner-dead");

    assertThat(awaitStop(submit("next", 3, "--input", glob))).isEqualTo(JobState.DONE);
  }

  @Test
  void aFailedJobOfFormat5IsResumedOverNoOutput() {
    Submission monday = submit("monday", 3, "--overwrite", "--fail");
    assertThat(awaitStop(monday)).isEqualTo(JobState.FAILED);
    cluster.machines().forEach(Machine::kill);
    cluster.ensemble().metadata().keySet().removeIf(key -> key.startsWith("context-"));
    OldStore.setFormat(cluster, 5);
    cluster.machines().forEach(cluster::start);
    monday.resume();
    assertThat(awaitStop(monday)).isEqualTo(JobState.FAILED);
    assertThat(monday.failure().orElseThrow().message()).contains("on purpose");
    assertThat(awaitStop(submit("tuesday", 3, "--overwrite"))).isEqualTo(JobState.DONE);

    monday.resume();

    assertThat(awaitStop(monday)).isEqualTo(JobState.FAILED);
    assertThat(monday.failure().orElseThrow().message()).contains("after monday was submitted");
  }

  @Test
  void aCommitThatFailedHalfDoneIsFinishedAfterAnUpgrade() {
    Submission job = failAfterTheFirstPart();
    cluster.machines().forEach(Machine::kill);
    OldStore.setFormat(cluster, 8);
    cluster.machines().forEach(cluster::start);

    job.resume();

    assertThat(awaitStop(job)).isEqualTo(JobState.DONE);
    assertThat(marker()).contains("\"second\"");
  }

  @Test
  void aJobIsCancelledWhileItsOutputStoreHangs() {
    Submission waiting = submit("waiting", 4);
    world.eventQueue().runFor(5 * SECOND);
    world.shared().health().stall(600 * SECOND);

    waiting.cancel();

    assertThat(awaitStop(waiting)).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void aStoreThatIsDownAtSubmissionIsNoBadInput() {
    Runnable repair = world.shared().health().takeDown();
    Submission refused = submit("refused", 3);
    world.eventQueue().runFor(150 * SECOND);
    assertThat(refused.state()).isEqualTo(JobState.WAITING);
    world.eventQueue().runFor(15 * SECOND);
    assertThat(refused.state()).isEqualTo(JobState.FAILED);
    assertThat(refused.failure().orElseThrow().kind()).isEqualTo(Failure.Kind.ERROR);

    world.eventQueue().after(SECOND, repair);

    assertThat(awaitStop(submit("patient", 3))).isEqualTo(JobState.DONE);
  }

  @Test
  void nextJobFinishesAFailedCommitOfWhichTheStoreShowsNothing() {
    Submission job = submit("first", 3);
    world.addObserver(
        new Observer() {
          @Override
          public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
            if (puts.keySet().stream().anyMatch(key -> key.startsWith("publication-"))) {
              world.eventQueue().after(LONG_OUTAGE, world.shared().health().takeDown());
            }
          }
        });
    world.eventQueue().runFor(LONG_OUTAGE + 60 * SECOND);
    assertThat(job.state()).isEqualTo(JobState.FAILED);

    Submission next = submit("second", 3);
    awaitStop(next);

    assertThat(marker()).contains("first");
    assertThat(next.failure().orElseThrow().message()).contains("not empty");
  }

  @Test
  void failedCommitIsOutdatedOnceItIsGivenUpAndTheJobCanRunAgain() {
    Submission job = failAfterTheFirstPart();
    assertThat(checkResult(job, 1).outdated()).isEmpty();

    world.shared().put(OUTPUT + "/part-00000", "copied there".getBytes(UTF_8));

    assertThat(checkResult(job, 2).outdated().orElse("")).contains("given up");
    Submission again = submit("second", 2, 3, List.of("--output", OUTPUT, "--overwrite"));
    assertThat(awaitStop(again)).isEqualTo(JobState.DONE);
    assertThat(world.shared().read(OUTPUT + "/part-00000").orElseThrow())
        .asString(UTF_8)
        .isEqualTo("0\n");
  }

  /** Asks as {@code --attach} does. */
  private Reply.ResultChecked checkResult(Submission job, long attempt) {
    List<Reply> replies = new ArrayList<>();
    new SimulatedClient(cluster, "attempt-" + attempt, 10 * SECOND)
        .ask(
            new Request.CheckResult(job.spec().name(), job.spec().submission(), attempt),
            replies::add);
    world.eventQueue().runUntil(() -> !replies.isEmpty(), 60 * SECOND);
    return (Reply.ResultChecked) replies.getFirst();
  }

  /** Leaves the store working, and the output half replaced. */
  private Submission failAfterTheFirstPart() {
    assertThat(awaitStop(submit("first", 3))).isEqualTo(JobState.DONE);
    Submission job = submit("second", 3, "--overwrite");
    AtomicBoolean struck = new AtomicBoolean();
    world.addObserver(
        new Observer() {
          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (location.equals(OUTPUT + "/part-00000") && !struck.getAndSet(true)) {
              world.eventQueue().after(LONG_OUTAGE, disk.health().takeDown());
            }
          }
        });
    world.eventQueue().runUntil(() -> job.state().stopped(), LONG_OUTAGE);
    assertThat(job.state()).isEqualTo(JobState.FAILED);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(world.shared().read(OUTPUT + "/_SUCCESS")).isEmpty();
    return job;
  }

  /** The store goes down before the leader has seen that its last move worked. */
  private Submission failJustAfterTheMarker() {
    Submission job = submit("first", 3);
    world.addObserver(
        new Observer() {
          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (location.equals(OUTPUT + "/_SUCCESS") && marker().contains("first")) {
              world.eventQueue().after(LONG_OUTAGE, disk.health().takeDown());
            }
          }
        });
    world.eventQueue().runUntil(() -> job.state().stopped(), LONG_OUTAGE);
    assertThat(job.state()).isEqualTo(JobState.FAILED);
    world.eventQueue().runFor(60 * SECOND);
    return job;
  }

  private String marker() {
    return new String(world.shared().read(OUTPUT + "/_SUCCESS").orElseThrow(), UTF_8);
  }

  /** A job that asks for more than three workers stays under way. */
  private Submission submit(String name, int minWorkers, String... options) {
    List<String> arguments =
        Stream.concat(Stream.of("--output", OUTPUT), Stream.of(options)).toList();
    return submit(name, name.hashCode(), minWorkers, arguments);
  }

  private Submission submit(String name, long number, int minWorkers, List<String> arguments) {
    cluster.offer(name, () -> OutputOwnershipTest::writeIndexes);
    JobSpec spec =
        new JobSpec(
            name, number, name, new byte[0], arguments, World.SHARED, minWorkers, 1, "", 3, 0);
    Submission submission = new Submission(cluster, spec);
    submission.submit();
    return submission;
  }

  private JobState awaitStop(Submission submission) {
    world.eventQueue().runUntil(() -> submission.state().stopped(), 60 * SECOND);
    return submission.state();
  }

  private static Program writeIndexes(Tables tables, Options options) {
    Output output = tables.output();
    Kernel<Codec.Nothing> write =
        tables.kernel("write", partition -> partition.of(output).add(partition.index()).endLine());
    if (options.optionalText("--input").isPresent()) {
      var _ = Records.declare(tables, "lines", Records.lines(FileInput.from(options), _ -> ""));
    }
    boolean fails = options.flag("--fail");
    return controller -> {
      if (fails) {
        throw new IllegalStateException("on purpose");
      }
      controller.pass(write);
    };
  }
}
