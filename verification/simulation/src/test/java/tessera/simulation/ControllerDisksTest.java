package tessera.simulation;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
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

/** What was acknowledged survives two controllers' disks, and an older store is never served. */
class ControllerDisksTest {
  private static final String COPIES = Cluster.STATE + "/metadata-copy";

  @AutoClose private World world;
  private SeededRandom random;
  private Cluster cluster;
  private SimulatedClient client;
  private long acknowledged;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 100));
  }

  /** The disks go at the moment of an acknowledgement, after witnesses and leaders have failed. */
  @ParameterizedTest
  @MethodSource("seeds")
  void acknowledgedUpdatesSurviveTwoControllersDisks(long seed) {
    start(seed, 3, new SeededRandom(seed).between(3, 9));
    serve(random.oneIn(3) ? 700_000 : 0);
    for (int losses = random.between(1, 2); losses > 0; losses--) {
      Machine survivor = random.among(cluster.controllers());
      Runnable release = cluster.ensemble().holdBack(survivor);
      if (random.oneIn(2)) {
        survivor.kill();
      }
      for (int updates = random.between(1, 6); updates > 0; updates--) {
        if (random.oneIn(2)) {
          disturb(survivor);
        }
        update();
      }
      if (random.oneIn(2)) {
        cluster.machines().forEach(Machine::cutPower);
      }
      loseDisksExcept(survivor, true);
      release.run();
      for (Machine machine : cluster.machines()) {
        world.eventQueue().after(random.span(MILLISECOND, 20 * SECOND), () -> revive(machine));
      }

      assertThat(read()).isEqualTo(acknowledged);
      world.eventQueue().runFor(45 * SECOND);
      update();
      assertThat(read()).isEqualTo(acknowledged);
    }
  }

  /** Any worker may be the last to return, and much later than the others. */
  @ParameterizedTest
  @MethodSource("seeds")
  void acknowledgedRecordsSurviveThoughWorkersCameAndWentWithoutTheSurvivor(long seed) {
    start(seed, 3, 3);
    assertThat(ask(new Request.Revoke(100, false))).isEqualTo(new Reply.Accepted());
    List<Long> revoked = new ArrayList<>(List.of(100L));
    Machine survivor = standby();
    survivor.kill();
    for (long step = random.between(3, 20); step > 0; step--) {
      switch (random.below(8)) {
        case 0, 1 -> cluster.addWorker();
        case 2 -> cluster.workers().forEach(Machine::cutPower);
        case 3, 4 -> random.among(cluster.workers()).cutPower();
        case 5, 6 -> revive(random.among(cluster.workers()));
        default -> cluster.ensemble().depose(0);
      }
      long serial = step;
      client.ask(
          new Request.Revoke(serial, false),
          reply -> {
            if (reply instanceof Reply.Accepted) {
              revoked.add(serial);
            }
          });
      world.eventQueue().runFor(random.span(10 * MILLISECOND, 20 * SECOND));
    }
    cluster.machines().forEach(Machine::cutPower);
    List<Long> before = List.copyOf(revoked);
    loseDisksExcept(survivor, true);
    cluster.controllers().forEach(this::revive);
    for (Machine worker : cluster.workers()) {
      world.eventQueue().after(random.oneIn(2) ? 0 : 30 * SECOND, () -> revive(worker));
    }

    Reply first = ask(new Request.ListRevoked());
    assertThat(first).isInstanceOf(Reply.Revoked.class);
    assertThat(((Reply.Revoked) first).serials()).containsAll(before);
  }

  private void disturb(Machine survivor) {
    Machine worker = random.oneIn(3) ? random.among(cluster.workers()) : witness();
    long nanos = random.span(100 * MILLISECOND, 20 * SECOND);
    switch (random.below(5)) {
      case 0 -> worker.disk().health().stall(nanos);
      case 1 -> world.eventQueue().after(nanos, worker.disk().health().fill());
      case 2 -> restart(worker, nanos);
      case 3 -> cluster.ensemble().depose(nanos);
      default -> restart(random.among(allBut(survivor)), nanos);
    }
  }

  @Test
  void aJobItsJarAndARevocationSurviveTwoControllersDisks() {
    start(1, 3, 3);
    Machine survivor = standby();
    survivor.kill();
    serve(1_500_000);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());

    loseDisksExcept(survivor, true);
    cluster.controllers().forEach(this::revive);

    assertThat(ask(new Request.ListRevoked())).isEqualTo(new Reply.Revoked(List.of(77L)));
    assertThat(read()).isEqualTo(acknowledged);
    await(
        () -> cluster.ensemble().metadata().keySet().stream().noneMatch(k -> k.startsWith("jar")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jarsThatTheMetadataHasNoRoomForSurviveTwoControllersDisks(boolean keeperDies) {
    start(1, 3, 4);
    Machine survivor = standby();
    survivor.kill();
    for (int i = 0; i < 3; i++) {
      await(submitLarge(i)::accepted);
    }
    if (keeperDies) {
      Machine keeper = keepers().getFirst();
      keeper.cutPower();
      keeper.disk().erase();
      await(() -> keepers().stream().anyMatch(each -> jarsOn(each) == 2));
      // It was the witness too, and this is answered once there is another.
      assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    }

    loseDisksExcept(survivor, true);
    cluster.machines().forEach(this::revive);

    await(() -> cluster.controllers().stream().allMatch(each -> jarsOn(each) == 3));
    await(() -> keepers().isEmpty());
    await(
        () -> cluster.ensemble().metadata().keySet().stream().noneMatch(k -> k.startsWith("jar")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainWaitsUntilAnotherWorkerKeepsTheJars(boolean newLeader) {
    start(1, 3, 4);
    standby().kill();
    for (int i = 0; i < 3; i++) {
      await(submitLarge(i)::accepted);
    }
    Machine keeper = keepers().getFirst();
    if (newLeader) {
      restart(cluster.ensemble().leader(), SECOND);
      assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
      world.eventQueue().runFor(SECOND);
    }
    cluster.workers().stream()
        .filter(worker -> !worker.equals(keeper))
        .forEach(worker -> worker.disk().health().stall(5 * SECOND));

    assertThat(ask(new Request.Drain(cluster.nameOf(keeper)))).isEqualTo(new Reply.Accepted());

    assertThat(keepers()).anyMatch(other -> !other.equals(keeper) && jarsOn(other) == 2);
  }

  @Test
  void drainOfTheOnlyWorkerThatCanKeepAJarWaitsForTheController() {
    start(1, 3, 1);
    Machine absent = standby();
    absent.kill();
    for (int i = 0; i < 2; i++) {
      await(submitLarge(i)::accepted);
    }

    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.Drain(cluster.nameOf(keepers().getFirst())), replies::add);
    world.eventQueue().runFor(20 * SECOND);
    assertThat(replies).isEmpty();
    revive(absent);

    await(() -> !replies.isEmpty());
    assertThat(replies).containsExactly(new Reply.Accepted());
    assertThat(jarsOn(absent)).isEqualTo(2);
  }

  @Test
  void aJarThatHasNoThirdDiskIsRefusedAloneUntilTheThirdControllerIsBack() {
    start(1, 3, 0);
    Machine absent = standby();
    absent.kill();
    await(submitLarge(0)::accepted);
    Submission refused = submitLarge(1);
    await(() -> refused.accepted() || refused.failure().isPresent());
    assertThat(refused.failure().toString()).contains("bring the other controller back");
    cluster.addWorker();
    cluster.addWorker();
    serve(0);

    revive(absent);
    await(
        () -> cluster.ensemble().metadata().keySet().stream().noneMatch(k -> k.startsWith("jar")));
    refused.resume();
    await(refused::accepted);
  }

  @Test
  void repeatOfAnAcceptedSubmissionIsNotRefusedForItsJar() {
    start(1, 3, 0);
    List<Submission> jobs = List.of(submitLarge(0), submitLarge(1));
    await(() -> jobs.stream().allMatch(Submission::accepted));
    standby().kill();
    world.eventQueue().runFor(10 * SECOND);

    for (Submission job : jobs) {
      assertThat(ask(new Request.Submit(job.spec().withJarDigest())))
          .isEqualTo(new Reply.Accepted());
    }
  }

  /** The job waits for more workers than there are. */
  private Submission submitLarge(int number) {
    byte[] jar = new byte[(43 << 20) + number];
    Submission job =
        new Submission(
            cluster,
            new JobSpec("job" + number, 1, "counters", jar, List.of(), "/", 9, 1, "", 4, 0));
    job.submit();
    return job;
  }

  private List<Machine> keepers() {
    return cluster.workers().stream().filter(worker -> jarsOn(worker) > 0).toList();
  }

  private static long jarsOn(Machine machine) {
    return machine.disk().filesUnder(Cluster.STATE + "/jars").stream()
        .filter(file -> file.contains("-"))
        .count();
  }

  @Test
  void twoRolledBackDisksAreCaughtUpToo() {
    Machine survivor = updateWithout();

    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, false);
    cluster.machines().forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  @Test
  void noNumberOfRestartsMakesALeaderAnswerWithoutTheWitness() {
    Machine survivor = updateWithout();
    Machine witness = witness();
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, true);
    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.ListJobs(), replies::add);

    for (int start = 0; start < 3; start++) {
      cluster.controllers().forEach(Machine::kill);
      cluster.machines().stream().filter(each -> !each.equals(witness)).forEach(this::revive);
      world.eventQueue().runFor(60 * SECOND);
    }
    assertThat(replies).isEmpty();

    revive(witness);
    assertThat(read()).isEqualTo(acknowledged);
  }

  /** The leader sees what it would in {@link #aDeadWorkerDoesNotStopAClusterThatLostPower}. */
  @Test
  @Tag("known-bug")
  void twoDisksThatAreRolledBackUnnoticedWaitForTheWitness() {
    start(1, 3, 4);
    serve(0);
    Machine survivor = standby();
    survivor.kill();
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    Machine witness = witness();
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, false);
    cluster.machines().stream().filter(each -> !each.equals(witness)).forEach(this::revive);

    assertThrows(AssertionError.class, this::assertRevocationIsNotDenied);
  }

  @Test
  void newWorkersDoNotStandInForAWitnessThatTheSurvivorNeverKnew() {
    start(1, 3, 0);
    Machine survivor = standby();
    survivor.kill();
    for (int i = 0; i < 3; i++) {
      cluster.addWorker();
    }
    world.eventQueue().runFor(5 * SECOND);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, true);
    cluster.controllers().forEach(this::revive);
    cluster.addWorker();

    assertRevocationIsNotDenied();
    cluster.workers().forEach(this::revive);
    assertThat(ask(new Request.ListRevoked())).isEqualTo(new Reply.Revoked(List.of(77L)));
  }

  @Test
  void operatorCanSayThatNoWorkerHasACopy() {
    start(1, 3, 0);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    Machine survivor = standby();
    loseDisksExcept(survivor, true);
    cluster.controllers().forEach(this::revive);
    cluster.addWorker();
    assertThat(askFor(60, new Request.ListRevoked())).isEmpty();
    assertThat(client.lastProblem()).contains("--name no-copy");

    Machine worker = cluster.workers().getFirst();
    worker.kill();
    cluster.rename(worker, "no-copy");
    revive(worker);

    assertThat(ask(new Request.ListRevoked())).isEqualTo(new Reply.Revoked(List.of(77L)));
  }

  /** Those that the survivor knew are down with it, so nothing could lead it to the new worker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessThatJoinedWhileTheSurvivorWasDownIsAwaited(boolean newLeader) {
    start(1, 3, 3);
    world.eventQueue().runFor(5 * SECOND);
    List<Machine> known = List.copyOf(cluster.workers());
    Machine survivor = standby();
    survivor.kill();
    known.forEach(Machine::kill);
    cluster.addWorker();
    world.eventQueue().runFor(30 * SECOND);
    if (newLeader) {
      cluster.ensemble().depose(0);
    }
    List<Reply> replies = askFor(60, new Request.Revoke(77, false));
    assertThat(replies).isEmpty();

    // One of them is there just long enough to learn of the new worker.
    revive(known.getLast());
    await(() -> replies.contains(new Reply.Accepted()));
    known.getLast().kill();
    world.eventQueue().runFor(30 * SECOND);
    assertThat(ask(new Request.Revoke(78, false))).isEqualTo(new Reply.Accepted());
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, true);
    cluster.controllers().forEach(this::revive);
    known.forEach(this::revive);

    assertThat(askFor(60, new Request.ListRevoked())).isEmpty();
    cluster.workers().forEach(this::revive);
    assertThat(ask(new Request.ListRevoked())).isEqualTo(new Reply.Revoked(List.of(77L, 78L)));
  }

  /** Whatever the two other machines know of the new worker would be lost with their disks. */
  @ParameterizedTest
  @ValueSource(strings = {"controller", "known worker", "stop"})
  void workerThatJoinsWhileOneOfThreeMachinesIsDownIsNoThirdDisk(String remedy) {
    start(1, 3, 3);
    placeWorkersBesideControllers();
    Machine absent = standby();
    Machine itsWorker = cluster.workers().get(cluster.controllers().indexOf(absent));
    absent.kill();
    itsWorker.kill();
    assertThat(ask(new Request.Revoke(76, false))).isEqualTo(new Reply.Accepted());
    world.eventQueue().runFor(30 * SECOND);
    cluster.addWorker();
    world.eventQueue().runFor(5 * SECOND);

    List<Reply> replies = askFor(60, new Request.Revoke(77, false));
    assertThat(replies).isEmpty();
    assertThat(ask(new Request.Describe()).toString())
        .contains(
            "worker-3 cannot stand in", "bring back " + cluster.nameOf(itsWorker), "stop worker-3");

    switch (remedy) {
      case "controller" -> revive(absent);
      case "known worker" -> revive(itsWorker);
      default -> cluster.workers().getLast().kill();
    }
    await(() -> replies.contains(new Reply.Accepted()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyWorkerCanBeReplacedWhileAControllerIsDown(boolean drainedAtOnce) {
    start(1, 3, 7);
    List<Machine> old = List.copyOf(cluster.workers());
    standby().kill();
    old.forEach(_ -> cluster.addWorker());
    world.eventQueue().runFor(5 * SECOND);

    if (drainedAtOnce) {
      List<Reply> replies = new ArrayList<>();
      old.forEach(worker -> client.ask(new Request.Drain(cluster.nameOf(worker)), replies::add));
      // The last one's disk is how the absent controller would find the new workers.
      await(() -> replies.size() == old.size() - 1);
      world.eventQueue().runFor(30 * SECOND);
      assertThat(replies).hasSize(old.size() - 1);
      old.forEach(Machine::kill);
    } else {
      for (Machine worker : old) {
        worker.kill();
        world.eventQueue().runFor(5 * SECOND);
      }
    }

    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerThatReturnsWhileAControllerIsDownIsStillKnown(boolean besideIt) {
    assertThat(revokeAfterAReturn(besideIt, 60)).contains(new Reply.Accepted());
  }

  /** If it stayed on the roster, a leader would wait for it after two lost disks. */
  @Test
  @Tag("known-bug")
  void workerThatReturnsAfterAnHourWhileAControllerIsDownDoesNotStopSaving() {
    assertThat(revokeAfterAReturn(false, 3700)).isEmpty();
  }

  private List<Reply> revokeAfterAReturn(boolean besideIt, int secondsAway) {
    start(1, 3, 4);
    placeWorkersBesideControllers();
    world.eventQueue().runFor(SECOND);
    Machine absent = standby();
    Machine itsWorker = cluster.workers().get(cluster.controllers().indexOf(absent));
    Machine returning = besideIt ? itsWorker : cluster.workers().getLast();
    cluster.workers().getLast().kill();
    returning.kill();
    world.eventQueue().runFor(secondsAway * SECOND);
    absent.kill();
    itsWorker.kill();
    assertThat(ask(new Request.Revoke(76, false))).isEqualTo(new Reply.Accepted());
    revive(returning);
    world.eventQueue().runFor(5 * SECOND);
    return askFor(60, new Request.Revoke(77, false));
  }

  @Test
  void drainedWorkerThatStillRunsDoesNotHoldUpAFailover() {
    start(1, 3, 3);
    placeWorkersBesideControllers();
    Machine leader = Objects.requireNonNull(cluster.ensemble().leader());
    Machine itsWorker = cluster.workers().get(cluster.controllers().indexOf(leader));
    assertThat(ask(new Request.Drain(cluster.nameOf(itsWorker)))).isEqualTo(new Reply.Accepted());
    world.eventQueue().runFor(15 * SECOND);

    leader.kill();

    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
  }

  @Test
  void workerThatTakesTheNameOfTheAbsentControllersWorkerIsANewcomer() {
    start(1, 3, 3);
    placeWorkersBesideControllers();
    world.eventQueue().runFor(SECOND);
    Machine absent = standby();
    absent.kill();
    replaceUnderItsName(cluster.workers().get(cluster.controllers().indexOf(absent)));

    List<Reply> replies = askFor(60, new Request.Revoke(77, false));
    assertThat(replies).isEmpty();
    revive(absent);
    await(() -> replies.contains(new Reply.Accepted()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedWorkerThatReturnsDoesNotAnswerForItsNamesake(boolean vouchedFor) {
    start(1, 3, 3);
    List<Machine> first = List.copyOf(cluster.workers());
    Machine survivor = standby();
    survivor.kill();
    first.forEach(Machine::kill);
    replaceUnderItsName(first.getFirst());
    List<Reply> replies = askFor(60, new Request.Revoke(77, false));
    assertThat(replies).isEmpty();
    if (!vouchedFor) {
      revive(survivor);
      await(() -> replies.contains(new Reply.Accepted()));
      world.eventQueue().runFor(5 * SECOND);
      survivor.kill();
    } else {
      revive(first.getLast());
      await(() -> replies.contains(new Reply.Accepted()));
      first.getLast().kill();
    }
    assertThat(ask(new Request.Revoke(78, false))).isEqualTo(new Reply.Accepted());
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, true);
    cluster.controllers().forEach(this::revive);
    first.forEach(this::revive);

    assertThat(askFor(60, new Request.ListRevoked())).isEmpty();
    assertThat(client.lastProblem()).contains("worker-0 (not the one that runs now");
    first.getFirst().kill();
    revive(cluster.workers().getLast());
    assertThat(ask(new Request.ListRevoked())).isEqualTo(new Reply.Revoked(List.of(77L, 78L)));
  }

  @Test
  void workerThatOnlyChangesItsAddressStaysKnown() {
    start(1, 3, 3);
    standby().kill();
    cluster.workers().forEach(Machine::kill);
    Machine old = cluster.workers().getFirst();
    world.eventQueue().runFor(5 * SECOND);
    cluster.addWorker();
    Machine moved = cluster.workers().getLast();
    moved.kill();
    moved.disk().erase();
    moved.disk().makeDirectory(Cluster.STATE);
    for (String file : old.disk().filesUnder(Cluster.STATE)) {
      if (file.contains("/disk=")) {
        moved.disk().put(file, new byte[0]);
      }
    }
    cluster.rename(moved, cluster.nameOf(old));
    revive(moved);

    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
  }

  @Test
  void rosterOfAnEarlierBuildTakesItsWorkersDisksAsTheyAre() {
    start(1, 3, 3);
    serve(0);
    Machine absent = standby();
    absent.kill();
    update();
    Map<String, byte[]> earlier = new HashMap<>(cluster.ensemble().metadata());
    assertThat(earlier.remove("witness-disks")).isNotNull();
    cluster.ensemble().restore(earlier);
    cluster.ensemble().depose(0);

    update();
    assertThat(read()).isEqualTo(acknowledged);
  }

  /** The other two machines are lost whole, so only this worker's copy leads to the added one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainOfTheOnlyLinkToTheWitnessWaitsForTheController(boolean newLeader) {
    start(1, 3, 3);
    placeWorkersBesideControllers();
    world.eventQueue().runFor(SECOND);
    Machine absent = standby();
    Machine link = cluster.workers().get(cluster.controllers().indexOf(absent));
    absent.kill();
    cluster.addWorker();
    world.eventQueue().runFor(5 * SECOND);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());

    List<Reply> replies = askFor(30, new Request.Drain(cluster.nameOf(link)));
    if (newLeader) {
      cluster.ensemble().depose(0);
    }
    assertThat(ask(new Request.Revoke(78, false))).isEqualTo(new Reply.Accepted());
    world.eventQueue().runFor(30 * SECOND);
    assertThat(replies).isEmpty();
    assertThat(ask(new Request.Describe()).toString()).contains("a record that a controller lacks");

    revive(absent);
    await(() -> replies.contains(new Reply.Accepted()));
  }

  @Test
  void drainOfALinkEndsOnceAWorkerThatEveryControllerListsHasTakenItsPlace() {
    start(1, 3, 3);
    standby().kill();
    cluster.addWorker();
    world.eventQueue().runFor(5 * SECOND);

    for (int i = 0; i < 2; i++) {
      Machine link = witness();
      assertThat(ask(new Request.Drain(cluster.nameOf(link)))).isEqualTo(new Reply.Accepted());
      link.kill();
      link.disk().erase();
    }
  }

  @Test
  void workerWhoseDrainHasEndedDoesNotBecomeALink() {
    start(1, 3, 3);
    placeWorkersBesideControllers();
    world.eventQueue().runFor(SECOND);
    Machine absent = standby();
    Machine drained = cluster.workers().get(cluster.controllers().indexOf(absent));
    absent.kill();
    assertThat(ask(new Request.Drain(cluster.nameOf(drained)))).isEqualTo(new Reply.Accepted());
    cluster.addWorker();
    world.eventQueue().runFor(5 * SECOND);

    List<Reply> replies = askFor(60, new Request.Revoke(77, false));
    assertThat(replies).isEmpty();
    drained.kill();
    revive(drained);
    await(() -> replies.contains(new Reply.Accepted()));
  }

  @Test
  void workerThatWasDrainedForItsFullDiskDoesNotBecomeALink() {
    start(1, 3, 3);
    placeWorkersBesideControllers();
    world.eventQueue().runFor(SECOND);
    Machine absent = standby();
    Machine drained = cluster.workers().get(cluster.controllers().indexOf(absent));
    Runnable freeSpace = drained.disk().health().fill();
    absent.kill();
    assertThat(askFor(30, new Request.Revoke(76, false))).contains(new Reply.Accepted());
    assertThat(ask(new Request.Drain(cluster.nameOf(drained)))).isEqualTo(new Reply.Accepted());
    cluster.addWorker();
    world.eventQueue().runFor(5 * SECOND);
    freeSpace.run();
    world.eventQueue().runFor(60 * SECOND);

    assertThat(askFor(60, new Request.Revoke(77, false))).isEmpty();
  }

  @Test
  void workerThatWasDrainedForItsFullDiskIsNotAwaited() {
    start(1, 3, 4);
    placeWorkersBesideControllers();
    serve(0);
    Machine full = cluster.workers().getLast();
    var _ = full.disk().health().fill();
    update();
    world.eventQueue().runFor(30 * SECOND);
    assertThat(ask(new Request.Drain(cluster.nameOf(full)))).isEqualTo(new Reply.Accepted());
    full.kill();
    world.eventQueue().runFor(20 * SECOND);

    loseDisksExcept(standby(), true);
    cluster.controllers().forEach(this::revive);

    assertThat(askFor(60, new Request.Revoke(77, false))).contains(new Reply.Accepted());
  }

  @Test
  void workerWhoseDrainWaitsVouchesForTheOneThatIsAddedToEndIt() {
    start(1, 3, 3);
    placeWorkersBesideControllers();
    serve(0);
    Machine absent = standby();
    Machine itsWorker = cluster.workers().get(cluster.controllers().indexOf(absent));
    Machine other = cluster.workers().stream().filter(not(itsWorker::equals)).findFirst().get();
    absent.kill();
    assertThat(ask(new Request.Drain(cluster.nameOf(other)))).isEqualTo(new Reply.Accepted());
    assertThat(askFor(30, new Request.Drain(cluster.nameOf(itsWorker)))).isEmpty();

    cluster.addWorker();
    world.eventQueue().runFor(10 * SECOND);

    assertThat(askFor(60, new Request.Revoke(77, false))).contains(new Reply.Accepted());
  }

  /** Each name's first disk comes back at once if it is left, and otherwise an empty one does. */
  @ParameterizedTest
  @MethodSource("seeds")
  void acknowledgedRecordsSurviveThoughWorkersWereDrainedAndReplaced(long seed) {
    start(seed, 3, 3);
    assertThat(ask(new Request.Revoke(100, false))).isEqualTo(new Reply.Accepted());
    world.eventQueue().runFor(5 * SECOND);
    List<Long> revoked = new ArrayList<>(List.of(100L));
    List<Machine> erased = new ArrayList<>();
    Machine survivor = standby();
    survivor.kill();
    for (long step = random.between(3, 25); step > 0; step--) {
      Machine worker = random.among(cluster.workers());
      switch (random.below(8)) {
        case 0 -> cluster.addWorker();
        case 1 -> worker.cutPower();
        case 2 -> cluster.ensemble().depose(0);
        case 3 -> {
          namesakesOf(worker).forEach(Machine::kill);
          replaceUnderItsName(worker);
        }
        case 4 -> {
          if (!erased.contains(worker)) {
            namesakesOf(worker).forEach(Machine::kill);
            revive(worker);
          }
        }
        default -> {
          if (worker.process().isPresent()
              && askFor(10, new Request.Drain(cluster.nameOf(worker)))
                  .contains(new Reply.Accepted())) {
            worker.kill();
            worker.disk().erase();
            erased.add(worker);
          }
        }
      }
      long serial = step;
      client.ask(
          new Request.Revoke(serial, false),
          reply -> {
            if (reply instanceof Reply.Accepted) {
              revoked.add(serial);
            }
          });
      world.eventQueue().runFor(random.span(10 * MILLISECOND, 20 * SECOND));
    }
    cluster.machines().forEach(Machine::cutPower);
    List<Long> before = List.copyOf(revoked);
    loseDisksExcept(survivor, true);
    cluster.controllers().forEach(this::revive);
    for (Machine worker : cluster.workers().subList(0, 3)) {
      revive(
          namesakesOf(worker).stream()
              .filter(each -> !erased.contains(each))
              .findFirst()
              .orElse(worker));
    }

    for (Reply reply : askFor(60, new Request.ListRevoked())) {
      if (reply instanceof Reply.Revoked(List<Long> serials)) {
        assertThat(serials).containsAll(before);
      }
    }
  }

  private List<Machine> namesakesOf(Machine worker) {
    return cluster.workers().stream()
        .filter(each -> cluster.nameOf(each).equals(cluster.nameOf(worker)))
        .toList();
  }

  private void replaceUnderItsName(Machine old) {
    old.kill();
    world.eventQueue().runFor(5 * SECOND);
    cluster.addWorker();
    Machine replacement = cluster.workers().getLast();
    replacement.kill();
    cluster.rename(replacement, cluster.nameOf(old));
    revive(replacement);
    world.eventQueue().runFor(5 * SECOND);
  }

  private void placeWorkersBesideControllers() {
    for (int i = 0; i < 3; i++) {
      cluster.ensemble().placeBeside(cluster.controllers().get(i), cluster.workers().get(i));
    }
  }

  /** The replies that come in so many seconds, and later. */
  private List<Reply> askFor(int seconds, Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    world.eventQueue().runFor(seconds * SECOND);
    return replies;
  }

  /**
   * It is not on a controller's machine, so the leader cannot tell it from a worker that was given
   * the address of a late witness. Once it can, the cluster must answer without the old names.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @Tag("known-bug")
  void unnamedWitnessThatComesBackEmptyNeedsNoOperator(int emptied) {
    startWithMadeUpNames(3);
    serve(0);
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(cluster.controllers().getFirst(), true);
    List<Machine> lost = cluster.workers().subList(1, 1 + emptied);
    List<String> names = lost.stream().map(cluster::nameOf).toList();
    for (Machine worker : lost) {
      worker.disk().erase();
      cluster.rename(worker);
    }
    cluster.machines().forEach(this::revive);

    assertThat(askFor(60, new Request.ListJobs())).isEmpty();
    assertThat(client.lastProblem())
        .contains("waits for " + String.join(", ", names) + ", which may hold records");

    for (int i = 0; i < emptied; i++) {
      lost.get(i).kill();
      cluster.rename(lost.get(i), names.get(i));
      revive(lost.get(i));
    }
    assertThat(read()).isEqualTo(acknowledged);
  }

  private void assertRevocationIsNotDenied() {
    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.ListRevoked(), replies::add);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(replies).doesNotContain(new Reply.Revoked(List.of()));
  }

  @Test
  void aWitnessThatTheSurvivorNeverKnewIsFoundHoweverLateItReturns() {
    start(1, 3, 0);
    Machine survivor = standby();
    survivor.kill();
    for (int i = 0; i < 3; i++) {
      cluster.addWorker();
    }
    serve(0);
    world.eventQueue().runFor(3 * SECOND);
    Machine witness = witness();
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, true);

    cluster.controllers().forEach(this::revive);
    world.eventQueue().runFor(60 * SECOND);
    cluster.workers().stream().filter(each -> !each.equals(witness)).forEach(this::revive);
    assertThat(ask(new Request.ListJobs()).toString()).contains("has seen a later record");
    revive(witness);
    world.eventQueue().runFor(20 * SECOND);

    assertThat(read()).isEqualTo(acknowledged);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aWorkerThatFollowedABlankStoreDoesNotStopTheTrueOne(int controllers) {
    start(1, controllers, 3);
    serve(0);
    cluster.machines().forEach(Machine::kill);
    Map<String, byte[]> state = new HashMap<>(cluster.ensemble().metadata());
    cluster.ensemble().erase();
    cluster.controllers().forEach(this::revive);
    cluster.addWorker();
    world.eventQueue().runFor(10 * SECOND);

    cluster.controllers().forEach(Machine::kill);
    cluster.ensemble().restore(state);
    cluster.machines().forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
    assertThat(ask(new Request.Describe()).toString()).doesNotContain("later record");
  }

  @Test
  void anotherWorkerAtTheWitnessesAddressDoesNotAnswerForIt() {
    start(1, 3, 4);
    Machine survivor = standby();
    survivor.kill();
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    Machine witness = witness();
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, true);

    // The witness's own disk is elsewhere, and may yet come back.
    witness.disk().erase();
    cluster.rename(witness);
    cluster.machines().forEach(this::revive);

    assertRevocationIsNotDenied();
  }

  @Test
  void aWorkerWithAnEmptyDiskAnswersForTheOneThatWasInItsPlace() {
    startWithMadeUpNames(3);
    placeWorkersBesideControllers();
    serve(0);
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(cluster.controllers().getFirst(), true);
    for (Machine worker : cluster.workers().subList(1, 3)) {
      worker.disk().erase();
      cluster.rename(worker);
    }
    cluster.machines().forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  /** The survivor leads for a moment more, though none of its writes can be done. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newWorkerThatHeardTheOldLeaderStillAnswersForTheOneInItsPlace(boolean listed) {
    startWithMadeUpNames(3);
    placeWorkersBesideControllers();
    serve(0);
    world.eventQueue().runFor(5 * SECOND);
    Machine survivor = Objects.requireNonNull(cluster.ensemble().leader());
    Machine itsWorker = cluster.workers().get(cluster.controllers().indexOf(survivor));
    Machine ensemble = cluster.ensemble().machine();
    itsWorker.disk().health().stall(5 * SECOND);
    Runnable mend = world.cut((_, to) -> !listed && to.equals(ensemble));
    allBut(survivor).forEach(Machine::cutPower);
    for (Machine worker : cluster.workers()) {
      if (!worker.equals(itsWorker)) {
        worker.cutPower();
        worker.disk().erase();
        cluster.rename(worker);
        revive(worker);
      }
    }
    world.eventQueue().runFor(2 * SECOND);
    loseDisksExcept(survivor, true);
    mend.run();
    cluster.machines().forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  /** One thing that the tests above rely on is missing, so the witness may yet come back. */
  @ParameterizedTest
  @ValueSource(strings = {"no controller", "reused address", "whole disk", "old worker", "named"})
  void workerInTheWitnessesPlaceDoesNotAnswerForItInDoubt(String doubt) {
    if (doubt.equals("named")) {
      start(1, 3, 4);
    } else {
      startWithMadeUpNames(4);
    }
    Machine survivor = standby();
    Machine witness = cluster.workers().getFirst();
    Machine beside = doubt.equals("whole disk") ? survivor : allBut(survivor).getFirst();
    if (!doubt.equals("no controller") && !doubt.equals("reused address")) {
      cluster.ensemble().placeBeside(beside, witness);
    }
    serve(0);
    world.eventQueue().runFor(3 * SECOND);
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(survivor, true);
    if (doubt.equals("reused address")) {
      cluster.ensemble().placeBeside(beside, witness);
    }
    if (!doubt.equals("old worker")) {
      witness.disk().erase();
    }
    cluster.rename(witness);
    cluster.machines().forEach(this::revive);

    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.ListJobs(), replies::add);
    world.eventQueue().runFor(60 * SECOND);
    assertThat(replies).isEmpty();
  }

  private void startWithMadeUpNames(int workers) {
    start(1, 3, 0);
    for (int i = 0; i < workers; i++) {
      cluster.addWorker();
      Machine worker = cluster.workers().getLast();
      worker.kill();
      cluster.rename(worker, "worker-%012x".formatted(i));
      revive(worker);
    }
    world.eventQueue().runFor(5 * SECOND);
  }

  @Test
  void aWorkerWithAnEmptyDiskAnswersForTheOneWhoseNameItIsGiven() {
    start(1, 3, 3);
    serve(0);
    cluster.machines().forEach(Machine::cutPower);
    loseDisksExcept(cluster.controllers().getFirst(), true);
    cluster.workers().subList(1, 3).forEach(worker -> worker.disk().erase());
    cluster.rename(cluster.workers().get(1), "worker-2");
    cluster.rename(cluster.workers().get(2), "worker-1");
    cluster.machines().forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  @Test
  void aDeadWorkerDoesNotStopAClusterThatLostPower() {
    start(1, 3, 4);
    serve(0);
    cluster.machines().forEach(Machine::cutPower);
    Machine dead = cluster.workers().getFirst();
    cluster.machines().stream().filter(each -> !each.equals(dead)).forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  @Test
  void nothingIsAcknowledgedWhileNoThirdDiskIsThere() {
    start(1, 3, 3);
    Machine absent = standby();
    absent.kill();
    cluster.workers().forEach(Machine::kill);
    List<Reply> replies = new ArrayList<>();
    client.ask(new Request.Revoke(77, false), replies::add);
    world.eventQueue().runFor(30 * SECOND);
    assertThat(replies).isEmpty();
    assertThat(ask(new Request.Specify(""))).isInstanceOf(Reply.Refused.class);
    assertThat(ask(new Request.Describe()).toString()).contains("waits for a third disk");

    revive(absent);
    await(() -> replies.contains(new Reply.Accepted()));
  }

  @Test
  void drainOfTheWitnessWaitsUntilAnotherHasTheRecords() {
    start(1, 3, 4);
    Machine survivor = standby();
    survivor.kill();
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    Machine witness = witness();
    cluster.workers().stream()
        .filter(each -> !each.equals(witness))
        .forEach(each -> each.disk().health().setSlowness(2000));

    assertThat(ask(new Request.Drain(cluster.nameOf(witness)))).isEqualTo(new Reply.Accepted());
    cluster.machines().forEach(Machine::cutPower);
    cluster.workers().forEach(each -> each.disk().health().setSlowness(1));
    witness.disk().erase();
    loseDisksExcept(survivor, true);
    cluster.machines().forEach(this::revive);

    assertThat(ask(new Request.ListRevoked())).isEqualTo(new Reply.Revoked(List.of(77L)));
  }

  @Test
  void drainOfTheLastWorkerDoesNotWaitForAnotherWitness() {
    start(1, 3, 1);
    standby().kill();
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());

    assertThat(ask(new Request.Drain("worker-0"))).isEqualTo(new Reply.Accepted());
  }

  @Test
  void drainOfTheLastOfThreeWorkersWaitsForTheController() {
    start(1, 3, 3);
    Machine absent = standby();
    absent.kill();
    cluster.workers().subList(1, 3).forEach(Machine::kill);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());

    List<Reply> replies = askFor(60, new Request.Drain("worker-0"));
    assertThat(replies).isEmpty();
    revive(absent);
    await(() -> replies.contains(new Reply.Accepted()));
  }

  @Test
  void noWorkerIsAWitnessWhileTheControllersKeepUp() {
    start(1, 3, 3);
    serve(0);

    assertThat(cluster.workers()).allMatch(worker -> worker.disk().filesUnder(COPIES).isEmpty());
  }

  @Test
  void aWitnessDeletesCopiesThatLaterOnesReplace() {
    Machine survivor = updateWithout();
    for (int i = 0; i < 2_500; i++) {
      update();
    }
    assertThat(witness().disk().filesUnder(COPIES)).hasSizeLessThan(2_100);

    loseDisksExcept(survivor, true);
    cluster.controllers().forEach(this::revive);
    assertThat(read()).isEqualTo(acknowledged);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restartsWithoutWorkersDoNotHideAnOldStore(int controllers) {
    start(1, controllers, 3);
    serve(0);
    Map<String, byte[]> backup = new HashMap<>(cluster.ensemble().metadata());
    update();
    world.eventQueue().runFor(3 * SECOND);
    cluster.machines().forEach(Machine::kill);
    List<String> files = cluster.workers().getFirst().disk().filesUnder(Cluster.STATE);
    cluster.ensemble().restore(backup);

    for (int start = 0; start < 20; start++) {
      cluster.controllers().forEach(Machine::kill);
      cluster.controllers().forEach(this::revive);
      world.eventQueue().runFor(20 * SECOND);
    }
    cluster.workers().forEach(this::revive);
    world.eventQueue().runFor(20 * SECOND);

    assertThat(ask(new Request.ListJobs()).toString()).contains("has seen a later record");
    assertThat(cluster.workers().getFirst().disk().filesUnder(Cluster.STATE)).containsAll(files);
  }

  @Test
  void termThatRecordedNothingMakesNoRestartWaitForADeadWorker() {
    start(1, 3, 4);
    serve(0);
    Runnable release = cluster.ensemble().holdBack(standby());
    update();
    cluster.workers().get(witness().equals(cluster.workers().get(0)) ? 1 : 0).kill();
    cluster.ensemble().depose(0);
    await(() -> cluster.ensemble().leader() != null);
    Machine ensemble = cluster.ensemble().machine();
    world.sever(Objects.requireNonNull(cluster.ensemble().leader()), List.of(ensemble));
    Runnable mend = world.cut((_, to) -> to.equals(ensemble));
    world.eventQueue().runFor(5 * SECOND);

    cluster.controllers().forEach(Machine::cutPower);
    mend.run();
    release.run();
    cluster.controllers().forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  @Test
  void threeErasedControllersSayWhyTheyStop() {
    start(1, 3, 2);
    cluster.ensemble().depose(0);
    serve(0);
    world.eventQueue().runFor(3 * SECOND);
    cluster.machines().forEach(Machine::kill);
    cluster.ensemble().erase();
    cluster.controllers().forEach(this::revive);
    world.eventQueue().runFor(5 * SECOND);
    cluster.workers().forEach(this::revive);
    world.eventQueue().runFor(5 * SECOND);

    assertThat(ask(new Request.Describe()).toString()).contains("has seen a later record");
  }

  private void start(long seed, int controllers, int workers) {
    random = new SeededRandom(seed);
    world = new World(random, seed == 1 ? Latencies.USUAL : Latencies.random(random));
    ShuffleSettings settings =
        seed == 1 ? ShuffleSettings.DEFAULT : ClusterShape.random(random).shuffleSettings();
    cluster = new Cluster(world, new ClusterShape(controllers, workers, 1, 0, SECOND, settings));
    cluster.offer("counters", Counters::new);
    client = new SimulatedClient(cluster, "client", 2 * SECOND);
    world.eventQueue().runFor(5 * SECOND);
  }

  private void serve(int jarBytes) {
    byte[] jar = new byte[jarBytes];
    new Random(1).nextBytes(jar);
    Submission job =
        new Submission(
            cluster, new JobSpec("counters", 1, "counters", jar, List.of(), "/", 2, 1, "", 4, 0));
    job.submit();
    await(job::accepted);
    update();
  }

  /** Returns the controller that was dead during the last update. */
  private Machine updateWithout() {
    start(1, 3, 4);
    serve(0);
    Machine absent = standby();
    absent.kill();
    update();
    return absent;
  }

  private void loseDisksExcept(Machine survivor, boolean emptied) {
    for (Machine lost : allBut(survivor)) {
      lost.cutPower();
      lost.disk().erase();
    }
    cluster.ensemble().loseDisksExcept(survivor, emptied);
  }

  private List<Machine> allBut(Machine controller) {
    return cluster.controllers().stream().filter(each -> !each.equals(controller)).toList();
  }

  private Machine standby() {
    return allBut(Objects.requireNonNull(cluster.ensemble().leader())).getFirst();
  }

  /** The worker with the latest copy, or any if there is none. */
  private Machine witness() {
    Machine latest = cluster.workers().getFirst();
    long latestRevision = 0;
    for (Machine worker : cluster.workers()) {
      for (String file : worker.disk().filesUnder(COPIES)) {
        long revision = Long.parseLong(file.substring(file.lastIndexOf('-') + 1));
        if (revision > latestRevision) {
          latest = worker;
          latestRevision = revision;
        }
      }
    }
    return latest;
  }

  private void restart(Machine machine, long nanos) {
    machine.cutPower();
    world.eventQueue().after(nanos, () -> revive(machine));
  }

  private void revive(Machine machine) {
    if (machine.process().isEmpty()) {
      cluster.start(machine);
    }
  }

  private void update() {
    TableRequest.Id id = new TableRequest.NamedId("update-" + acknowledged);
    assertThat(call(new TableRequest.Update(7, 1, id))).isEqualTo(new TableReply.Saved());
    acknowledged++;
  }

  private long read() {
    return call(new TableRequest.Get(7)) instanceof TableReply.Value(long value) ? value : 0;
  }

  private TableReply call(TableRequest request) {
    List<byte[]> requests = List.of(TableRequest.CODEC.encode(request));
    Reply reply = ask(new Request.Call("counters", ServedTable.serviceName("counts"), requests));
    assertThat(reply).isInstanceOf(Reply.Served.class);
    return TableReply.CODEC.decode(((Reply.Served) reply).replies().getFirst());
  }

  private Reply ask(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    await(() -> !replies.isEmpty());
    return replies.getFirst();
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.eventQueue().runUntil(condition, 300 * SECOND)).isTrue();
  }
}
