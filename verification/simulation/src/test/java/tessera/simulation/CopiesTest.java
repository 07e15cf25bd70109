package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.PublishedInput;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.store.Holders;
import tessera.core.store.Manifest;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A copy counts only if it can be read, and any worker with a good disk may hold one. */
public class CopiesTest {
  private static final int KEYS = 40;
  private static final long PATIENCE = 120 * SECOND;
  private static final long OUTAGE = 20 * SECOND;
  private static final long FOR_GOOD = 100 * PATIENCE;
  private static final String FILES = Cluster.STATE + "/checkpoint-files";

  /** Every job needs this much on a worker, and a small worker has less. */
  private static final long JOB_BYTES = 2L << 30;

  private static final Job PUBLISHER =
      (tables, _) -> {
        Output output = tables.output();
        var write =
            tables.kernel(
                "write", partition -> partition.of(output).add(partition.index()).add(1).endLine());
        return controller -> controller.pass(write);
      };

  @AutoClose private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private Cluster cluster;
  private SimulatedClient client;
  private Submission job;
  private int updatesOfEachKey;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void updateOfAJobOnFewWorkersIsOnThreeDisksWhenItIsAcknowledged(int members) {
    start(members, 4 - members, 0);
    serve("");

    for (int update = 0; update < 20; update++) {
      updateEveryKey();
      assertThat(holdersOf("checkpoint-")).allMatch(holders -> holders.size() >= 3);
    }

    replaceDisks(worker(0), worker(1));
    checkCounts();
  }

  @Test
  public void tableOfAJobOnOneWorkerIsOnThreeDisksWhenItIsPublished() {
    start(1, 3, 0);

    publish();

    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  @Test
  void tablePublishedBesideALostWorkerSurvivesTheLossOfBothOtherDisks() {
    publishBesideALostWorker();
    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
    world.eventQueue().runFor(PATIENCE);

    replaceDisks(worker(0), worker(1));
    cluster.start(worker(2));
    world.eventQueue().runFor(PATIENCE);

    assertThat(status().saved())
        .singleElement()
        .returns(Optional.of(2), Status.Saved::survivesLostDisks);
    assertThat(holdersOf("table-manifest-"))
        .allMatch(holders -> holders.stream().noneMatch(Holders::isController));
    assertThat(cluster.controllers().getFirst().disk().filesUnder(FILES)).isEmpty();
  }

  @Test
  void drainOfTheLostWorkerTakesATableOffTheController() {
    publishBesideALostWorker();

    assertThat(ask(new Request.Drain("worker-2"))).isInstanceOf(Reply.Accepted.class);

    await(() -> holdersOf("table-manifest-").stream().allMatch(holders -> holders.size() == 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishingBesideALostWorkerFailsWithoutAThirdDiskAndCanBeResumed(boolean hangs) {
    start(3, 0, 0);
    if (hangs) {
      cluster.controllers().getFirst().disk().health().stallUnder(FILES, FOR_GOOD);
    } else {
      leaveNoRoomOnTheController();
    }
    loseThirdWorker();

    submit(PUBLISHER, List.of("--publish=table"), "", 0);
    world.eventQueue().runUntil(() -> job.state().stopped(), 5 * PATIENCE);

    assertThat(job.failure().orElseThrow().message()).contains("waiting for worker-2");
    assertThat(((Reply.Tables) ask(new Request.ListTables())).tables()).isEmpty();
    cluster.start(worker(2));
    job.resume();
    await(() -> job.state() == JobState.DONE);
    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  private void publishBesideALostWorker() {
    start(3, 0, 0);
    loseThirdWorker();
    publish();
  }

  /** A cluster remembers its workers only once it has had a job. */
  private void loseThirdWorker() {
    submit((_, _) -> _ -> {}, List.of(), "", 0);
    await(() -> job.state() == JobState.DONE);
    worker(2).cutPower();
    world.eventQueue().runFor(40 * SECOND);
  }

  @Test
  void publishingWaitsForAThirdDiskAndStatusSaysWhy() {
    start(2, 1, 0);
    leaveNoRoomOnTheController();
    Runnable freeSpace = worker(2).disk().health().fill();

    submit(PUBLISHER, List.of("--publish=table"), "", 0);
    world.eventQueue().runFor(30 * SECOND);

    assertThat(status().jobs().getFirst().detail())
        .contains("publishing is delayed", "worker-2", "No space left");
    freeSpace.run();
    await(() -> job.state() == JobState.DONE);
    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishingBesideAFullDiskEndsOnceItIsDrainedOrAnyOtherWorkerJoins(boolean drained) {
    start(2, 1, 0);
    leaveNoRoomOnTheController();
    var _ = worker(2).disk().health().fill();
    submit(PUBLISHER, List.of("--publish=table"), "", 0);
    world.eventQueue().runFor(30 * SECOND);

    if (drained) {
      assertThat(ask(new Request.Drain("worker-2"))).isInstanceOf(Reply.Accepted.class);
    } else {
      cluster.addWorker(JOB_BYTES / 2);
    }

    await(() -> job.state() == JobState.DONE);
    assertThat(holdersOf("table-manifest-"))
        .allMatch(holders -> holders.size() == (drained ? 2 : 3));
  }

  @Test
  void nothingIsAcknowledgedWhileTheThirdDiskIsFullAndItsAttemptsLeaveNothingBehind() {
    start(2, 1, 0);
    leaveNoRoomOnTheController();
    serve("");
    Runnable freeSpace = worker(2).disk().health().fill();
    int files = worker(0).disk().filesUnder(FILES).size();
    List<Reply> replies = new ArrayList<>();

    client.ask(updates(), replies::add);
    world.eventQueue().runFor(PATIENCE);

    assertThat(replies).isEmpty();
    assertThat(status().jobs().getFirst().detail()).contains("worker-2", "No space left");
    assertThat(worker(0).disk().filesUnder(FILES)).hasSizeLessThan(files + 10);
    freeSpace.run();
    await(() -> !replies.isEmpty());
    checkCounts();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "hung"})
  void workerOutsideTheJobTakesTheCopiesOfAMembersFailingDisk(String fate) {
    start(3, 1, 0);
    serve("");

    fail(worker(0), fate);
    updateEveryKey();
    updateEveryKey();
    // By then the older files on a hung disk have been replaced too.
    world.eventQueue().runFor(PATIENCE);

    replaceDisks(worker(1), worker(2));
    checkCounts();
  }

  @ParameterizedTest
  @CsvSource({"1, full", "3, full", "1, hung", "2, dead"})
  void jobWhoseMembersDisksAreAllFullSavesOnOtherWorkers(int members, String fate) {
    start(members, 3, 0);
    serve("");
    IntStream.range(0, members).forEach(each -> fail(worker(each), fate));

    updateEveryKey();
    updateEveryKey();

    assertThat(holdersOf("checkpoint-")).allMatch(holders -> holders.size() == 3);
    IntStream.range(0, members).forEach(each -> worker(each).kill());
    if (members < 3) {
      cluster.addWorker();
      cluster.addWorker();
      checkCounts();
    }
  }

  @Test
  void savedValuesAreReadWhileAnUpdateWaitsForTheThirdDisk() {
    start(3, 0, 0);
    serve("");
    Runnable freeSpace = worker(2).disk().health().fill();
    client.ask(updateOfAnotherKey(), _ -> {});
    world.eventQueue().runFor(SECOND);
    List<Reply> replies = new ArrayList<>();
    client.ask(call(Stream.of(new TableRequest.Get(0))), replies::add);
    world.eventQueue().runFor(OUTAGE);

    assertThat(replies).singleElement().isInstanceOf(Reply.Served.class);
    freeSpace.run();
    checkCounts();
  }

  @Test
  void drainWaitsForABatchJobsCheckpointWhileRoundsGoOnAndStatusSaysWhy() {
    start(3, 0, 0);
    submit(counting(1, 3000), List.of(), "", 0);
    await(() -> hasEvent("checkpoint"));
    Runnable freeSpace = worker(2).disk().health().fill();
    List<Reply> replies = new ArrayList<>();

    client.ask(new Request.Drain("worker-2"), replies::add);
    world.eventQueue().runFor(10 * SECOND);
    Status.Job waiting = status().jobs().getFirst();
    assertThat(waiting.detail()).contains("worker-2", "No space left");
    await(
        () ->
            job.events().getLast().get("round").map(Long::parseLong).orElse(0L) > waiting.round());
    assertThat(replies).isEmpty();

    freeSpace.run();
    await(() -> !replies.isEmpty());
    assertThat(hasEvent("recovery")).isFalse();
  }

  @Test
  void hungDiskOutsideTheJobIsPassedOver() {
    start(2, 2, 0);
    serve("");

    for (int hung = 2; hung < 4; hung++) {
      worker(hung).disk().health().stall(50 * SECOND);
      long beforeNanos = world.eventQueue().now();
      updateEveryKey();
      assertThat(world.eventQueue().now() - beforeNanos).isLessThan(20 * SECOND);
      world.eventQueue().runFor(60 * SECOND);
    }
  }

  @Test
  void workerThatReachesNoOtherGetsItsCopiesThroughTheLeader() {
    start(2, 1, 0);
    serve("");

    var _ =
        world.cut(
            (from, to) ->
                cluster.isWorker(from)
                    && cluster.isWorker(to)
                    && (from.equals(worker(2)) || to.equals(worker(2))));

    updateEveryKey();
    assertThat(holdersOf("checkpoint-")).allMatch(holders -> holders.size() == 3);
  }

  @Test
  void workersThatWereCutOffFromAnEarlierJobCountForTheNextTable() {
    start(1, 2, 0);
    Runnable heal =
        world.cut(
            (from, to) ->
                cluster.isWorker(from)
                    && cluster.isWorker(to)
                    && from.equals(worker(0)) != to.equals(worker(0)));
    submit(counting(1, 3000), List.of(), "", 0);
    await(() -> hasEvent("checkpoint"));
    ask(new Request.Cancel("job", Optional.empty()));
    world.eventQueue().runFor(30 * SECOND);
    heal.run();
    world.eventQueue().runFor(30 * SECOND);

    publish();

    assertThat(job.events().stream().flatMap(event -> event.get("survives_lost_disks").stream()))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {250_000, 500_000})
  void slowLinkIsNotTakenForACut(int bytesASecond) {
    start(1, 2, 0);
    worker(0).setBandwidth(bytesASecond);
    worker(0).setLongestQueue(PATIENCE);

    submitLargeTable(3000);
    await(() -> job.state() == JobState.DONE);

    assertThat(job.events().stream().flatMap(event -> event.get("survives_lost_disks").stream()))
        .containsExactly("2");
  }

  @Test
  void copyThatBreaksOffIsReportedAtOnce() {
    start(1, 2, 0);
    worker(0).setBandwidth(500_000);
    worker(0).setLongestQueue(PATIENCE);
    submitLargeTable(3000);
    world.eventQueue().runFor(5 * SECOND);

    worker(0).disk().health().stall(FOR_GOOD);
    world.eventQueue().runFor(25 * SECOND);

    assertThat(status().jobs().getFirst().detail()).contains("no good copy is within reach");
  }

  @Test
  void copyThatACutBreaksOffIsFinishedThroughTheLeader() {
    start(1, 2, 0);
    worker(0).setBandwidth(500_000);
    worker(0).setLongestQueue(PATIENCE);
    submitLargeTable(3000);
    world.eventQueue().runFor(5 * SECOND);

    var _ = world.cut((from, to) -> cluster.isWorker(from) && cluster.isWorker(to));

    await(() -> job.state() == JobState.DONE);
    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  @Test
  void workerThatHasFetchedPartOfAFileIsWaitedForThoughItsNextAttemptsGetNothing() {
    start(1, 2, 0);
    worker(0).setBandwidth(500_000);
    worker(0).setLongestQueue(PATIENCE);
    submitLargeTable(3000);
    world.eventQueue().runFor(5 * SECOND);

    Runnable heal =
        world.cut(
            (from, to) ->
                cluster.isWorker(from)
                    && cluster.isWorker(to)
                    && (from.equals(worker(2)) || to.equals(worker(2))));
    world.eventQueue().runFor(90 * SECOND);
    heal.run();

    await(() -> job.state() == JobState.DONE);
    assertThat(job.events().stream().flatMap(event -> event.get("survives_lost_disks").stream()))
        .containsExactly("2");
  }

  @Test
  void copyOutlastsALinkThatKeepsStalling() {
    start(1, 2, 0);
    worker(0).setBandwidth(250_000);
    worker(0).setLongestQueue(PATIENCE);
    submitLargeTable(3000);

    for (int stall = 0; stall < 20 && job.state() != JobState.DONE; stall++) {
      world.eventQueue().runFor(10 * SECOND);
      Runnable heal = world.cut((from, to) -> cluster.isWorker(from) && cluster.isWorker(to));
      world.eventQueue().runFor(12 * SECOND);
      heal.run();
    }

    assertThat(job.events().stream().flatMap(event -> event.get("survives_lost_disks").stream()))
        .containsExactly("2");
  }

  /** Its requests time out, as they do across a cut. */
  @Test
  void workerWhoseChunksAllComeLateIsWaitedFor() {
    start(1, 2, 0);
    worker(0).setDelayTo(worker(2), 6 * SECOND);
    worker(1).setDelayTo(worker(2), 6 * SECOND);

    publish();

    assertThat(job.events().stream().flatMap(event -> event.get("survives_lost_disks").stream()))
        .containsExactly("2");
  }

  @Test
  void copyThatTakesLongerThanItsLimitGetsMoreTime() {
    start(1, 2, 0);
    worker(0).setBandwidth(250_000);
    worker(0).setLongestQueue(PATIENCE);

    submitLargeTable(12_000);

    world.eventQueue().runUntil(() -> job.state() == JobState.DONE, 10 * PATIENCE);
    assertThat(job.events().stream().flatMap(event -> event.get("survives_lost_disks").stream()))
        .containsExactly("2");
  }

  @Test
  void copyThatAdvancesOverASlowLinkIsNeverBegunAgain() {
    start(1, 2, 0);
    worker(0).setBandwidth(250_000);
    worker(0).setLongestQueue(PATIENCE);
    List<String> begun = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (machine.equals(worker(2)) && location.startsWith(FILES)) {
              begun.add(location);
            }
          }
        });

    submitLargeTable(12_000);

    world.eventQueue().runUntil(() -> job.state() == JobState.DONE, 10 * PATIENCE);
    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(begun).hasSize(1);
  }

  @Test
  void workerThatIsCrowdedOutOfALinkWaitsForTheOtherAndUndoesNothing() {
    start(1, 2, 0);
    worker(0).setBandwidth(250_000);
    worker(0).setLongestQueue(PATIENCE);
    // All that worker-2 asks for comes too late, until worker-1 has its copy.
    List<Machine> senders = List.of(worker(0), worker(1), cluster.controllers().getFirst());
    senders.forEach(each -> each.setDelayTo(worker(2), 6 * SECOND));
    world.addObserver(
        new Observer() {
          @Override
          public void committed(Machine machine, Disk disk, String location) {
            if (machine.equals(worker(1)) && location.startsWith(FILES)) {
              senders.forEach(each -> each.setDelayTo(worker(2), 0));
            }
          }
        });

    submitLargeTable(12_000);

    world.eventQueue().runUntil(() -> job.state() == JobState.DONE, 5 * PATIENCE);
    assertThat(job.state()).isEqualTo(JobState.DONE);
    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  private void submitLargeTable(int rows) {
    Job publisher =
        (tables, _) -> {
          Output output = tables.output();
          var write =
              tables.kernel(
                  "write",
                  partition -> {
                    for (int row = 0; row < rows; row++) {
                      partition.of(output).add(row).add("x".repeat(1000)).endLine();
                    }
                  });
          return controller -> controller.pass(write);
        };

    submit(publisher, List.of("--publish=table"), "", 1);
  }

  @Test
  void workerThatIsKnownToBeCutOffDoesNotDelayTheNextJob() {
    start(2, 1, 0);
    var _ =
        world.cut(
            (from, to) ->
                cluster.isWorker(from)
                    && cluster.isWorker(to)
                    && (from.equals(worker(2)) || to.equals(worker(2))));
    serve("");
    ask(new Request.Cancel("job", Optional.empty()));
    long beforeNanos = world.eventQueue().now();

    publish();

    assertThat(world.eventQueue().now() - beforeNanos).isLessThan(15 * SECOND);
    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  @Test
  void tableOfAWorkerThatStaysCutOffIsPublishedAllTheSame() {
    start(1, 2, 0);
    var _ =
        world.cut(
            (from, to) ->
                cluster.isWorker(from)
                    && cluster.isWorker(to)
                    && from.equals(worker(0)) != to.equals(worker(0)));

    publish();

    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  @ParameterizedTest
  @CsvSource({
    "false,returns",
    "true,returns",
    "false,is drained",
    "true,is drained",
    "false,is replaced"
  })
  void withoutAThirdDiskUpdatesWaitForAnAbsentWorkerAndReadsGoOn(
      boolean leaderRestarts, String fate) {
    start(3, 0, 0);
    leaveNoRoomOnTheController();
    serve("");
    world.eventQueue().runFor(2 * SECOND);
    List<Reply> replies = new ArrayList<>();

    worker(2).kill();
    if (leaderRestarts) {
      Machine leader = cluster.ensemble().leader();
      leader.kill();
      cluster.start(leader);
    }
    client.ask(updateOfAnotherKey(), replies::add);
    world.eventQueue().runFor(PATIENCE);

    checkCounts();
    assertThat(replies).isEmpty();
    assertThat(status().jobs().getFirst().detail()).contains("waiting for worker-2", "drain");
    switch (fate) {
      case "returns" -> cluster.start(worker(2));
      case "is drained" ->
          assertThat(ask(new Request.Drain("worker-2"))).isInstanceOf(Reply.Accepted.class);
      default -> cluster.addWorker();
    }
    await(() -> !replies.isEmpty());
    assertThat(replies).singleElement().isInstanceOf(Reply.Served.class);
    checkCounts();
  }

  @Test
  public void workersThatTheLeaderBrieflyLosesCostNoFileACopy() {
    start(4, 0, 0);
    publish();
    serve("");
    List<Manifest.SavedFile> made = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
            puts.forEach(
                (key, value) -> {
                  if (key.startsWith("checkpoint-") || key.startsWith("table-manifest-")) {
                    made.addAll(Wire.decode(Manifest.class, value).files());
                  }
                });
          }
        });

    List<Machine> lost = List.of(worker(0), worker(1));
    Runnable heal = world.cut((from, to) -> lost.contains(from) || lost.contains(to));
    world.eventQueue().runFor(11 * SECOND);
    heal.run();
    updateEveryKey();
    world.eventQueue().runFor(10 * SECOND);

    assertThat(hasEvent("recovery")).isTrue();
    assertThat(made).isNotEmpty().allMatch(file -> file.holders().size() >= 3);
  }

  @Test
  public void drainLeavesNoFileWithTwoCopiesWhileAFourthWorkerRestarts() {
    start(4, 0, 0);
    leaveNoRoomOnTheController();
    publish();
    world.eventQueue().runFor(2 * SECOND);
    List<Reply> replies = new ArrayList<>();

    worker(3).kill();
    client.ask(new Request.Drain("worker-0"), replies::add);
    world.eventQueue().runFor(8 * SECOND);

    assertThat(replies).isEmpty();
    cluster.start(worker(3));
    await(() -> !replies.isEmpty());
    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  @Test
  void batchJobSavesWhileItsThirdMachineIsAlwaysBeingReplaced() {
    start(3, 0, 0);
    submit(counting(1, 30_000), List.of(), "", 0);
    await(() -> hasEvent("checkpoint"));

    for (int replaced = 0; replaced < 5; replaced++) {
      cluster.workers().getLast().kill();
      world.eventQueue().runFor(4 * SECOND);
      long saved = status().jobs().getFirst().savedRound();
      world.eventQueue().runFor(2 * SECOND);
      assertThat(status().jobs().getFirst().savedRound()).isGreaterThan(saved);
      cluster.addWorker();
      world.eventQueue().runFor(SECOND);
    }
  }

  @Test
  void workerIsNotTakenForCutOffWhenTheHolderFailsAfterMakingItsOwnCopy() {
    start(1, 2, 0);
    world.addObserver(
        new Observer() {
          private int files;

          @Override
          public void committed(Machine machine, Disk disk, String location) {
            if (!machine.equals(worker(0)) || !location.startsWith(FILES)) {
              return;
            }
            if (++files == 1) {
              // The shard is written. The others will fetch it well after its holder has.
              Stream.of(1, 2).forEach(other -> worker(other).disk().health().stall(3 * SECOND / 2));
            } else if (files == 2) {
              world.eventQueue().after(2 * SECOND, disk.health().failReads());
            }
          }
        });

    publish();

    assertThat(job.events().stream().flatMap(event -> event.get("survives_lost_disks").stream()))
        .containsExactly("2");
  }

  @Test
  void restartedWorkerLetsAJobGoOnBesideAFullDisk() {
    start(4, 0, 0);
    serve("");
    fail(worker(0), "full");
    updateEveryKey();
    List<Reply> replies = new ArrayList<>();

    worker(1).kill();
    client.ask(updates(), replies::add);
    world.eventQueue().runFor(3 * SECOND);
    cluster.start(worker(1));

    await(() -> !replies.isEmpty());
    checkCounts();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void hungDisksThatHoldTheSameFilesDoNotStopAJob(int hung) {
    start(6, 0, 0);
    serve("");

    // Copies stay within groups: the even workers, and the odd ones.
    IntStream.range(0, hung).forEach(each -> fail(worker(2 * each), "hung"));

    updateEveryKey();
    checkCounts();
  }

  @ParameterizedTest
  @CsvSource({"1,2,hung", "2,1,hung", "1,3,hung", "3,1,hung", "1,2,full", "2,1,full"})
  void servingJobGoesOnWhenTheThirdDiskRecoversBesideOneThatStillHangs(
      int stays, int recovers, String fate) {
    start(4, 0, 0);
    leaveNoRoomOnTheController();
    serve("");
    List<Reply> replies = new ArrayList<>();

    fail(worker(stays), "hung");
    Runnable recover = failForAWhile(worker(recovers), fate);
    client.ask(updates(), replies::add);
    world.eventQueue().runFor(OUTAGE - SECOND);
    assertThat(replies).isEmpty();
    recover.run();

    await(() -> !replies.isEmpty());
    checkCounts();
  }

  @ParameterizedTest
  @CsvSource({"1,2", "2,1", "1,3", "3,1"})
  void publishingGoesOnWhenTheThirdDiskRecoversBesideOneThatStillHangs(int stays, int recovers) {
    start(4, 0, 0);
    world.addObserver(
        new Observer() {
          private boolean begun;

          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (!begun && location.startsWith(FILES)) {
              begun = true;
              fail(worker(stays), "hung");
              var _ = failForAWhile(worker(recovers), "hung");
            }
          }
        });

    publish();

    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 3);
  }

  @Test
  void hungDiskThatIsAloneInItsRackDoesNotStopAJob() {
    start(5, 0, 3);
    serve("");

    fail(worker(2), "hung");

    updateEveryKey();
    checkCounts();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dead", "unreadable", "hung"})
  void copiesOnADiskThatFailsUnderALiveWorkerAreMadeAgain(String fate) {
    start(4, 0, 0);
    publish();
    serve("");
    world.eventQueue().runFor(30 * SECOND);

    fail(worker(0), fate);

    await(
        () ->
            Stream.of("checkpoint-", "table-manifest-")
                .flatMap(key -> holdersOf(key).stream())
                .allMatch(holders -> holders.size() == 3 && !holders.contains("worker-0")));
  }

  @Test
  void copiesOnADeadDiskAreNotListedAndStatusNamesIt() {
    start(3, 0, 0);
    leaveNoRoomOnTheController();
    publish();
    world.eventQueue().runFor(30 * SECOND);

    fail(worker(0), "dead");
    world.eventQueue().runFor(5 * SECOND);

    assertThat(((Reply.Tables) ask(new Request.ListTables())).tables().getFirst().copies())
        .isEqualTo(2);
    assertThat(status().workers().getFirst().problem()).contains("cannot read its disk");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", Cluster.CHECKPOINTS})
  void idleJobSavesAgainWhatWasInAFileThatIsGone(String checkpoints) {
    start(3, 0, 0);
    serve(checkpoints);

    loseEveryFile();
    world.eventQueue().runFor(15 * SECOND);

    worker(0).kill();
    checkCounts();
  }

  @ParameterizedTest
  @CsvSource({"3,false,false", "3,false,true", "1,false,false", "3,true,false", "3,true,true"})
  void updateRightAfterFilesAreLostIsNotAcknowledgedOnTopOfThem(
      int members, boolean shared, boolean emptied) {
    start(members, 4 - members, 0);
    serve(shared ? Cluster.CHECKPOINTS : "");

    if (emptied) {
      forEveryFile((disk, file) -> disk.put(file, new byte[0]));
    } else {
      loseEveryFile();
    }
    assertThat(ask(updateOfAnotherKey())).isInstanceOf(Reply.Served.class);
    worker(0).kill();
    cluster.start(worker(0));

    checkCounts();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void updateIsNotAcknowledgedOnTopOfLostFilesWhoseListingIsLate(int seconds) {
    start(4, 0, 0);
    serve("");

    loseEveryFile();
    cluster.workers().forEach(each -> each.disk().health().stallListings(seconds * SECOND));
    assertThat(ask(updateOfAnotherKey())).isInstanceOf(Reply.Served.class);
    worker(0).kill();
    cluster.start(worker(0));

    checkCounts();
  }

  @Test
  void tableWhoseOnlyCopyIsDamagedAtItsEndIsWrittenAgain() {
    start(1, 2, 0);
    worker(0).setBandwidth(500_000);
    worker(0).setLongestQueue(PATIENCE);
    world.addObserver(
        new Observer() {
          private final List<String> files = new ArrayList<>();

          @Override
          public void committed(Machine machine, Disk disk, String location) {
            if (machine.equals(worker(0))
                && location.startsWith(FILES)
                && files.add(location)
                && files.size() == 2) {
              // The holder has made its own copy, and the others are still fetching the shard.
              byte[] bytes = disk.read(files.getFirst()).orElseThrow();
              bytes[bytes.length - 1] ^= 1;
              disk.put(files.getFirst(), bytes);
            }
          }
        });
    worker(2).disk().health().stall(4 * SECOND);
    submitLargeTable(3000);

    await(() -> job.state() == JobState.DONE);
    assertThat(hasEvent("recovery")).isTrue();
  }

  @Test
  void publishingFailsOnceADiskHasStayedFullAndCanBeResumed() {
    start(2, 1, 0);
    leaveNoRoomOnTheController();
    Runnable freeSpace = worker(2).disk().health().fill();
    submit(PUBLISHER, List.of("--publish=table"), "", 0);
    world.eventQueue().runUntil(() -> job.state().stopped(), 2 * PATIENCE);

    assertThat(job.failure().orElseThrow().message()).contains("worker-2", "No space left");
    freeSpace.run();
    job.resume();
    await(() -> job.state() == JobState.DONE);
  }

  @Test
  void updateIsNotAcknowledgedOnTopOfALostFileThatNoMemberHeld() {
    start(1, 3, 0);
    serve("");
    worker(0).kill();
    cluster.addWorker();
    Machine successor = cluster.workers().getLast();
    checkCounts();

    loseEveryFile();
    assertThat(ask(updateOfAnotherKey())).isInstanceOf(Reply.Served.class);
    successor.kill();
    cluster.start(successor);

    checkCounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servingJobSavesAgainWhatWasInACorruptFileOfItsCheckpointStore(boolean busy) {
    start(3, 0, 0);
    serve(Cluster.CHECKPOINTS);
    world.eventQueue().runFor(30 * SECOND);

    forEveryFile((disk, file) -> disk.put(file, new byte[disk.read(file).orElseThrow().length]));
    for (int second = 0; second < 30; second++) {
      if (busy) {
        var _ = ask(updateOfAnotherKey());
      }
      world.eventQueue().runFor(SECOND);
    }

    worker(0).kill();
    checkCounts();
  }

  @Test
  void leaderThatLacksTheCheckpointStoreDoesNotTakeItsFilesForLost() {
    start(3, 0, 0);
    serve(Cluster.CHECKPOINTS);
    Machine leader = cluster.ensemble().leader();
    leader.kill();
    leader.setMounted(false);
    cluster.start(leader);

    updateEveryKey();
    updateEveryKey();
    world.eventQueue().runFor(30 * SECOND);

    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).hasSizeLessThan(30);
    checkCounts();
  }

  @Test
  void statusSaysThatTheLeaderLacksTheCheckpointStoreUntilItHasIt() {
    Machine leader = serveUnderALeaderWithoutTheMount();
    assertThat(status().jobs().getFirst().detail()).contains("cannot see", Cluster.CHECKPOINTS);

    leader.setMounted(true);
    world.eventQueue().runFor(30 * SECOND);

    assertThat(status().jobs().getFirst().detail()).isEmpty();
  }

  @Test
  void lostFilesAreWrittenAgainThoughTheLeaderLacksTheCheckpointStore() {
    serveUnderALeaderWithoutTheMount();

    loseEveryFile();
    world.eventQueue().runFor(PATIENCE);

    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).isNotEmpty();
    worker(0).kill();
    checkCounts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderThatLacksTheCheckpointStoreAcknowledgesNothingOnTopOfLostFiles(boolean hadIt) {
    if (hadIt) {
      start(3, 0, 0);
      serve(Cluster.CHECKPOINTS);
      cluster.ensemble().leader().setMounted(false);
    } else {
      serveUnderALeaderWithoutTheMount();
    }

    loseEveryFile();
    assertThat(ask(updateOfAnotherKey())).isInstanceOf(Reply.Served.class);
    worker(0).kill();

    checkCounts();
  }

  @Test
  void corruptFilesAreWrittenAgainAndDeletedThoughTheLeaderLacksTheCheckpointStore() {
    serveUnderALeaderWithoutTheMount();
    List<String> corrupt = world.shared().filesUnder(Cluster.CHECKPOINTS);

    forEveryFile((disk, file) -> disk.put(file, new byte[disk.read(file).orElseThrow().length]));
    world.eventQueue().runFor(PATIENCE);

    assertThat(world.shared().filesUnder(Cluster.CHECKPOINTS)).doesNotContainAnyElementsOf(corrupt);
    worker(0).kill();
    checkCounts();
  }

  @Test
  void leaderWhoseListingsHangAcknowledgesNothingOnTopOfLostFiles() {
    // Without the mount, the store's path leads to the leader's own disk.
    serveUnderALeaderWithoutTheMount().disk().health().stall(FOR_GOOD);
    world.eventQueue().runFor(40 * SECOND);

    loseEveryFile();
    assertThat(ask(updateOfAnotherKey())).isInstanceOf(Reply.Served.class);
    worker(0).kill();

    checkCounts();
  }

  @Test
  void filesOfACancelledJobAreRemovedThoughTheLeaderLacksTheCheckpointStore() {
    serveUnderALeaderWithoutTheMount();

    var _ = ask(new Request.Cancel("job", Optional.empty()));

    await(() -> world.shared().filesUnder(Cluster.CHECKPOINTS).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void filesOfACancelledJobAreRemovedThoughOnlyOneWorkerHasTheCheckpointStore(int mounted) {
    serveUnderALeaderWithoutTheMount();
    cluster.workers().forEach(worker -> worker.setMounted(worker.equals(worker(mounted))));

    var _ = ask(new Request.Cancel("job", Optional.empty()));

    await(() -> world.shared().filesUnder(Cluster.CHECKPOINTS).isEmpty());
  }

  @Test
  void filesOfAJobThatIsCancelledWhileNobodyHasTheMountAreRemovedLater() {
    start(3, 0, 0);
    serve(Cluster.CHECKPOINTS);
    cluster.machines().forEach(machine -> machine.setMounted(false));
    var _ = ask(new Request.Cancel("job", Optional.empty()));
    world.eventQueue().runFor(OUTAGE);

    cluster.machines().forEach(machine -> machine.setMounted(true));

    await(() -> world.shared().filesUnder(Cluster.CHECKPOINTS).isEmpty());
  }

  @Test
  void servingJobIsRestoredWithoutALiveExecutorThatHasLostItsMount() {
    start(4, 0, 0);
    serve(Cluster.CHECKPOINTS);

    worker(1).setMounted(false);
    worker(0).kill();

    checkCounts();
    updateEveryKey();
  }

  @Test
  void servingJobWaitsWhileEveryLiveExecutorHasLostItsMount() {
    start(3, 0, 0);
    serve(Cluster.CHECKPOINTS);

    cluster.workers().forEach(worker -> worker.setMounted(false));
    worker(0).kill();
    world.eventQueue().runFor(OUTAGE);
    cluster.workers().forEach(worker -> worker.setMounted(true));

    checkCounts();
  }

  @Test
  void batchJobKeepsItsCheckpointThoughALiveExecutorHasLostItsMount() {
    start(4, 0, 0);
    submit(counting(1, 200), List.of(), Cluster.CHECKPOINTS, 0);
    await(() -> hasEvent("checkpoint"));

    worker(1).setMounted(false);
    worker(0).kill();

    await(() -> job.state() == JobState.DONE);
    assertThat(hasEvent("checkpoint_lost")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchJobWhoseCheckpointDirectoryIsDeletedKeepsItsWorkers(boolean everyWorkerRestarts) {
    start(3, 0, 0);
    submit(counting(1, 200), List.of(), Cluster.CHECKPOINTS, 0);
    await(() -> hasEvent("checkpoint"));
    String file = world.shared().filesUnder(Cluster.CHECKPOINTS).getFirst();

    worker(0).kill();
    if (everyWorkerRestarts) {
      cluster.workers().forEach(Machine::kill);
      cluster.workers().forEach(cluster::start);
    }
    loseEveryFile();
    world.shared().lose(file.substring(0, file.lastIndexOf('/')));

    await(() -> job.state() == JobState.DONE);
    assertThat(hasEvent("checkpoint_lost")).isTrue();
    assertThat(job.events().toString()).doesNotContain("is left out");
  }

  @Test
  void batchJobWhoseCheckpointDirectoryIsDeletedSavesAgainAndCanBeDrained() {
    start(3, 0, 0);
    submit(counting(1, 30_000), List.of(), Cluster.CHECKPOINTS, 0);
    await(() -> hasEvent("checkpoint"));
    String file = world.shared().filesUnder(Cluster.CHECKPOINTS).getFirst();
    loseEveryFile();
    world.shared().lose(file.substring(0, file.lastIndexOf('/')));
    List<Reply> replies = new ArrayList<>();

    client.ask(new Request.Drain("worker-2"), replies::add);
    world.eventQueue().runFor(15 * SECOND);

    assertThat(replies).singleElement().isInstanceOf(Reply.Accepted.class);
    assertThat(job.state()).isEqualTo(JobState.RUNNING);
    assertThat(hasEvent("checkpoint_lost")).isFalse();
  }

  @Test
  void batchJobThatCannotSaveMakesNoDirectoryUnderMountPointsThatAreAllEmpty() {
    start(3, 0, 0);
    submit(counting(1, 30_000), List.of(), Cluster.CHECKPOINTS, 0);
    await(() -> hasEvent("checkpoint"));
    for (Machine machine : cluster.machines()) {
      machine.setMounted(false);
      machine.disk().makeDirectory(Cluster.CHECKPOINTS);
    }

    world.eventQueue().runFor(15 * SECOND);

    assertThat(status().jobs().getFirst().detail()).contains("the checkpoint is delayed");
    assertThat(cluster.ensemble().leader().disk().exists(Cluster.CHECKPOINTS + "/job-3")).isFalse();
  }

  @Test
  void batchJobMakesNoDirectoryUnderMountPointsThatAreAllEmpty() {
    start(3, 0, 0);
    submit(counting(1, 200), List.of(), Cluster.CHECKPOINTS, 0);
    await(() -> hasEvent("checkpoint"));
    for (Machine machine : cluster.machines()) {
      machine.setMounted(false);
      machine.disk().makeDirectory(Cluster.CHECKPOINTS);
    }

    worker(0).kill();
    world.eventQueue().runFor(8 * SECOND);

    assertThat(job.events().toString()).contains("a worker cannot see");
    assertThat(cluster.ensemble().leader().disk().exists(Cluster.CHECKPOINTS + "/job-3")).isFalse();
    cluster.machines().forEach(machine -> machine.setMounted(true));
    await(() -> job.state() == JobState.DONE);
    assertThat(hasEvent("checkpoint_lost")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumeMakesNoCheckpointDirectoryUnderAnEmptyMountPoint(boolean workersHaveTheMount) {
    start(3, 0, 0);
    serve(Cluster.CHECKPOINTS);
    Map<String, byte[]> saved = new HashMap<>();
    Disk shared = world.shared();
    shared
        .filesUnder(Cluster.CHECKPOINTS)
        .forEach(file -> saved.put(file, shared.read(file).orElseThrow()));
    cluster.workers().forEach(Machine::kill);
    loseEveryFile();
    cluster.workers().forEach(cluster::start);
    await(() -> job.state() == JobState.FAILED);
    saved.forEach(shared::put);
    Machine leader = cluster.ensemble().leader();

    leader.setMounted(false);
    cluster.workers().forEach(worker -> worker.setMounted(workersHaveTheMount));
    job.resume();
    world.eventQueue().runFor(30 * SECOND);

    assertThat(leader.disk().exists(Cluster.CHECKPOINTS)).isFalse();
    cluster.machines().forEach(machine -> machine.setMounted(true));
    if (!workersHaveTheMount) {
      job.resume();
    }
    await(() -> job.state() == JobState.RUNNING);
    checkCounts();
  }

  @Test
  void resumeWaitsWhileTheLeaderSeesADirectoryOfItsOwn() {
    start(3, 0, 0);
    serve(Cluster.CHECKPOINTS);
    Map<String, byte[]> saved = new HashMap<>();
    Disk shared = world.shared();
    shared
        .filesUnder(Cluster.CHECKPOINTS)
        .forEach(file -> saved.put(file, shared.read(file).orElseThrow()));
    cluster.workers().forEach(Machine::kill);
    loseEveryFile();
    cluster.workers().forEach(cluster::start);
    await(() -> job.state() == JobState.FAILED);
    saved.forEach(shared::put);
    Machine leader = cluster.ensemble().leader();
    leader.setMounted(false);
    saved.forEach(leader.disk()::put);

    job.resume();
    world.eventQueue().runFor(30 * SECOND);

    assertThat(status().jobs()).noneMatch(each -> each.state() == JobState.RUNNING);
    assertThat(status().jobs()).anyMatch(each -> each.detail().startsWith("waiting for storage"));
    leader.setMounted(true);
    await(() -> job.state() == JobState.RUNNING);
    checkCounts();
  }

  @Test
  void resumeMakesNoCheckpointDirectoryBesideWhatWasLeftUnderAMountPoint() {
    Machine leader = failBeforeTheFirstCheckpoint();
    leader.setMounted(false);
    leader.disk().makeDirectory(Cluster.CHECKPOINTS + "/left");

    job.resume();
    world.eventQueue().runFor(30 * SECOND);

    assertThat(leader.disk().exists(Cluster.CHECKPOINTS + "/job-3")).isFalse();
    leader.setMounted(true);
    await(() -> job.state() == JobState.RUNNING);
    updateEveryKey();
  }

  @Test
  void servingJobThatNeverSavedIsResumedWithoutItsDirectory() {
    failBeforeTheFirstCheckpoint();

    job.resume();

    await(() -> job.state() == JobState.RUNNING || job.state() == JobState.FAILED);
    updateEveryKey();
  }

  /** A serving job whose directory is gone before any worker has seen it. Returns the leader. */
  private Machine failBeforeTheFirstCheckpoint() {
    start(3, 0, 0);
    cluster.workers().forEach(worker -> worker.setMounted(false));
    submit(new Counters(), List.of(), Cluster.CHECKPOINTS, 0);
    await(() -> job.state() == JobState.FAILED);
    world.shared().lose(Cluster.CHECKPOINTS + "/job-3");
    cluster.workers().forEach(worker -> worker.setMounted(true));
    return cluster.ensemble().leader();
  }

  @Test
  void newJobMakesNoCheckpointDirectoryUnderAnEmptyMountPoint() {
    start(3, 0, 0);
    world.shared().put(World.SHARED + "/other", new byte[1]);
    Machine leader = cluster.ensemble().leader();
    leader.setMounted(false);
    world.eventQueue().after(30 * SECOND, () -> leader.setMounted(true));

    submit(new Counters(), List.of(), Cluster.CHECKPOINTS, 0);

    assertThat(leader.disk().exists(Cluster.CHECKPOINTS)).isFalse();
    updateEveryKey();
    checkCounts();
  }

  @Test
  void newJobMakesNoCheckpointDirectoryBesideWhatWasLeftUnderAMountPoint() {
    start(3, 0, 0);
    world.shared().put(Cluster.CHECKPOINTS + "/other", new byte[1]);
    Machine leader = cluster.ensemble().leader();
    leader.setMounted(false);
    leader.disk().makeDirectory(Cluster.CHECKPOINTS + "/left");
    world.eventQueue().after(30 * SECOND, () -> leader.setMounted(true));

    submit(new Counters(), List.of(), Cluster.CHECKPOINTS, 0);

    assertThat(leader.disk().exists(Cluster.CHECKPOINTS + "/job-3")).isFalse();
    updateEveryKey();
    assertThat(world.shared().exists(Cluster.CHECKPOINTS + "/job-3")).isTrue();
    checkCounts();
  }

  private Machine serveUnderALeaderWithoutTheMount() {
    start(3, 0, 0);
    serve(Cluster.CHECKPOINTS);
    Machine leader = cluster.ensemble().leader();
    leader.kill();
    leader.setMounted(false);
    cluster.start(leader);
    updateEveryKey();
    world.eventQueue().runFor(30 * SECOND);
    return leader;
  }

  @Test
  void servingJobThatHadThreeCopiesIsNotSavedOnOneDiskByAnyLeader() {
    start(1, 2, 0);
    leaveNoRoomOnTheController();
    serve("");
    killAndDrain(worker(2));
    // The files that name three holders are written anew.
    loseEveryFile();
    world.eventQueue().runFor(30 * SECOND);
    assertThat(holdersOf("checkpoint-")).allMatch(holders -> holders.size() == 2);
    Machine leader = cluster.ensemble().leader();
    leader.kill();
    cluster.start(leader);
    world.eventQueue().runFor(30 * SECOND);
    killAndDrain(worker(1));
    List<Reply> replies = new ArrayList<>();

    client.ask(updates(), replies::add);
    world.eventQueue().runFor(PATIENCE);

    assertThat(replies).isEmpty();
    cluster.start(worker(1));
    await(() -> !replies.isEmpty());
    checkCounts();
  }

  @Test
  void checkpointThatWasBegunOnTopOfALostFileIsRefusedAndTheEpochGoesOn() {
    start(3, 0, 0);
    serve("");
    Runnable freeSpace = worker(2).disk().health().fill();
    List<Reply> replies = new ArrayList<>();
    client.ask(updateOfAnotherKey(), replies::add);
    world.eventQueue().runFor(SECOND);

    loseEveryFile();
    world.eventQueue().runFor(15 * SECOND);
    freeSpace.run();
    await(() -> !replies.isEmpty());

    worker(0).kill();
    checkCounts();
  }

  @Test
  void copiesAreSpreadAgainWhenARackReturns() {
    start(6, 0, 2);
    publish();
    List<Machine> rack = List.of(worker(0), worker(2), worker(4));
    List<String> names = rack.stream().map(cluster::nameOf).toList();
    BooleanSupplier isInRack =
        () -> holdersOf("table-manifest-").stream().flatMap(List::stream).anyMatch(names::contains);
    rack.forEach(Machine::kill);
    await(() -> !isInRack.getAsBoolean());

    rack.forEach(cluster::start);

    await(
        () ->
            holdersOf("table-manifest-").stream()
                .allMatch(
                    holders ->
                        holders.stream().anyMatch(names::contains) && !names.containsAll(holders)));
    List<List<String>> spread = holdersOf("table-manifest-");
    world.eventQueue().runFor(PATIENCE);
    assertThat(holdersOf("table-manifest-")).isEqualTo(spread);
  }

  @Test
  public void tableThatGotItsThirdCopyLaterIsNotDrainedDownToOneByAnyLeader() {
    start(2, 0, 0);
    publish();
    cluster.addWorker();
    await(() -> holdersOf("table-manifest-").stream().allMatch(holders -> holders.size() == 3));
    assertThat(ask(new Request.Drain("worker-0"))).isInstanceOf(Reply.Accepted.class);
    Machine leader = cluster.ensemble().leader();
    leader.kill();
    cluster.start(leader);
    world.eventQueue().runFor(10 * SECOND);
    List<Reply> replies = new ArrayList<>();

    client.ask(new Request.Drain("worker-1"), replies::add);
    world.eventQueue().runFor(PATIENCE);

    assertThat(replies).isEmpty();
    assertThat(holdersOf("table-manifest-")).allMatch(holders -> holders.size() == 2);
  }

  @Test
  void corruptCopyThatOnlyAKernelHasMetIsRepaired() {
    start(3, 0, 0);
    publish();
    world.eventQueue().runFor(30 * SECOND);
    Disk disk = worker(0).disk();
    List<String> corrupt = disk.filesUnder(FILES);
    corrupt.forEach(file -> disk.put(file, new byte[] {1}));

    submit(
        (tables, _) -> {
          var table =
              PublishedInput.declare(tables, "table", "table", PublishedInput.Mode.REQUIRED);
          var read = tables.kernel("read", partition -> partition.of(table).forEach(_ -> {}));
          return controller -> controller.pass(read);
        },
        List.of(),
        "",
        0);

    await(() -> !disk.filesUnder(FILES).containsAll(corrupt));
  }

  @Test
  void deleteThatAStoreCarriesOutLateRemovesNothingThatWasSaved() {
    start(3, 0, 0);
    serve(Cluster.CHECKPOINTS);
    List<Runnable> freeSpace = new ArrayList<>();
    List<String> deleted = new ArrayList<>();
    world.addObserver(
        new Observer() {
          @Override
          public void created(Machine machine, Disk disk, String location) {
            if (freeSpace.isEmpty() && location.startsWith(Cluster.CHECKPOINTS)) {
              freeSpace.add(disk.health().fill());
            }
          }

          @Override
          public void deleting(Machine machine, Disk disk, String location) {
            if (location.startsWith(Cluster.CHECKPOINTS)
                && cluster.isWorker(machine)
                && deleted.isEmpty()) {
              deleted.add(location);
              freeSpace.getFirst().run();
            }
          }
        });
    updateEveryKey();

    world.shared().lose(deleted.getFirst());
    worker(0).kill();

    checkCounts();
  }

  @ParameterizedTest
  @ValueSource(strings = {"down", "hung"})
  void batchJobStartsAgainIfItsCheckpointStoreIsOutOfReach(String fate) {
    start(3, 0, 0);
    submit(counting(1, 200), List.of(), Cluster.CHECKPOINTS, 0);
    await(() -> hasEvent("checkpoint"));

    if (fate.equals("down")) {
      var _ = world.shared().health().takeDown();
    } else {
      world.shared().health().stall(FOR_GOOD);
    }
    worker(0).kill();

    world.eventQueue().runUntil(() -> job.state().stopped(), 5 * PATIENCE);
    assertThat(hasEvent("checkpoint_lost")).isTrue();
    assertThat(job.state()).as("%s", job.failure()).isEqualTo(JobState.DONE);
  }

  @Test
  void checkpointWithMoreSegmentsThanOneStepTakesIsRestoredPastACorruptCopy() {
    start(3, 0, 0);
    submit(counting(70, 4), List.of(), "", 1000);
    await(() -> hasEvent("checkpoint"));

    Disk disk = worker(1).disk();
    for (String file : disk.filesUnder(FILES)) {
      byte[] bytes = disk.read(file).orElseThrow();
      IntStream.range(0, bytes.length / 10_000).forEach(at -> bytes[10_000 * at] ^= 1);
      disk.put(file, bytes);
    }
    worker(0).kill();

    world.eventQueue().runUntil(() -> job.state().stopped(), 10 * PATIENCE);
    assertThat(hasEvent("bad_copy")).isTrue();
    assertThat(hasEvent("checkpoint_lost")).isFalse();
    assertThat(job.state()).as("%s", job.failure()).isEqualTo(JobState.DONE);
  }

  /** Each round adds a key to every partition of every table. It fails unless all are there. */
  private static Job counting(int tableCount, int rounds) {
    return (tables, _) -> {
      Partitioner byRemainder = (key, count) -> (int) (key % count);
      List<LongTable> all =
          IntStream.range(0, tableCount)
              .mapToObj(each -> tables.longs("t" + each, byRemainder, Merge.sum()))
              .toList();
      LongAggregate missing = tables.longAggregate("missing", Merge.sum());
      var add =
          tables.kernel(
              "add",
              partition ->
                  all.forEach(
                      table ->
                          partition
                              .of(table)
                              .update(
                                  partition.round() * partition.count() + partition.index(), 1)));
      var count =
          tables.kernel(
              "count",
              partition ->
                  all.forEach(
                      table -> partition.update(missing, rounds - partition.of(table).size())));
      return controller -> {
        IntStream.range(0, rounds).forEach(_ -> controller.round(add));
        controller.pass(count);
        assertThat(controller.get(missing)).isZero();
      };
    };
  }

  private void start(int workers, int smallWorkers, int racks) {
    cluster =
        new Cluster(
            world, new ClusterShape(1, workers, 1, racks, 2 * SECOND, ShuffleSettings.DEFAULT));
    IntStream.range(0, smallWorkers).forEach(_ -> cluster.addWorker(JOB_BYTES / 2));
    client = new SimulatedClient(cluster, "client", 2 * SECOND);
    world.eventQueue().runFor(10 * SECOND);
  }

  private void submit(Job code, List<String> options, String checkpoints, int partitions) {
    String name = options.isEmpty() ? "job" : "publisher";
    cluster.offer(name, () -> code);
    job =
        new Submission(
            cluster,
            new JobSpec(
                name,
                name.length(),
                name,
                new byte[0],
                options,
                World.SHARED,
                1,
                1,
                checkpoints,
                partitions,
                JOB_BYTES));
    job.submit();
    await(job::accepted);
  }

  private void serve(String checkpoints) {
    submit(new Counters(), List.of(), checkpoints, 0);
    updateEveryKey();
  }

  private void publish() {
    submit(PUBLISHER, List.of("--publish=table"), "", 0);
    await(() -> job.state() == JobState.DONE);
  }

  private static void fail(Machine worker, String fate) {
    var health = worker.disk().health();
    switch (fate) {
      case "full" -> health.fill();
      case "dead" -> health.takeDown();
      case "unreadable" -> health.failReads();
      default -> health.stall(FOR_GOOD);
    }
  }

  /** A hang ends by itself, after {@link #OUTAGE}. */
  private static Runnable failForAWhile(Machine worker, String fate) {
    if (fate.equals("full")) {
      return worker.disk().health().fill();
    }
    worker.disk().health().stall(OUTAGE);
    return () -> {};
  }

  /** Its disk then takes no third copy. */
  private void leaveNoRoomOnTheController() {
    cluster.controllers().getFirst().disk().health().setFreeBytes(0);
  }

  /** Only that lowers the number of copies. */
  private void killAndDrain(Machine worker) {
    worker.kill();
    world.eventQueue().runFor(15 * SECOND);
    assertThat(ask(new Request.Drain(cluster.nameOf(worker)))).isInstanceOf(Reply.Accepted.class);
  }

  private void loseEveryFile() {
    forEveryFile(Disk::lose);
  }

  private void forEveryFile(BiConsumer<Disk, String> action) {
    Disk shared = world.shared();
    shared.filesUnder(Cluster.CHECKPOINTS).forEach(file -> action.accept(shared, file));
    for (Machine worker : cluster.workers()) {
      worker.disk().filesUnder(FILES).forEach(file -> action.accept(worker.disk(), file));
    }
  }

  private void replaceDisks(Machine... workers) {
    for (Machine worker : workers) {
      worker.kill();
      worker.disk().erase();
      cluster.start(worker);
    }
  }

  /** The holders of each file of the manifests under a key. There is at least one. */
  private List<List<String>> holdersOf(String key) {
    List<List<String>> holders =
        cluster.ensemble().metadata().entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(key))
            .flatMap(entry -> Wire.decode(Manifest.class, entry.getValue()).files().stream())
            .map(Manifest.SavedFile::holders)
            .toList();
    assertThat(holders).isNotEmpty();
    return holders;
  }

  private void checkCounts() {
    Reply reply = ask(call(IntStream.range(0, KEYS).mapToObj(TableRequest.Get::new)));
    assertThat(reply).as("%s", job.failure()).isInstanceOf(Reply.Served.class);
    assertThat(((Reply.Served) reply).replies().stream().map(TableReply.CODEC::decode))
        .containsOnly(new TableReply.Value(updatesOfEachKey));
  }

  private void updateEveryKey() {
    assertThat(ask(updates())).isInstanceOf(Reply.Served.class);
  }

  private Request updates() {
    int update = ++updatesOfEachKey;
    return call(
        IntStream.range(0, KEYS)
            .mapToObj(
                key ->
                    new TableRequest.Update(key, 1, new TableRequest.NamedId(key + "-" + update))));
  }

  private static Request updateOfAnotherKey() {
    return call(
        Stream.of(new TableRequest.Update(KEYS, 1, new TableRequest.NamedId("another key"))));
  }

  private static Request call(Stream<TableRequest> requests) {
    return new Request.Call(
        "job",
        ServedTable.serviceName("counts"),
        requests.map(TableRequest.CODEC::encode).toList());
  }

  private boolean hasEvent(String kind) {
    return job.events().stream().anyMatch(event -> event.kind().equals(kind));
  }

  private Machine worker(int number) {
    return cluster.workers().get(number);
  }

  private Status status() {
    return ((Reply.Described) ask(new Request.Describe())).status();
  }

  private Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  private void await(BooleanSupplier condition) {
    world.eventQueue().runUntil(condition, PATIENCE);
    assertThat(condition.getAsBoolean()).as("in time; the job is %s", job.state()).isTrue();
  }
}
