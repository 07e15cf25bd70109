package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.ledger.Ledger;
import tessera.protocol.JobState;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** A cluster that has settled on heartbeat relays. All times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class HeartbeatRelaysTest {
  private static final int WORKERS = 100;

  /** The heartbeat relays, the other controllers, and a client. */
  private static final int MOST_CONNECTIONS = 2 * 10 + 5;

  private final World world = new World(new SeededRandom(1), Latencies.USUAL);
  private final Cluster cluster =
      new Cluster(world, new ClusterShape(3, WORKERS, 1, 0, 2 * SECOND, ShuffleSettings.DEFAULT));
  private final EventRecorder recorder = EventRecorder.onceSettled(cluster);

  enum Fate {
    CRASH((_, victim) -> victim.kill()),
    POWER_LOSS((_, victim) -> victim.cutPower()),
    PAUSE((_, victim) -> victim.process().orElseThrow().pause()),
    CUT_FROM_CONTROLLERS((cluster, victim) -> cluster.world().sever(victim, cluster.controllers())),
    CUT_FROM_WORKERS((cluster, victim) -> cluster.world().sever(victim, cluster.workers()));

    @SuppressWarnings("ImmutableEnumChecker")
    final BiConsumer<Cluster, Machine> befall;

    Fate(BiConsumer<Cluster, Machine> befall) {
      this.befall = befall;
    }
  }

  @AfterEach
  void close() {
    world.close();
  }

  @ParameterizedTest
  @EnumSource
  void losingTwoHeartbeatRelaysEvictsNobodyElseAlthoughNoNewPathOpens(Fate fate) {
    assertControllersHaveFewConnections();
    List<Machine> victims = recorder.heartbeatRelays().subList(0, 2);
    recorder.forbidNewPaths();

    victims.forEach(victim -> fate.befall.accept(cluster, victim));
    world.eventQueue().runFor(15 * SECOND);

    assertThat(recorder.missed().keySet()).isSubsetOf(victims);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "POWER_LOSS"})
  void whenAllHeartbeatRelaysAreLostOthersTakeOverAndNobodyElseIsEvicted(Fate fate) {
    List<Machine> victims = recorder.heartbeatRelays();

    victims.forEach(victim -> fate.befall.accept(cluster, victim));
    world.eventQueue().runFor(15 * SECOND);

    assertThat(recorder.missed().keySet()).containsExactlyInAnyOrderElementsOf(victims);
    assertControllersHaveFewConnections();
  }

  @Test
  void deathsBehindHeartbeatRelaysAreNoticedInTimeAndStayNoticed() {
    List<Machine> behind =
        cluster.workers().stream()
            .filter(each -> !recorder.heartbeatRelays().contains(each))
            .toList();
    Machine sleeper = recorder.heartbeatRelays().getFirst();
    List<Machine> crashed = behind.subList(0, 10);
    List<Machine> silent = behind.subList(10, 20);
    recorder.forbidNewPaths();
    // It wakes with the last heartbeats of the dead, which must not bring them back.
    sleeper.process().orElseThrow().pause();
    world.eventQueue().runFor(SECOND);
    long start = world.eventQueue().now();

    crashed.forEach(Machine::kill);
    silent.forEach(Machine::cutPower);
    world.eventQueue().runFor(5 * SECOND);
    sleeper.process().orElseThrow().resume();
    world.eventQueue().runFor(5 * SECOND);

    Map<Machine, Long> missed = recorder.missed();
    assertThat(crashed).allMatch(each -> since(start, missed.get(each)) < 200 * MILLISECOND);
    assertThat(silent).allMatch(each -> since(start, missed.get(each)) < 3600 * MILLISECOND);
    assertThat(recorder.returned()).containsExactly(sleeper);
  }

  @Test
  void heartbeatsKeepToTheRowsAndColumnsOfTheFirstJob() {
    List<Machine> ranked =
        cluster.workers().stream().sorted(Comparator.comparing(cluster::nameOf)).toList();

    assertThat(recorder.pathsBetweenWorkers())
        .hasSize(3 * (WORKERS - recorder.heartbeatRelays().size()))
        .allMatch(
            pair -> {
              int one = ranked.indexOf(pair.getFirst());
              int other = ranked.indexOf(pair.getLast());
              return one / 10 == other / 10 || one % 10 == other % 10;
            });
  }

  @Test
  void aNewLeaderKnowsEveryWorkerAndKeepsTheHeartbeatRelays() {
    List<Machine> before = recorder.heartbeatRelays();
    Machine leader = Objects.requireNonNull(cluster.ensemble().leader());
    recorder.forbidNewPaths();

    leader.cutPower();
    world.eventQueue().runFor(30 * SECOND);

    assertThat(cluster.ensemble().leader()).isNotNull().isNotEqualTo(leader);
    assertThat(recorder.missed()).isEmpty();
    assertThat(recorder.heartbeatRelays()).isEqualTo(before);
    assertThat(recorder.forbiddenAttempts()).isEmpty();
  }

  @Test
  void erasedMetadataIsDetectedFromRelayedHeartbeats() {
    List<Machine> heartbeatRelays = recorder.heartbeatRelays();

    cluster.controllers().forEach(Machine::kill);
    for (Machine heartbeatRelay : heartbeatRelays) {
      heartbeatRelay.kill();
      heartbeatRelay.disk().erase();
      cluster.start(heartbeatRelay);
    }
    cluster.ensemble().erase();

    cluster.controllers().forEach(cluster::start);
    world.eventQueue().runFor(5 * SECOND);

    assertThat(recorder.latest().workers())
        .isNotEmpty()
        .allMatch(worker -> worker.excluded().contains("has seen a later record"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJobOutlivesAHeartbeatRelayOrItsRootInOneEpochAlthoughNoNewPathOpens(int victim) {
    LedgerWorkload.Size size = new LedgerWorkload.Size(8, WORKERS, 20, 10 * WORKERS);
    SingleJobRun.Ending ending =
        new SingleJobRun(Ledger::new, size.options(), Map.of())
            .run(WORKERS, WORKERS, 1, stage -> killInRound4(stage, victim));

    assertThat(ending.state()).isEqualTo(JobState.DONE);
    assertThat(Lines.ofParts(ending.files())).isEqualTo(size.lines());
    assertThat(ending.events()).filteredOn(event -> event.kind().equals("fault")).hasSize(1);
  }

  /** The first two workers by name are the root and a heartbeat relay, both on the first row. */
  private static void killInRound4(SingleJobRun.Stage stage, int victim) {
    EventRecorder recorder = EventRecorder.onceSettled(stage.cluster());
    Machine machine = stage.cluster().workers().get(victim);
    assertThat(recorder.heartbeatRelays()).contains(machine);
    stage
        .submission()
        .onRound(
            4,
            () -> {
              if (machine.process().isPresent()) {
                recorder.forbidNewPaths();
                machine.cutPower();
              }
            });
  }

  private void assertControllersHaveFewConnections() {
    assertThat(cluster.controllers())
        .extracting(each -> each.process().orElseThrow().network().sockets().size())
        .allMatch(connections -> connections <= MOST_CONNECTIONS);
  }

  private static long since(long start, @Nullable Long time) {
    return Objects.requireNonNull(time, "never missed") - start;
  }
}
