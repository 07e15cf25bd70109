package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.ServedTable;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.core.metadata.KnownDisks;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.counters.Counters;
import tessera.protocol.JobSpec;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.protocol.encoding.Bytes;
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
  private static final String JARS = Cluster.STATE + "/jars";
  private static final String HALTED = "has seen a later record";

  @AutoClose private World world;
  private SeededRandom random;
  private Cluster cluster;
  private SimulatedClient client;
  private long acknowledged;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 100));
  }

  /** Two of the three disks that have an update and its job's jar go as it is acknowledged. */
  @ParameterizedTest
  @MethodSource("seeds")
  void fiveControllersSurviveAnyTwoDisks(long seed) {
    start(seed, 5, new SeededRandom(seed).between(3, 9));
    for (int losses = random.between(1, 2); losses > 0; losses--) {
      List<Machine> holders = new ArrayList<>(cluster.controllers());
      List<Runnable> releases = new ArrayList<>();
      while (holders.size() > 3) {
        Machine behind = holders.remove(random.below(holders.size()));
        releases.add(cluster.ensemble().holdBack(behind));
        if (random.oneIn(2)) {
          behind.kill();
        }
      }
      if (acknowledged == 0) {
        serve(random.oneIn(3) ? 0 : 700_000);
      }
      updateUnderFaults(holders);
      if (random.oneIn(2)) {
        cluster.machines().forEach(Machine::cutPower);
      }
      holders.remove(random.below(3));
      loseDisks(holders);
      releases.forEach(Runnable::run);
      reviveAllAtRandom();

      assertThat(read()).isEqualTo(acknowledged);
      world.eventQueue().runFor(45 * SECOND);
      update();
      assertThat(read()).isEqualTo(acknowledged);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void threeControllersThatAreAllUpSurviveAnyTwoDisks(long seed) {
    start(seed, 3, new SeededRandom(seed).between(3, 9));
    Submission job = serve(random.oneIn(3) ? 0 : 700_000);
    updateUnderFaults(List.of());
    assertThat(job.accepted()).isTrue();
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(allBut(random.among(cluster.controllers())));
    reviveAllAtRandom();

    acceptRecords();
    assertThat(read()).isEqualTo(acknowledged);
  }

  /**
   * Workers come and go while the third controller is away or not, and the other two lose their
   * disks. Whoever is then started or restarted, no answer lacks an acknowledged write.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void withoutAnOperatorNoAnswerLacksAWrite(long seed) {
    start(seed, 3, 3);
    Machine survivor = random.among(cluster.controllers());
    List<Long> revoked = new ArrayList<>();
    List<Runnable> releases = new ArrayList<>();
    for (long step = random.between(2, 8); step > 0; step--) {
      switch (random.below(6)) {
        case 0 -> cluster.addWorker();
        case 1 -> cluster.workers().forEach(Machine::kill);
        case 2 -> revive(random.among(cluster.workers()));
        case 3 -> survivor.kill();
        case 4 -> releases.add(cluster.ensemble().holdBack(survivor));
        default -> revive(survivor);
      }
      world.eventQueue().runFor(random.span(10 * MILLISECOND, 5 * SECOND));
      assertThat(ask(new Request.Revoke(step, false))).isEqualTo(new Reply.Accepted());
      revoked.add(step);
    }
    cluster.workers().forEach(Machine::cutPower);
    loseDisks(allBut(survivor));
    releases.forEach(Runnable::run);

    List<Reply> replies = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      cluster.controllers().forEach(this::revive);
      cluster.workers().stream().filter(_ -> random.oneIn(2)).forEach(this::revive);
      client.ask(new Request.ListRevoked(), replies::add);
      world.eventQueue().runFor(15 * SECOND);
      if (random.oneIn(2)) {
        loseDisks(List.of(random.among(allBut(survivor))));
      } else {
        random.among(cluster.controllers()).kill();
      }
    }

    for (Reply reply : replies) {
      if (reply instanceof Reply.Revoked(List<Long> serials)) {
        assertThat(serials).containsExactlyInAnyOrderElementsOf(revoked);
      } else {
        assertThat(reply.toString()).contains(HALTED);
      }
    }
  }

  /** Everything stops at the acknowledgement, before any worker has had another directive. */
  @ParameterizedTest
  @MethodSource("seeds")
  void threeControllersStopIfTheOnlyTwoDisksOfAnUpdateAreLost(long seed) {
    start(seed, 3, new SeededRandom(seed).between(3, 9));
    serve(0);
    world.eventQueue().runFor(3 * SECOND);
    if (random.oneIn(2)) {
      // Another was behind first, so that the workers already have a mark for that.
      Runnable release = cluster.ensemble().holdBack(random.among(cluster.controllers()));
      update();
      release.run();
    }
    Machine survivor = random.among(cluster.controllers());
    Runnable release = cluster.ensemble().holdBack(survivor);
    if (random.oneIn(2)) {
      survivor.kill();
    }
    update();
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(allBut(survivor));
    release.run();
    cluster.machines().forEach(this::revive);

    assertThat(ask(get()).toString()).contains(HALTED);
  }

  @Test
  void operatorCanAcceptThatLossByDeletingTheWorkersMarks() {
    start(1, 3, 3);
    assertThat(ask(new Request.Revoke(76, false))).isEqualTo(new Reply.Accepted());
    Machine survivor = standby();
    survivor.kill();
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(allBut(survivor));
    cluster.machines().forEach(this::revive);
    assertThat(ask(new Request.ListRevoked()).toString()).contains(HALTED);
    assertThat(ask(new Request.AcceptRecords()).toString()).contains(HALTED);

    cluster.machines().forEach(Machine::kill);
    cluster.workers().forEach(worker -> worker.disk().lose(Cluster.STATE + "/mark"));
    cluster.machines().forEach(this::revive);
    acceptRecords();

    assertThat(ask(new Request.ListRevoked())).isEqualTo(new Reply.Revoked(List.of(76L)));
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "3, 0, 2", "3, 1, 1", "5, 0, 2", "5, 2, 2"})
  void statusSaysHowManyLostDisksTheRecordsSurvive(int controllers, int down, int survived) {
    start(1, controllers, 3);
    serve(700_000);
    allBut(leader()).subList(0, down).forEach(Machine::kill);
    update();

    assertThat(survivesLostDisks()).isEqualTo(survived);
  }

  @Test
  void checkpointSurvivesOneDiskOnlyWhileOneOfThreeControllersIsDown() {
    start(1, 3, 3);
    Submission job = serve(0);
    Machine absent = standby();
    absent.kill();
    updateForAWhile();
    assertThat(job.events().getLast().get("survives_lost_disks")).contains("1");

    revive(absent);
    updateForAWhile();
    assertThat(job.events().getLast().get("survives_lost_disks")).contains("2");
  }

  @Test
  void statusCountsAJarThatAControllerCannotStore() {
    start(1, 3, 3);
    Machine full = standby();
    Runnable freeSpace = full.disk().health().fill();
    serve(700_000);
    assertThat(survivesLostDisks()).isEqualTo(1);

    freeSpace.run();
    await(() -> jarsOn(full) == 1);
    world.eventQueue().runFor(SECOND);
    assertThat(survivesLostDisks()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void jobIsAcceptedOnlyOnceThreeControllersHaveItsJar(int controllers) {
    start(1, controllers, 3);
    allBut(leader()).stream().skip(1).forEach(each -> each.disk().health().stall(8 * SECOND));

    await(submit("job", new byte[700_000], 9)::accepted);

    assertThat(cluster.controllers()).filteredOn(each -> jarsOn(each) == 1).hasSizeGreaterThan(2);
  }

  @Test
  void largeJarsAndARevocationSurviveTwoOfTheThreeControllersThatHaveThem() {
    start(1, 5, 3);
    List<Machine> others = allBut(leader());
    others.subList(0, 2).forEach(Machine::kill);
    for (int i = 0; i < 3; i++) {
      await(submit("job" + i, new byte[(43 << 20) + i], 9)::accepted);
    }
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());

    loseDisks(List.of(leader(), others.getLast()));
    cluster.controllers().forEach(this::revive);

    assertThat(ask(new Request.ListRevoked())).isEqualTo(new Reply.Revoked(List.of(77L)));
    await(() -> cluster.controllers().stream().allMatch(each -> jarsOn(each) == 3));
  }

  @Test
  void repeatOfAnAcceptedSubmissionIsNotRefusedForItsJar() {
    start(1, 3, 0);
    Submission job = submit("job", new byte[43 << 20], 9);
    await(job::accepted);
    standby().kill();
    world.eventQueue().runFor(10 * SECOND);

    assertThat(ask(new Request.Submit(job.spec().withJarDigest()))).isEqualTo(new Reply.Accepted());
  }

  /** Workers are drained, replaced, filled and lost, and leaders change. */
  @ParameterizedTest
  @MethodSource("seeds")
  void savingGoesOnWhateverHappensToWorkersWhileAMinorityOfControllersIsDown(long seed) {
    int controllers = seed % 2 == 0 ? 3 : 5;
    start(seed, controllers, 3);
    cluster.controllers().subList(0, controllers / 2).forEach(Machine::kill);
    List<Long> revoked = new ArrayList<>();
    for (long step = random.between(3, 25); step > 0; step--) {
      Machine worker = random.among(cluster.workers());
      switch (random.below(7)) {
        case 0 -> cluster.addWorker();
        case 1 -> cluster.workers().forEach(Machine::cutPower);
        case 2 -> cluster.ensemble().depose(0);
        case 3 -> revive(worker);
        case 4 -> world.eventQueue().after(60 * SECOND, worker.disk().health().fill());
        case 5 -> worker.disk().health().stall(60 * SECOND);
        default -> client.ask(new Request.Drain(cluster.nameOf(worker)), _ -> {});
      }
      assertThat(ask(new Request.Revoke(step, false))).isEqualTo(new Reply.Accepted());
      revoked.addFirst(step);
      world.eventQueue().runFor(random.span(10 * MILLISECOND, 20 * SECOND));
    }
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(cluster.controllers().subList(controllers / 2 + 1, controllers));
    cluster.machines().forEach(this::revive);

    assertThat(((Reply.Revoked) ask(new Request.ListRevoked())).serials())
        .containsExactlyInAnyOrderElementsOf(revoked);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "5, 2"})
  void aDeadWorkerDoesNotStopAClusterThatLostPowerAndAMinorityOfDisks(int controllers, int lost) {
    loseDisksAndAWorker(controllers, lost);

    assertThat(read()).isEqualTo(acknowledged);
  }

  /** The third controller cannot tell this from having missed a write that only that worker saw. */
  @Test
  void oneCommandEndsTheWaitAfterTwoOfThreeDisksAndAWorker() {
    String dead = loseDisksAndAWorker(3, 2);
    assertUnanswered(get());
    assertThat(ask(new Request.Describe()).toString()).contains("not heard yet: " + dead);

    acceptRecords();

    assertThat(read()).isEqualTo(acknowledged);
    cluster.controllers().forEach(Machine::cutPower);
    cluster.controllers().forEach(this::revive);
    assertThat(read()).isEqualTo(acknowledged);
  }

  /** A firewall could have made the others look ended. */
  @Test
  void deadWorkerIsAwaitedInSpiteOfLeasesUntilItIsDrained() {
    start(1, 3, 4);
    serve(0);
    Machine dead = cluster.workers().getFirst();
    String name = cluster.nameOf(dead);
    dead.cutPower();
    loseDisks(allBut(standby()));
    cluster.controllers().forEach(this::revive);
    assertUnanswered(get());
    assertThat(ask(new Request.Describe()).toString()).contains("waits for " + name);

    assertThat(ask(new Request.Drain(name))).isEqualTo(new Reply.Accepted());

    assertThat(read()).isEqualTo(acknowledged);
  }

  @Test
  void newAddressesForTwoControllersNeedNoOperator() {
    start(1, 3, 3);
    serve(0);
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    Map<String, byte[]> records = cluster.ensemble().metadata();
    KnownDisks known = Wire.decode(KnownDisks.class, records.get(KnownDisks.KEY));
    Map<String, Long> before = new HashMap<>(known.controllers());
    for (Machine moved : cluster.controllers().subList(0, 2)) {
      before.put("old-" + moved.address(), before.remove(moved.address()));
    }
    records.put(
        KnownDisks.KEY, Wire.encode(KnownDisks.class, new KnownDisks(before, known.workers())));
    cluster.machines().forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  @Test
  void recordsCannotBeAcceptedInAdvance() {
    start(1, 3, 3);
    serve(0);
    assertThat(ask(new Request.AcceptRecords())).isEqualTo(new Reply.Accepted());
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(cluster.controllers().subList(0, 2));
    cluster.machines().forEach(this::revive);

    assertUnanswered(get());
  }

  /** Only the late workers were up for the second revocation. */
  @ParameterizedTest
  @CsvSource({"6, 3, false", "6, 3, true", "3, 2, true", "4, 1, false"})
  void olderRecordsAreNotServedWhileTheWorkersThatKnowBetterAreLate(
      int workers, int lateCount, boolean othersJoin) {
    start(1, 3, workers);
    assertThat(ask(new Request.Revoke(76, false))).isEqualTo(new Reply.Accepted());
    List<Machine> late = List.copyOf(cluster.workers().subList(0, lateCount));
    Machine survivor = standby();
    survivor.kill();
    cluster.workers().stream().skip(lateCount).forEach(Machine::kill);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(allBut(survivor));
    cluster.machines().stream().filter(each -> !late.contains(each)).forEach(this::revive);
    if (othersJoin) {
      late.forEach(_ -> cluster.addWorker());
    }

    assertUnanswered(new Request.ListRevoked());

    late.forEach(this::revive);
    assertThat(ask(new Request.ListRevoked()).toString()).contains(HALTED);
  }

  @Test
  void olderRecordsOfFormat9AreNotServedWhileARecordedWorkerIsLate() {
    start(1, 3, 3);
    serve(0);
    Map<String, byte[]> old = new HashMap<>(cluster.ensemble().metadata());
    old.remove(KnownDisks.KEY);
    Machine late = cluster.workers().getFirst();
    cluster.workers().stream().skip(1).forEach(Machine::cutPower);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    world.eventQueue().runFor(3 * SECOND);
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(cluster.controllers().subList(0, 2));
    cluster.ensemble().restore(old);
    cluster.machines().stream().filter(each -> !each.equals(late)).forEach(this::revive);

    assertUnanswered(new Request.ListRevoked());

    revive(late);
    assertThat(ask(new Request.ListRevoked()).toString()).contains(HALTED);
  }

  @Test
  void emptiedWorkersNeedNoOperatorIfTheThirdControllerSawTheOthersEnd() {
    emptyTwoOfThreeMachines(_ -> {});

    assertThat(read()).isEqualTo(acknowledged);
  }

  @Test
  void emptiedWorkersAreAwaitedIfTheThirdControllerMissedAWrite() {
    emptyTwoOfThreeMachines(
        third -> {
          third.kill();
          cluster.workers().getLast().kill();
          assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
        });

    assertUnanswered(get());
  }

  /** The third controller cannot tell this from the last test. */
  @Test
  void operatorIsAwaitedIfTheThirdControllerCannotProveThatItMissedNothing() {
    emptyTwoOfThreeMachines(Machine::kill);

    assertUnanswered(get());
    acceptRecords();
    assertThat(read()).isEqualTo(acknowledged);
  }

  private void emptyTwoOfThreeMachines(Consumer<Machine> beforeWithTheThirdController) {
    start(1, 3, 3);
    serve(0);
    Machine survivor = standby();
    beforeWithTheThirdController.accept(survivor);
    for (Machine worker : cluster.workers().subList(0, 2)) {
      worker.cutPower();
      worker.disk().erase();
    }
    loseDisks(allBut(survivor));
    cluster.controllers().forEach(this::revive);
    assertUnanswered(new Request.ListRevoked());

    cluster.workers().forEach(this::revive);
  }

  @Test
  void workerThatWasDrainedAndStoppedIsNotAwaited() {
    start(1, 3, 4);
    serve(0);
    Machine gone = cluster.workers().getFirst();
    assertThat(ask(new Request.Drain(cluster.nameOf(gone)))).isEqualTo(new Reply.Accepted());
    gone.kill();
    world.eventQueue().runFor(5 * SECOND);
    cluster.workers().forEach(Machine::cutPower);
    loseDisks(cluster.controllers().subList(0, 2));
    cluster.machines().stream().filter(each -> !each.equals(gone)).forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  /** Nothing that is up knows of the second revocation, or of the worker that saw it. */
  @Test
  void olderRecordsAreNotServedIfOnlyAnUnknownWorkerKnowsBetter() {
    start(1, 3, 3);
    assertThat(ask(new Request.Revoke(76, false))).isEqualTo(new Reply.Accepted());
    Machine survivor = standby();
    survivor.kill();
    cluster.workers().forEach(Machine::kill);
    List<Machine> known = List.copyOf(cluster.machines());
    cluster.addWorker();
    world.eventQueue().runFor(5 * SECOND);
    assertThat(ask(new Request.Revoke(77, false))).isEqualTo(new Reply.Accepted());
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(allBut(survivor));
    known.forEach(this::revive);

    assertUnanswered(new Request.ListRevoked());

    // Leases from the new disks say nothing of what was lost before.
    loseDisks(List.of(allBut(survivor).getFirst()));
    known.forEach(this::revive);
    assertUnanswered(new Request.ListRevoked());
  }

  @Test
  void newWorkerThatMetOlderRecordsDoesNotStopTheGoodOnesWhenTheyArePutBack() {
    Map<String, byte[]> good = loseTheOnlyTwoDisksOfAnUpdate();
    cluster.controllers().forEach(this::revive);
    cluster.addWorker();
    world.eventQueue().runFor(20 * SECOND);

    putBack(good);
    cluster.machines().forEach(this::revive);

    assertThat(read()).isEqualTo(acknowledged);
  }

  @Test
  void requestIsNotRefusedWhileTheControllersTakeUpTheGoodRecords() {
    Map<String, byte[]> good = loseTheOnlyTwoDisksOfAnUpdate();
    cluster.machines().forEach(this::revive);
    await(() -> cluster.ensemble().metadata().containsKey("lacks"));
    world.eventQueue().after(7 * SECOND, () -> putBack(good));

    assertThat(read()).isEqualTo(acknowledged);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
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

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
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

    assertThat(ask(new Request.ListJobs()).toString()).contains(HALTED);
    assertThat(cluster.workers().getFirst().disk().filesUnder(Cluster.STATE)).containsAll(files);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void erasedControllersSayWhyTheyStop(int controllers) {
    start(1, controllers, 2);
    cluster.ensemble().depose(0);
    serve(0);
    world.eventQueue().runFor(3 * SECOND);
    cluster.machines().forEach(Machine::kill);
    cluster.ensemble().erase();
    cluster.controllers().forEach(this::revive);
    world.eventQueue().runFor(5 * SECOND);
    cluster.workers().forEach(this::revive);
    world.eventQueue().runFor(5 * SECOND);

    assertThat(ask(new Request.Describe()).toString()).contains(HALTED);
  }

  /** A store that was caught up from a witness has terms above ZooKeeper's own count. */
  @Test
  void stampsGrowThoughTheStoresCountOfTermsWasSetBack() {
    start(1, 3, 3);
    for (int i = 0; i < 5; i++) {
      cluster.ensemble().depose(0);
      world.eventQueue().runFor(2 * SECOND);
    }
    serve(0);
    cluster.controllers().forEach(Machine::kill);
    Map<String, byte[]> state = new HashMap<>(cluster.ensemble().metadata());
    cluster.ensemble().erase();
    cluster.ensemble().restore(state);
    cluster.controllers().forEach(this::revive);

    update();
    assertThat(read()).isEqualTo(acknowledged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeFetchesAJarThatNoControllerHasAndThenDeletesThatCopy(boolean onAWorker) {
    start(1, 3, 3);
    Submission job = serve(700_000);
    byte[] jar = job.spec().jar();
    cluster.machines().forEach(Machine::kill);
    cluster.controllers().forEach(each -> each.disk().erase());
    Map<String, byte[]> state = new HashMap<>(cluster.ensemble().metadata());
    state.put("witness-disks", new byte[3]);
    Machine keeper = cluster.workers().getLast();
    if (onAWorker) {
      state.put("keeper-9", Wire.encode(String.class, cluster.nameOf(keeper)));
      keeper.disk().put(JARS + "/" + Bytes.sha256(jar) + "-9", jar);
    } else {
      state.put("jar-" + Bytes.sha256(jar), Wire.encode(byte[].class, jar));
    }
    cluster.ensemble().restore(state);
    cluster.machines().stream().filter(each -> !each.equals(keeper)).forEach(this::revive);
    world.eventQueue().runFor(20 * SECOND);
    revive(keeper);

    assertThat(read()).isEqualTo(acknowledged);
    world.eventQueue().runFor(5 * SECOND);
    assertThat(cluster.controllers()).allMatch(each -> jarsOn(each) == 1);
    assertThat(jarsOn(keeper)).isZero();
    assertThat(cluster.ensemble().metadata().keySet())
        .noneMatch(key -> key.matches("(jar|keeper|witness)-.*"));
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

  /** Returns the worker's name. */
  private String loseDisksAndAWorker(int controllers, int lost) {
    start(1, controllers, 4);
    serve(0);
    Machine dead = cluster.workers().getFirst();
    String name = cluster.nameOf(dead);
    cluster.machines().forEach(Machine::cutPower);
    loseDisks(cluster.controllers().subList(0, lost));
    cluster.machines().stream().filter(each -> !each.equals(dead)).forEach(this::revive);
    return name;
  }

  /** Leaves every machine off, and returns the records that were lost. */
  private Map<String, byte[]> loseTheOnlyTwoDisksOfAnUpdate() {
    start(1, 3, 3);
    serve(0);
    Machine survivor = standby();
    survivor.kill();
    update();
    cluster.machines().forEach(Machine::kill);
    world.eventQueue().runFor(SECOND);
    Map<String, byte[]> good = new HashMap<>(cluster.ensemble().metadata());
    loseDisks(allBut(survivor));
    return good;
  }

  /** The two lost disks come back as copies, and the third gives its history up for theirs. */
  private void putBack(Map<String, byte[]> records) {
    cluster.ensemble().restore(records);
    cluster.ensemble().copyDisks();
  }

  /** Does as {@code status} says. */
  private void acceptRecords() {
    world.eventQueue().runFor(30 * SECOND);
    assertThat(ask(new Request.Describe()).toString())
        .contains("waits for an operator", "tessera accept-records");
    assertThat(ask(new Request.AcceptRecords())).isEqualTo(new Reply.Accepted());
  }

  private void assertUnanswered(Request request) {
    List<Reply> replies = new ArrayList<>();
    client.ask(request, replies::add);
    world.eventQueue().runFor(120 * SECOND);
    assertThat(replies).isEmpty();
  }

  private Submission submit(String name, byte[] jar, int minWorkers) {
    Submission job =
        new Submission(
            cluster,
            new JobSpec(name, 1, "counters", jar, List.of(), "/", minWorkers, 1, "", 4, 0));
    job.submit();
    return job;
  }

  private Submission serve(int jarBytes) {
    byte[] jar = new byte[jarBytes];
    new Random(1).nextBytes(jar);
    Submission job = submit("counters", jar, 2);
    await(job::accepted);
    update();
    return job;
  }

  /** Workers and leaders fail meanwhile, and these controllers may restart. */
  private void updateUnderFaults(List<Machine> controllers) {
    for (int updates = random.between(1, 6); updates > 0; updates--) {
      Machine worker = random.among(cluster.workers());
      long nanos = random.span(100 * MILLISECOND, 20 * SECOND);
      switch (random.below(10)) {
        case 0 -> worker.disk().health().stall(nanos);
        case 1 -> world.eventQueue().after(nanos, worker.disk().health().fill());
        case 2 -> restart(worker, nanos);
        case 3 -> cluster.ensemble().depose(nanos);
        case 4 -> restart(controllers.isEmpty() ? worker : random.among(controllers), nanos);
        default -> {}
      }
      update();
    }
  }

  private void updateForAWhile() {
    for (int i = 0; i < 3; i++) {
      update();
      world.eventQueue().runFor(20 * SECOND);
    }
  }

  private int survivesLostDisks() {
    Reply.Described described = (Reply.Described) ask(new Request.Describe());
    return described.status().survivesLostDisks().orElseThrow();
  }

  private static long jarsOn(Machine machine) {
    return machine.disk().filesUnder(JARS).stream().filter(file -> file.contains("-")).count();
  }

  private void loseDisks(List<Machine> controllers) {
    for (Machine lost : controllers) {
      lost.cutPower();
      lost.disk().erase();
    }
    cluster.ensemble().loseDisks(controllers);
  }

  private List<Machine> allBut(Machine controller) {
    return cluster.controllers().stream().filter(each -> !each.equals(controller)).toList();
  }

  private Machine leader() {
    return Objects.requireNonNull(cluster.ensemble().leader());
  }

  private Machine standby() {
    return allBut(leader()).getFirst();
  }

  private void restart(Machine machine, long nanos) {
    machine.cutPower();
    world.eventQueue().after(nanos, () -> revive(machine));
  }

  private void reviveAllAtRandom() {
    for (Machine machine : cluster.machines()) {
      world.eventQueue().after(random.span(MILLISECOND, 20 * SECOND), () -> revive(machine));
    }
  }

  private void revive(Machine machine) {
    if (machine.process().isEmpty()) {
      cluster.start(machine);
    }
  }

  private void update() {
    TableRequest.Id id = new TableRequest.NamedId("update-" + acknowledged);
    assertThat(replyTo(callOf(new TableRequest.Update(7, 1, id))))
        .isEqualTo(new TableReply.Saved());
    acknowledged++;
  }

  private long read() {
    return replyTo(get()) instanceof TableReply.Value(long value) ? value : 0;
  }

  private static Request get() {
    return callOf(new TableRequest.Get(7));
  }

  private static Request callOf(TableRequest request) {
    List<byte[]> requests = List.of(TableRequest.CODEC.encode(request));
    return new Request.Call("counters", ServedTable.serviceName("counts"), requests);
  }

  private TableReply replyTo(Request call) {
    Reply reply = ask(call);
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
