package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.simulation.world.Timeline.MILLISECOND;
import static tessera.simulation.world.Timeline.SECOND;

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
import tessera.engine.exchange.Tuning;
import tessera.engine.wire.JobState;
import tessera.jobs.ledger.Ledger;
import tessera.simulation.cluster.Cluster;
import tessera.simulation.cluster.Shape;
import tessera.simulation.cluster.SoleJob;
import tessera.simulation.invariant.Lines;
import tessera.simulation.workload.LedgerWorkload;
import tessera.simulation.world.Chance;
import tessera.simulation.world.Machine;
import tessera.simulation.world.Pace;
import tessera.simulation.world.World;

/** A cluster that has settled on go-betweens. All times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class GoBetweensTest {
  private static final int WORKERS = 100;

  /** The go-betweens, the other controllers, and a client. */
  private static final int MOST_CONNECTIONS = 2 * 10 + 5;

  private final World world = new World(new Chance(1), Pace.USUAL);
  private final Cluster cluster =
      new Cluster(world, new Shape(3, WORKERS, 1, 0, 2 * SECOND, Tuning.DEFAULT));
  private final Onlooker onlooker = Onlooker.onceSettled(cluster);

  enum Fate {
    CRASH((_, victim) -> victim.kill()),
    POWER_LOSS((_, victim) -> victim.cutPower()),
    PAUSE((_, victim) -> victim.life().orElseThrow().pause()),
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
  void losingTwoGoBetweensEvictsNobodyElseAlthoughNoNewPathOpens(Fate fate) {
    assertControllersHaveFewConnections();
    List<Machine> victims = onlooker.goBetweens().subList(0, 2);
    onlooker.forbidNewPaths();

    victims.forEach(victim -> fate.befall.accept(cluster, victim));
    world.timeline().runFor(15 * SECOND);

    assertThat(onlooker.missed().keySet()).isSubsetOf(victims);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "POWER_LOSS"})
  void whenAllGoBetweensAreLostOthersTakeOverAndNobodyElseIsEvicted(Fate fate) {
    List<Machine> victims = onlooker.goBetweens();

    victims.forEach(victim -> fate.befall.accept(cluster, victim));
    world.timeline().runFor(15 * SECOND);

    assertThat(onlooker.missed().keySet()).containsExactlyInAnyOrderElementsOf(victims);
    assertControllersHaveFewConnections();
  }

  @Test
  void deathsBehindGoBetweensAreNoticedInTimeAndStayNoticed() {
    List<Machine> behind =
        cluster.workers().stream().filter(each -> !onlooker.goBetweens().contains(each)).toList();
    Machine sleeper = onlooker.goBetweens().getFirst();
    List<Machine> crashed = behind.subList(0, 10);
    List<Machine> silent = behind.subList(10, 20);
    onlooker.forbidNewPaths();
    // It wakes with the last heartbeats of the dead, which must not bring them back.
    sleeper.life().orElseThrow().pause();
    world.timeline().runFor(SECOND);
    long start = world.timeline().now();

    crashed.forEach(Machine::kill);
    silent.forEach(Machine::cutPower);
    world.timeline().runFor(5 * SECOND);
    sleeper.life().orElseThrow().resume();
    world.timeline().runFor(5 * SECOND);

    Map<Machine, Long> missed = onlooker.missed();
    assertThat(crashed).allMatch(each -> since(start, missed.get(each)) < 200 * MILLISECOND);
    assertThat(silent).allMatch(each -> since(start, missed.get(each)) < 3600 * MILLISECOND);
    assertThat(onlooker.returned()).containsExactly(sleeper);
  }

  @Test
  void heartbeatsKeepToTheRowsAndColumnsOfTheFirstJob() {
    List<Machine> seats =
        cluster.workers().stream().sorted(Comparator.comparing(cluster::nameOf)).toList();

    assertThat(onlooker.pathsBetweenWorkers())
        .hasSize(3 * (WORKERS - onlooker.goBetweens().size()))
        .allMatch(
            pair -> {
              int one = seats.indexOf(pair.getFirst());
              int other = seats.indexOf(pair.getLast());
              return one / 10 == other / 10 || one % 10 == other % 10;
            });
  }

  @Test
  void aNewLeaderKnowsEveryWorkerAndKeepsTheGoBetweens() {
    List<Machine> before = onlooker.goBetweens();
    Machine leader = Objects.requireNonNull(cluster.ensemble().leader());
    onlooker.forbidNewPaths();

    leader.cutPower();
    world.timeline().runFor(30 * SECOND);

    assertThat(cluster.ensemble().leader()).isNotNull().isNotEqualTo(leader);
    assertThat(onlooker.missed()).isEmpty();
    assertThat(onlooker.goBetweens()).isEqualTo(before);
    assertThat(onlooker.forbiddenAttempts()).isEmpty();
  }

  @Test
  void aRecordThatWasErasedIsRefusedOnTheWordOfWorkersBehindGoBetweens() {
    List<Machine> goBetweens = onlooker.goBetweens();

    cluster.controllers().forEach(Machine::kill);
    for (Machine goBetween : goBetweens) {
      goBetween.kill();
      goBetween.disk().erase();
      cluster.start(goBetween);
    }
    cluster.ensemble().erase();

    cluster.controllers().forEach(cluster::start);
    world.timeline().runFor(5 * SECOND);

    assertThat(onlooker.latest().workers())
        .isNotEmpty()
        .allMatch(worker -> worker.excluded().contains("has seen a later record"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aJobOutlivesAGoBetweenOrItsRootInOneEpochAlthoughNoNewPathOpens(int victim) {
    LedgerWorkload.Size size = new LedgerWorkload.Size(8, WORKERS, 20, 10 * WORKERS);
    SoleJob.Ending ending =
        new SoleJob(Ledger::new, size.options(), Map.of())
            .run(WORKERS, WORKERS, 1, stage -> killInRound4(stage, victim));

    assertThat(ending.state()).isEqualTo(JobState.DONE);
    assertThat(Lines.ofParts(ending.files())).isEqualTo(size.lines());
    assertThat(ending.events()).filteredOn(event -> event.kind().equals("fault")).hasSize(1);
  }

  /** The first two workers by name are the root and a go-between, both on the first row. */
  private static void killInRound4(SoleJob.Stage stage, int victim) {
    Onlooker onlooker = Onlooker.onceSettled(stage.cluster());
    Machine machine = stage.cluster().workers().get(victim);
    assertThat(onlooker.goBetweens()).contains(machine);
    stage
        .submission()
        .onRound(
            4,
            () -> {
              if (machine.life().isPresent()) {
                onlooker.forbidNewPaths();
                machine.cutPower();
              }
            });
  }

  private void assertControllersHaveFewConnections() {
    assertThat(cluster.controllers())
        .extracting(each -> each.life().orElseThrow().network().sockets().size())
        .allMatch(connections -> connections <= MOST_CONNECTIONS);
  }

  private static long since(long start, @Nullable Long time) {
    return Objects.requireNonNull(time, "never missed") - start;
  }
}
