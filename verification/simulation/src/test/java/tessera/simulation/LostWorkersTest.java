package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.core.store.Holders;
import tessera.core.store.Manifest;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.simulation.fault.Damage;
import tessera.simulation.invariant.OnlyADrainLowersCopies;
import tessera.simulation.invariant.SavedMeansDurable;
import tessera.testkit.cluster.SimulatedClient;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Workers are lost, return and are drained, and none of that costs a table or a job a copy. */
public class LostWorkersTest {
  private static final Job PUBLISHER =
      (tables, _) -> {
        var output = tables.output();
        var write = tables.kernel("write", it -> it.of(output).add(it.index()).add(1).endLine());
        return controller -> controller.pass(write);
      };

  @AutoClose private CountersCluster counters;
  private final Damage damage = new Damage();
  private int submissions = 1;

  @Test
  public void drainOfALostWorkerWaitsWhileTheOthersAreBackWithEmptyDisks() {
    start(1, 1, 3);
    counters.cluster.controllers().getFirst().disk().health().setFreeBytes(0);
    counters.worker(2).cutPower();
    counters.runFor(15);
    List<Machine> emptied = List.of(counters.worker(0), counters.worker(1));
    List.of("sweep", "replicate").forEach(it -> emptied.getFirst().delayTasks(it, 20 * SECOND));
    emptied.forEach(Machine::cutPower);
    emptied.forEach(worker -> worker.disk().erase());
    counters.cluster.start(emptied.getFirst());
    counters.runFor(15);

    BooleanSupplier drained = beginDrain(counters.worker(2));
    counters.runFor(60);

    assertThat(drained.getAsBoolean()).isFalse();
    counters.cluster.start(counters.worker(1));
    counters.cluster.start(counters.worker(2));
    counters.requireEveryUpdate();
  }

  @Test
  void updateWaitsUntilARestartedHolderHasFoundItsFiles() {
    start(1, 1, 3);
    counters.worker(2).cutPower();
    counters.update(5);
    Machine standIn = counters.cluster.controllers().getFirst();
    standIn.delayTasks("sweep", 30 * SECOND);
    standIn.cutPower();
    CountersCluster.filesOn(standIn).forEach(standIn.disk()::lose);
    counters.cluster.start(standIn);

    counters.update(1);

    assertThat(files()).allMatch(file -> holdersWith(file).size() == 3);
  }

  @Test
  public void firstOfFourLostWorkersStillCountsOnceTheOthersAreDrained() {
    start(1, 1, 6);
    for (int worker = 2; worker < 6; worker++) {
      counters.worker(worker).cutPower();
      counters.update(1);
      counters.runFor(12);
    }
    IntStream.range(3, 6).forEach(each -> counters.await(beginDrain(counters.worker(each))));
    counters.update(1);

    counters.loseDisks(List.of(counters.worker(0), counters.worker(1)));

    counters.requireEveryUpdate();
  }

  @Test
  void drainOfAWorkerThatDiedDuringItCanBeRepeated() {
    start(1, 1, 3);
    counters.cluster.workers().forEach(worker -> worker.delayTasks("replicate", 5 * SECOND));
    publish();
    var _ = beginDrain(counters.worker(2));
    counters.runFor(1);
    counters.worker(2).cutPower();
    counters.runFor(40);

    assertThat(counters.ask(new Request.Drain("worker-2"))).isEqualTo(new Reply.Accepted());
  }

  @Test
  public void repairBesideTwoLostWorkersKeepsTheirCopiesOfATableWithoutAThirdDisk() {
    start(1, 1, 4);
    publish();
    counters.cluster.controllers().getFirst().disk().health().setFreeBytes(0);
    List<Machine> off = List.of(counters.worker(2), counters.worker(3));
    off.forEach(Machine::cutPower);
    counters.runFor(60);

    counters.loseDisks(List.of(counters.worker(0), counters.worker(1)));
    off.forEach(counters.cluster::start);

    counters.await(this::isEveryFileOnThreeWorkers);
  }

  @Test
  void drainOfOneOfTwoLostWorkersWaitsForThatOfTheOtherWithoutAThirdDisk() {
    start(1, 1, 4);
    publish();
    counters.cluster.controllers().getFirst().disk().health().setFreeBytes(0);
    List<Machine> off = List.of(counters.worker(2), counters.worker(3));
    off.forEach(Machine::cutPower);
    counters.runFor(30);

    BooleanSupplier first = beginDrain(off.getFirst());
    counters.runFor(60);
    assertThat(first.getAsBoolean()).isFalse();
    assertThat(files()).allMatch(file -> holdersWith(file).size() >= 3);
    counters.await(beginDrain(off.getLast()));
    counters.await(first);

    counters.update(1);
    assertThat(files()).allMatch(file -> holdersWith(file).size() >= 2);
  }

  @Test
  public void tableKeepsAControllersCopyWhenOneOfTwoLostWorkersReturns() {
    start(1, 3, 3);
    counters.worker(1).cutPower();
    counters.worker(2).cutPower();
    counters.runFor(12);
    publish();
    counters.cluster.start(counters.worker(1));
    counters.runFor(60);

    counters.loseDisks(List.of(counters.worker(0), counters.worker(1)));
    counters.cluster.start(counters.worker(2));

    counters.await(this::isEveryFileOnThreeWorkers);
  }

  @Test
  void tablesCopyOnAControllerThatDiesIsMadeAgain() {
    start(1, 3, 3);
    counters.worker(2).cutPower();
    publish();
    Machine standIn =
        holdersWith(files().getLast()).stream()
            .filter(counters.cluster.controllers()::contains)
            .findAny()
            .orElseThrow();

    standIn.cutPower();
    standIn.disk().erase();

    counters.await(() -> files().stream().allMatch(file -> holdersWith(file).size() == 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "hung"})
  void tableIsPublishedOnThreeDisksThoughOneWorkersDiskFails(String fate) {
    start(1, 1, 3);
    if (fate.equals("full")) {
      var _ = counters.worker(2).disk().health().fill();
    } else {
      counters.worker(2).disk().health().stall(1000 * SECOND);
    }

    publish();

    assertThat(files()).allMatch(file -> holdersWith(file).size() == 3);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("lostWorkersSeeds", 30));
  }

  /**
   * Chance never takes the last copy of a file. The operator trusts a drain, and erases that disk.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void nothingIsLostWhateverAnOperatorDoesAboutLostWorkers(long seed) {
    start(seed, seed % 2 == 0 ? 1 : 3, 3 + (int) (seed % 5));
    SeededRandom random = counters.world.random();
    publish();
    List<BooleanSupplier> updates = new ArrayList<>();
    Map<Machine, BooleanSupplier> drains = new HashMap<>();
    for (int step = random.between(10, 40); step > 0; step--) {
      Machine worker = random.among(counters.cluster.workers());
      Machine controller = random.among(counters.cluster.controllers());
      boolean isOff = worker.process().isEmpty();
      switch (random.below(10)) {
        case 0, 1, 2 -> worker.cutPower();
        case 3 -> restart(worker, false);
        case 4 -> restart(worker, true);
        case 5 -> restart(controller, false);
        case 6 -> controller.disk().health().setFreeBytes(random.oneIn(2) ? 0 : Long.MAX_VALUE);
        case 7 -> beginPublishing();
        default -> {
          if (isOff) {
            drains.computeIfAbsent(worker, this::beginDrain);
          }
        }
      }
      updates.add(counters.beginUpdate());
      counters.world.eventQueue().runFor(random.span(100 * MILLISECOND, 30 * SECOND));
      for (Machine each : counters.cluster.workers()) {
        if (each.process().isEmpty() && drains.getOrDefault(each, () -> false).getAsBoolean()) {
          each.disk().erase();
        }
      }
    }

    counters.cluster.workers().forEach(worker -> restart(worker, false));
    IntStream.range(0, 3).forEach(_ -> counters.cluster.addWorker());
    updates.forEach(counters::await);
    counters.requireEveryUpdate();
    counters.await(this::isEveryFileOnThreeWorkers);
  }

  private void start(long seed, int controllers, int workers) {
    counters =
        new CountersCluster(
            seed,
            controllers,
            workers,
            cluster -> {
              var _ = new OnlyADrainLowersCopies(cluster, damage);
              var _ = new SavedMeansDurable(cluster, damage);
            });
    counters.cluster.offer("publisher", () -> PUBLISHER);
    counters.runFor(3);
    counters.update(1);
  }

  private void restart(Machine machine, boolean mayErase) {
    machine.cutPower();
    counters.runFor(1);
    if (mayErase && files().stream().allMatch(file -> holdersWith(file).size() > 2)) {
      machine.disk().erase();
    }
    counters.cluster.start(machine);
  }

  private void publish() {
    Submission job = beginPublishing();
    counters.await(() -> job.state() == JobState.DONE);
  }

  private Submission beginPublishing() {
    String name = "table" + ++submissions;
    List<String> options = List.of("--publish=" + name);
    var spec =
        new JobSpec(
            name, submissions, "publisher", new byte[0], options, World.SHARED, 1, 0, "", 8, 0);
    var job = new Submission(counters.cluster, spec);
    job.submit();
    return job;
  }

  /** Returns whether it has ended, and the worker has been off ever since it began. */
  private BooleanSupplier beginDrain(Machine worker) {
    List<Reply> replies = new ArrayList<>();
    damage.noteDrain(worker);
    int boots = worker.boots();
    new SimulatedClient(counters.cluster, "operator-" + ++submissions, 2 * SECOND)
        .ask(new Request.Drain(worker.name()), replies::add);
    return () -> replies.contains(new Reply.Accepted()) && worker.boots() == boots;
  }

  private boolean isEveryFileOnThreeWorkers() {
    return files().stream()
        .allMatch(
            file -> holdersWith(file).stream().filter(counters.cluster::isWorker).count() >= 3);
  }

  /** Those of the job, and then those of the tables. */
  private List<Manifest.SavedFile> files() {
    return counters.cluster.ensemble().metadata().entrySet().stream()
        .filter(entry -> entry.getKey().matches("(checkpoint|table-manifest)-.*"))
        .sorted(Map.Entry.comparingByKey())
        .flatMap(entry -> Wire.decode(Manifest.class, entry.getValue()).files().stream())
        .toList();
  }

  private List<Machine> holdersWith(Manifest.SavedFile file) {
    return counters.cluster.machines().stream()
        .filter(
            it ->
                file.holders().contains(it.name())
                    || file.holders().contains(Holders.nameOfDisk(it.name())))
        .filter(
            it ->
                CountersCluster.filesOn(it).stream()
                    .anyMatch(at -> at.endsWith("/" + file.name().fileName())))
        .toList();
  }
}
