package tessera.yarn;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.yarn.ContainerPlacement.EXCLUDED_MILLIS;
import static tessera.yarn.ContainerPlacement.PINNED_MILLIS;
import static tessera.yarn.ContainerPlacement.SPREAD_MILLIS;
import static tessera.yarn.ContainerPlacement.STABLE_MILLIS;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tessera.yarn.ContainerPlacement.Demand;
import tessera.yarn.ContainerPlacement.Request;

/** Slot 0 is a controller on machine a. Slots 1 and 2 are workers. */
class ContainerPlacementTest {
  private static final Request CONTROLLER = new Request(0, "a");

  private ContainerPlacement placement = new ContainerPlacement(List.of("a"), 2);
  private int machines = 4;
  private long now;

  @Test
  void workersGoToDifferentMachines() {
    assertThat(demand().requests()).containsOnly(CONTROLLER, anywhere(1), anywhere(2));
    grant(1, "b");
    assertThat(placement.granted(2, "b", "surplus", now)).isEmpty();
    assertThat(demand().blacklist()).containsOnly("b");
    assertThat(grant(2, "c").name()).isEqualTo("c-1");
  }

  @Test
  void workersShareAMachineAtOnceIfThereAreTooFew() {
    machines = 1;
    demand();
    assertThat(List.of(grant(1, "a").name(), grant(2, "a").name())).containsExactly("a-1", "a-2");
  }

  @Test
  void workersShareAMachineAfterWaitingForOthers() {
    demand();
    grant(1, "b");
    now += SPREAD_MILLIS;
    assertThat(demand().blacklist()).isEmpty();
    grant(2, "b");
  }

  @Test
  void waitingInAFullQueueDoesNotRelaxTheSpreading() {
    for (; now < 10 * SPREAD_MILLIS; now += SPREAD_MILLIS) {
      demand();
    }
    grant(1, "b");
    assertThat(demand().blacklist()).containsOnly("b");
  }

  @Test
  void controllerWaitsForItsOwnMachineHoweverLong() {
    startAll();
    placement.ended("0@a", true, now);
    now += 1000 * PINNED_MILLIS;
    assertThat(demand().requests()).containsOnly(CONTROLLER);
    assertThat(demand().blacklist()).as("although a worker runs there").doesNotContain("a");
    assertThat(placement.granted(0, "d", "elsewhere", now)).isEmpty();
  }

  @Test
  void workerReturnsToItsMachineUnderItsName() {
    startAll();
    placement.ended("2@b", false, now);
    assertThat(demand().requests()).containsOnly(new Request(2, "b"));
    assertThat(grant(2, "b").name()).isEqualTo("b-1");
  }

  @Test
  void workerMovesUnderAnotherNameIfItsMachineHasNoRoom() {
    startAll();
    placement.ended("2@b", false, now);
    now += PINNED_MILLIS;
    assertThat(demand().requests()).containsOnly(anywhere(2));
    assertThat(grant(2, "c").name()).isEqualTo("c-1");
  }

  @Test
  void workerMovesAtOnceIfItsMachineIsLost() {
    startAll();
    placement.ended("2@b", true, now);
    assertThat(demand()).isEqualTo(new Demand(Set.of(anywhere(2)), Set.of("a")));
  }

  @Test
  void machineWhereAWorkerCannotStartIsExcludedForAWhile() {
    startAll();
    failWorkerOnB(4);
    assertThat(demand()).isEqualTo(new Demand(Set.of(anywhere(2)), Set.of("a", "b")));
    grant(2, "c");
    now += EXCLUDED_MILLIS;
    assertThat(demand().blacklist()).doesNotContain("b");
  }

  @Test
  void onlyMachineIsRetriedAfterADelay() {
    machines = 1;
    startAll();
    failWorkerOnB(4);
    assertThat(demand().requests()).isEmpty();
    now += STABLE_MILLIS / 10;
    assertThat(demand().requests()).containsOnly(new Request(2, "b"));
  }

  @Test
  void nextMasterAsksOnlyForWhatEndedWhileThereWasNone() {
    startAll();
    MasterState saved = MasterState.INITIAL.with(placement.assignments()).withExit("two\nlines");
    String json = StagingDirectory.JSON.toJson(saved);
    assertThat(StagingDirectory.JSON.fromJson(json, MasterState.class)).isEqualTo(saved);

    placement = new ContainerPlacement(List.of("a"), 2);
    now = 0;
    placement.recover(saved.assignments(), Set.of("0@a", "1@a"));
    assertThat(demand().requests()).containsOnly(new Request(2, "b"));
    assertThat(placement.ended("2@b", false, now)).as("reported late").isEmpty();
  }

  @Test
  void replacedWorkerRunsBesideItsSuccessorUnderTheNextMasterToo() {
    startAll();
    placement.replace(placement.runningWorkers().getLast());
    assertThat(demand().requests()).containsOnly(anywhere(2));
    placement.granted(2, "b", "next", now);
    List<NodeContainer> saved = placement.assignments();

    placement = new ContainerPlacement(List.of("a"), 2);
    placement.recover(saved, Set.of("0@a", "1@a", "2@b", "next"));

    assertThat(placement.runningWorkers())
        .extracting(NodeContainer::name)
        .containsExactly("a-1", "b-2", "b-1");
    assertThat(placement.ended("2@b", true, now).map(NodeContainer::name)).contains("b-1");
    assertThat(placement.runningWorkers()).hasSize(2);
    assertThat(demand().requests()).isEmpty();
  }

  @Test
  void replacedWorkerThatEndsWithoutASuccessorReturnsToItsMachine() {
    startAll();
    placement.replace(placement.runningWorkers().getLast());
    placement.ended("2@b", false, now);
    assertThat(demand().requests()).containsOnly(new Request(2, "b"));
    assertThat(grant(2, "b").name()).isEqualTo("b-1");
  }

  private void startAll() {
    demand();
    grant(0, "a");
    grant(1, "a");
    grant(2, "b");
    now += STABLE_MILLIS;
    assertThat(demand().requests()).isEmpty();
  }

  private void failWorkerOnB(int times) {
    placement.ended("2@b", false, now);
    for (int i = 1; i < times; i++) {
      grant(2, "b");
      placement.ended("2@b", false, now);
    }
  }

  private Demand demand() {
    return placement.demand(machines, now);
  }

  private NodeContainer grant(int slot, String host) {
    return placement.granted(slot, host, slot + "@" + host, now).orElseThrow();
  }

  private static Request anywhere(int slot) {
    return new Request(slot, "");
  }
}
