package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.simulation.CountersCluster.filesOn;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.TableReply;
import tessera.core.store.Holders;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;

/**
 * While one of three workers is away, or cannot write, a controller's disk takes the third copy.
 */
class ThirdCopyTest {
  @AutoClose private CountersCluster counters;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void updatesBesideACutOffWorkerSurviveTheLossOfBothOtherWorkersDisks(int controllers) {
    counters = new CountersCluster(1, controllers, 3);
    Runnable heal = cutOff(counters.worker(2));
    counters.update(3);
    counters.runFor(60);
    counters.update(3);

    counters.loseDisks(List.of(counters.worker(0), counters.worker(1)));
    heal.run();

    counters.requireEveryUpdate();
  }

  @Test
  void updateSurvivesTwoMoreDisksThoughTheAbsentWorkersIsGoneToo() {
    counters = new CountersCluster(1, 3, 3);
    counters.update(5);
    counters.worker(2).cutPower();

    counters.update(1);

    counters.loseDisks(counters.cluster.workers());
    counters.requireEveryUpdate();
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "hung"})
  void controllerStandsInForALiveWorkerWhoseDiskFails(String fate) {
    counters = new CountersCluster(1, 1, 3);
    var disk = counters.worker(2).disk().health();
    Runnable mend = fate.equals("full") ? disk.fill() : () -> {};
    disk.stall(fate.equals("hung") ? 100_000_000_000L : 0);

    for (int second = 0; second < 90; second++) {
      assertThat(counters.secondsOf(() -> counters.update(1))).isLessThan(15);
      assertThat(counters.files()).allMatch(file -> file.holders().size() == 3);
      counters.runFor(1);
    }

    mend.run();
    counters.await(() -> onControllers().isEmpty());
    counters.loseDisks(List.of(counters.worker(0), counters.worker(1)));
    counters.requireEveryUpdate();
  }

  @Test
  void clusterWhoseOnlyOtherMachineHasDiedIsNotTakenForOneMachine() {
    counters = new CountersCluster(1, 1, 3);
    Machine controller = counters.cluster.controllers().getFirst();
    List.of(controller, counters.worker(1)).forEach(it -> it.colocateWith(counters.worker(0)));
    counters.runFor(2);
    counters.worker(2).cutPower();
    controller.kill();
    counters.cluster.start(controller);

    requireThatOnlyReadsGoOn(
        counters.beginUpdate(), () -> counters.cluster.start(counters.worker(2)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void controllersFilesAreDeletedOnceThreeWorkersHaveThem(boolean replaced) {
    counters = new CountersCluster(1, 3, 3);
    counters.worker(2).cutPower();
    counters.update(3);
    assertThat(onControllers()).isNotEmpty();

    if (replaced) {
      counters.cluster.addWorker();
    } else {
      counters.cluster.start(counters.worker(2));
    }
    counters.runFor(30);

    assertThat(onControllers()).isEmpty();
    counters.loseDisks(List.of(counters.worker(0), counters.worker(1)));
    counters.requireEveryUpdate();
  }

  @Test
  void corruptCopyOnAControllerIsFoundAfterItsRestartAndReplaced() {
    counters = new CountersCluster(1, 1, 3);
    Runnable heal = cutOff(counters.worker(2));
    counters.update(3);
    Machine controller = counters.cluster.controllers().getFirst();

    controller.kill();
    filesOn(controller).forEach(file -> controller.disk().put(file, new byte[] {1}));
    counters.cluster.start(controller);
    counters.runFor(60);

    counters.loseDisks(List.of(counters.worker(0), counters.worker(1)));
    heal.run();
    counters.requireEveryUpdate();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hung", "full", "off"})
  void anotherControllerTakesOverFromOneWhoseDiskFails(String fate) {
    counters = new CountersCluster(1, 5, 3);
    counters.worker(2).cutPower();
    counters.update(2);
    Machine holder =
        counters.cluster.controllers().stream()
            .filter(each -> !filesOn(each).isEmpty())
            .findFirst()
            .orElseThrow();

    switch (fate) {
      case "hung" ->
          holder.disk().health().stallUnder("/state/checkpoint-files", Long.MAX_VALUE / 2);
      case "full" -> holder.disk().health().setFreeBytes(0);
      default -> holder.cutPower();
    }

    assertThat(counters.secondsOf(() -> counters.update(5))).isLessThan(20);
    assertThat(counters.files()).allMatch(file -> file.holders().size() == 3);
  }

  @Test
  void controllersOnTheWorkersMachinesAreNoThirdDiskSoUpdatesWaitAndReadsGoOn() {
    counters = new CountersCluster(1, 3, 3);
    List<Machine> controllers = counters.cluster.controllers();
    for (int machine = 0; machine < 3; machine++) {
      controllers.get(machine).colocateWith(counters.worker(machine));
    }
    List<Machine> third = List.of(controllers.get(2), counters.worker(2));
    third.forEach(Machine::cutPower);

    requireThatOnlyReadsGoOn(counters.beginUpdate(), () -> third.forEach(counters.cluster::start));
  }

  @Test
  void controllerOfADeadWorkersMachineIsAThirdDisk() {
    counters = new CountersCluster(1, 3, 3);
    List<Machine> controllers = counters.cluster.controllers();
    for (int machine = 0; machine < 3; machine++) {
      controllers.get(machine).colocateWith(counters.worker(machine));
    }
    counters.worker(2).kill();

    counters.update(3);

    assertThat(counters.files().getLast().holders())
        .containsExactlyInAnyOrder("worker-0", "worker-1", Holders.nameOfDisk("controller-2"));
  }

  @Test
  void controllerKeepsRoomForItsRecordsSoUpdatesWaitAndReadsGoOn() {
    counters = new CountersCluster(1, 1, 3);
    var disk = counters.cluster.controllers().getFirst().disk().health();
    disk.setFreeBytes(200 << 20);
    counters.worker(2).cutPower();

    requireThatOnlyReadsGoOn(counters.beginUpdate(), () -> disk.setFreeBytes(1 << 30));
  }

  /** No checkpoint is delayed then, since none begins. */
  @Test
  void statusNamesTheWorkerWhileUpdatesAreTurnedAway() {
    counters = new CountersCluster(1, 1, 3);
    counters.cluster.controllers().getFirst().colocateWith(counters.worker(0));
    counters.worker(2).cutPower();
    counters.runFor(30);

    BooleanSupplier saved = counters.beginUpdate();
    counters.runFor(30);

    assertThat(saved.getAsBoolean()).isFalse();
    assertThat(counters.detail()).contains("updates are delayed", "waiting for worker-2");
  }

  @Test
  void readsGoOnWhileAWorkersDiskIsFullAndNoControllerHasRoom() {
    counters = new CountersCluster(1, 1, 3);
    counters.cluster.controllers().getFirst().disk().health().setFreeBytes(0);
    Runnable freeSpace = counters.worker(2).disk().health().fill();

    requireThatOnlyReadsGoOn(counters.beginUpdate(), freeSpace);
  }

  /** The checkpoint of a read has something to write too. */
  @Test
  void readsGoOnWhileAWorkersDiskIsFullAndNobodyUpdates() {
    counters = new CountersCluster(1, 1, 3);
    var _ = counters.worker(2).disk().health().fill();

    for (int read = 0; read < 5; read++) {
      assertThat(counters.secondsOf(counters::requireEveryUpdate)).isLessThan(2);
    }
  }

  /** An update that takes longer than a read may wait must not be undone for ever. */
  @Test
  void updateOnAVerySlowDiskIsSavedThoughReadsKeepComing() {
    counters = new CountersCluster(1, 1, 3);
    counters.worker(2).disk().health().setSlowness(2_000);
    counters.bePatient();

    BooleanSupplier saved = counters.beginUpdate();
    for (int read = 0; read < 300 && !saved.getAsBoolean(); read++) {
      counters.requireFirstUpdates(1);
      counters.runFor(1);
    }

    assertThat(saved.getAsBoolean()).isTrue();
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("thirdCopySeeds", 40));
  }

  /** A worker is away, nodes restart under updates, and then any two disks are lost. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noAcknowledgedUpdateIsLostWithAnyTwoDisks(long seed) {
    counters = new CountersCluster(seed, 5, 3);
    SeededRandom random = counters.world.random();
    Machine away = random.among(counters.cluster.workers());
    Runnable heal = cutOff(away);
    List<BooleanSupplier> updates = new ArrayList<>();
    for (int step = random.between(5, 40); step > 0; step--) {
      updates.add(counters.beginUpdate());
      counters.world.eventQueue().runFor(random.span(1_000_000, 5_000_000_000L));
      if (random.oneIn(8)) {
        Machine restarted = random.among(counters.cluster.machines());
        restarted.cutPower();
        counters.cluster.start(restarted);
      }
    }
    if (random.oneIn(3)) {
      heal.run();
      counters.world.eventQueue().runFor(random.span(1_000_000, 5_000_000_000L));
    }

    List<Machine> holders =
        new ArrayList<>(
            counters.cluster.machines().stream().filter(it -> !filesOn(it).isEmpty()).toList());
    Machine first = holders.remove(random.below(holders.size()));
    counters.loseDisks(List.of(first, random.among(holders)));
    heal.run();

    // A client repeats only what has not been acknowledged.
    updates.forEach(counters::await);
    counters.requireEveryUpdate();
  }

  private void requireThatOnlyReadsGoOn(BooleanSupplier secondUpdate, Runnable mend) {
    for (int read = 0; read < 30; read++) {
      counters.runFor(3);
      assertThat(counters.secondsOf(() -> counters.requireFirstUpdates(1))).isLessThan(10);
      assertThat(counters.read(1, 2)).doesNotContain(new TableReply.Value(1));
    }
    assertThat(secondUpdate.getAsBoolean()).isFalse();
    assertThat(counters.detail()).contains("delayed");
    assertThat(onControllers()).isEmpty();

    mend.run();
    counters.await(secondUpdate);
    counters.requireEveryUpdate();
  }

  private Runnable cutOff(Machine worker) {
    return counters.world.cut((from, to) -> from.equals(worker) != to.equals(worker));
  }

  private List<String> onControllers() {
    return counters.cluster.controllers().stream().flatMap(it -> filesOn(it).stream()).toList();
  }
}
