package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Partition;
import tessera.api.Program;
import tessera.jobs.ledger.Ledger;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

@Execution(ExecutionMode.CONCURRENT)
public class SlowMachinesTest {
  private static final int WORKERS = 12;
  private static final int PARTITIONS = 4 * WORKERS;
  private static final int ROUNDS = 40;

  /** Makes a round last for half a second. */
  private static final int WORK_A_KERNEL = 25;

  private final LedgerWorkload.Size size = new LedgerWorkload.Size(ROUNDS, WORKERS, 3, 100);

  private int workAfterLastPass;

  /** Round 0 stands for the start. The first worker is the root of the tree. */
  @ParameterizedTest
  @CsvSource({"processor,0,5", "processor,3,0", "link,0,0", "link,3,5", "bandwidth,3,5"})
  void slowMachineIsNamedAndLeftOut(String fault, int round, int victim) {
    SingleJobRun.Ending ending = run(stage -> from(round, stage, () -> slow(stage, victim, fault)));

    assertThat(verdicts(ending))
        .containsOnly("worker-" + victim + " " + fault.replace("bandwidth", "link"));
    assertThat(workersAfterChanges(ending)).first().isEqualTo(WORKERS - 1);
  }

  @ParameterizedTest
  @CsvSource({"processor", "link"})
  void jobWithoutCheckpointsStartsAgainWithoutASlowMachine(String fault) {
    try (World world = new World(new SeededRandom(1), Latencies.USUAL)) {
      Cluster cluster = new Cluster(world, ClusterShape.plain(WORKERS));
      cluster.offer(
          "job",
          () -> ledgerWith(_ -> IntStream.range(0, WORK_A_KERNEL).forEach(_ -> world.compute())));
      Submission job = submission(cluster, 1, size, SingleJobRun.OUTPUT, JobSpec.NEVER);
      job.onRound(3, () -> slow(new SingleJobRun.Stage(cluster, job), 5, fault));

      SingleJobRun.Ending ending = SingleJobRun.runToEnd(world, job).requireDone();

      assertThat(workersAfterChanges(ending)).containsExactly(WORKERS - 1);
      assertThat(ending.events()).noneMatch(event -> event.kind().equals("checkpoint"));
      assertThat(Lines.ofParts(ending.files())).isEqualTo(size.lines());
    }
  }

  @Test
  void machineThatIsNamedInTheLastPassCausesNoMove() {
    // Long enough for a checkpoint.
    workAfterLastPass = 400;
    SingleJobRun.Ending ending =
        run(stage -> from(ROUNDS, stage, () -> slow(stage, 5, "processor")));

    assertThat(verdicts(ending)).containsOnly("worker-5 processor");
    assertThat(workersAfterChanges(ending)).isEmpty();
  }

  @Test
  void machineThatHasRecoveredTakesPartInTheNextJob() {
    try (World world = new World(new SeededRandom(1), Latencies.USUAL)) {
      Cluster cluster = new Cluster(world, ClusterShape.plain(WORKERS));
      cluster.offer(
          "job",
          () -> ledgerWith(_ -> IntStream.range(0, WORK_A_KERNEL).forEach(_ -> world.compute())));
      cluster.workers().get(5).setSlowness(10);
      assertThat(verdicts(runToEnd(cluster, 1))).containsOnly("worker-5 processor");
      SingleJobRun.Ending stillSlow = runToEnd(cluster, 2);
      assertThat(workersAfterChanges(stillSlow)).containsExactly(WORKERS - 1);

      cluster.workers().get(5).setSlowness(1);
      SingleJobRun.Ending recovered = runToEnd(cluster, 3);

      assertThat(verdicts(recovered)).isEmpty();
      assertThat(workersAfterChanges(recovered)).isEmpty();
    }
  }

  @Test
  void slowDiskIsNamedAndCheckpointsGoAroundIt() {
    SingleJobRun.Ending ending = run(stage -> from(3, stage, () -> slow(stage, 5, "disk")));

    assertThat(verdicts(ending)).containsOnly("worker-5 disk");
    assertThat(ending.events()).noneMatch(event -> event.kind().equals("fault"));
    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("checkpoint"))
        .hasSizeGreaterThan(ROUNDS / 2);
  }

  @Test
  void threeMachinesThatAreSlowInDifferentWaysAreAllLeftOut() {
    SingleJobRun.Ending ending =
        run(
            stage ->
                from(
                    3,
                    stage,
                    () -> {
                      slow(stage, 7, "disk");
                      slowTwoMoreOnceOneIsNamed(stage);
                    }));

    assertThat(verdicts(ending))
        .containsOnly("worker-1 processor", "worker-4 link", "worker-7 disk");
    assertThat(workersAfterChanges(ending)).contains(WORKERS - 3);
  }

  /** Storage goes around a slow disk, so it is left out only by a move that has another reason. */
  private void slowTwoMoreOnceOneIsNamed(SingleJobRun.Stage stage) {
    if (stage.submission().events().stream()
        .anyMatch(event -> event.kind().equals("slow_machine"))) {
      slow(stage, 1, "processor");
      slow(stage, 4, "link");
    } else {
      stage
          .cluster()
          .world()
          .eventQueue()
          .after(100 * MILLISECOND, () -> slowTwoMoreOnceOneIsNamed(stage));
    }
  }

  @Test
  void anotherWorkerMayDieWhileASlowOneIsBeingLeftOut() {
    SingleJobRun.Ending ending =
        run(
            stage -> {
              from(3, stage, () -> slow(stage, 5, "link"));
              stage
                  .submission()
                  .onEvent(
                      event -> {
                        if (event.kind().equals("slow_machine")) {
                          stage.cluster().workers().get(6).cutPower();
                        }
                      });
            });

    assertThat(ending.events()).noneMatch(event -> event.kind().equals("checkpoint_lost"));
    assertThat(workersAfterChanges(ending)).contains(WORKERS - 2);
  }

  @Test
  void clusterThatIsSlowEverywhereLosesNobody() {
    SingleJobRun.Ending ending =
        run(
            stage -> {
              List<Machine> workers = stage.cluster().workers();
              for (int worker = 0; worker < WORKERS; worker++) {
                // Healthy machines differ by up to a factor of two.
                workers.get(worker).setSlowness(worker == 3 ? 8 : 4);
                workers.get(worker).setLag(60 * MILLISECOND);
                workers.get(worker).disk().health().setSlowness(worker == 4 ? 80 : 40);
              }
            });
    assertThat(verdicts(ending)).isEmpty();
    assertThat(workersAfterChanges(ending))
        .as("worker-3 only gets a smaller share")
        .hasSizeLessThanOrEqualTo(2)
        .allMatch(workers -> workers == WORKERS);
    assertThat(ending.events()).noneMatch(event -> event.kind().equals("recovery"));
  }

  /** As when workers share one machine, or one storage network. */
  @Test
  void stallOfAllDisksAtOnceBlamesNobody() {
    SingleJobRun.Ending ending =
        run(
            stage ->
                from(
                    10,
                    stage,
                    () ->
                        stage
                            .cluster()
                            .workers()
                            .forEach(each -> each.disk().health().stall(8000 * MILLISECOND))));

    assertThat(verdicts(ending)).isEmpty();
  }

  @Test
  public void ownerOfAHeavyPartitionIsReportedAsSlowestButNotBlamed() {
    SingleJobRun.Ending ending =
        run(
            _ -> {},
            (stage, partition) -> compute(stage, partition.index() == 9 ? 16 * WORK_A_KERNEL : 0));

    assertThat(verdicts(ending)).isEmpty();
    assertThat(workersAfterChanges(ending))
        .as("only its light partitions may move, once")
        .isIn(List.of(), List.of(WORKERS));
    assertThat(ending.events()).noneMatch(event -> event.kind().equals("recovery"));
    // Members are in name order, and have four partitions each.
    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("round") || event.kind().equals("pass"))
        .extracting(event -> event.get("slowest_worker").orElseThrow())
        .containsOnly("worker-10");
  }

  /** Passes only while its bug shows: the machine gets all the processor time that it asks for. */
  @Test
  @Tag("known-bug")
  void machineWithATenthOfTheClockSpeedIsNamed() {
    SingleJobRun.Ending ending =
        run(
            _ -> {},
            (stage, _) -> {
              Machine machine = stage.cluster().world().currentMachine();
              compute(stage, machine.name().equals("worker-5") ? 9 * WORK_A_KERNEL : 0);
            });

    assertThat(workersAfterChanges(ending)).as("a batch job gives it less work").isNotEmpty();
    assertThat(verdicts(ending)).isEmpty();
  }

  @Test
  void jobThatRunsOutOfMemoryWithoutASlowWorkerTakesItBack() {
    AtomicBoolean ranOut = new AtomicBoolean();
    SingleJobRun.Ending ending =
        run(
            stage -> from(3, stage, () -> slow(stage, 5, "processor")),
            (stage, _) -> {
              List<Integer> workers = workersAfterChanges(stage.submission().events());
              if (workers.equals(List.of(WORKERS - 1)) && !ranOut.getAndSet(true)) {
                throw new OutOfMemoryError("Java heap space");
              }
            });

    assertThat(workersAfterChanges(ending)).containsExactly(WORKERS - 1, WORKERS);
  }

  private SingleJobRun.Ending run(Consumer<SingleJobRun.Stage> prepare) {
    return run(prepare, (_, _) -> {});
  }

  private SingleJobRun.Ending run(
      Consumer<SingleJobRun.Stage> prepare,
      BiConsumer<SingleJobRun.Stage, Partition> beforeEachKernel) {
    AtomicReference<SingleJobRun.Stage> staged = new AtomicReference<>();
    Consumer<Partition> before =
        partition -> {
          SingleJobRun.Stage stage = Objects.requireNonNull(staged.get());
          compute(stage, WORK_A_KERNEL);
          beforeEachKernel.accept(stage, partition);
        };
    Job job =
        (tables, options) -> {
          Program ledger = ledgerWith(before).declare(tables, options);
          return controller -> {
            ledger.run(controller);
            compute(Objects.requireNonNull(staged.get()), workAfterLastPass);
          };
        };
    SingleJobRun.Ending ending =
        new SingleJobRun(() -> job, size.options(), Map.of())
            .run(WORKERS, PARTITIONS, 1, prepare.andThen(staged::set))
            .requireDone();
    assertThat(Lines.ofParts(ending.files())).isEqualTo(size.lines());
    return ending;
  }

  /** Runs a job that is shorter than a probation. */
  private static SingleJobRun.Ending runToEnd(Cluster cluster, int number) {
    var size = new LedgerWorkload.Size(6, WORKERS, 3, 100);
    Submission job = submission(cluster, number, size, SingleJobRun.OUTPUT + number, 1);
    return SingleJobRun.runToEnd(cluster.world(), job).requireDone();
  }

  private static Submission submission(
      Cluster cluster, int number, LedgerWorkload.Size size, String output, int checkpointEvery) {
    List<String> arguments = new ArrayList<>(size.options());
    arguments.addAll(List.of("--output", output));
    JobSpec spec =
        new JobSpec(
            "job-" + number,
            number,
            "job",
            new byte[0],
            arguments,
            World.SHARED,
            WORKERS,
            checkpointEvery,
            "",
            PARTITIONS,
            0);
    return new Submission(cluster, spec);
  }

  private static void compute(SingleJobRun.Stage stage, int units) {
    for (int unit = 0; unit < units; unit++) {
      stage.cluster().world().compute();
    }
  }

  private static Job ledgerWith(Consumer<Partition> before) {
    return Interception.of(
        new Ledger(),
        (method, arguments) -> {
          if (method.equals("kernel")) {
            arguments[2] = preceded((Kernel.Body<?>) arguments[2], before);
          }
        });
  }

  private static <A> Kernel.Body<A> preceded(Kernel.Body<A> body, Consumer<Partition> before) {
    return (partition, argument) -> {
      before.accept(partition);
      body.run(partition, argument);
    };
  }

  private static void from(int round, SingleJobRun.Stage stage, Runnable fault) {
    if (round == 0) {
      fault.run();
    } else {
      stage.submission().onRound(round, fault);
    }
  }

  private static void slow(SingleJobRun.Stage stage, int worker, String fault) {
    Machine machine = stage.cluster().workers().get(worker);
    switch (fault) {
      case "processor" -> machine.setSlowness(10);
      case "link" -> machine.setLag(200 * MILLISECOND);
      case "bandwidth" -> machine.setBandwidth(10_000);
      case "disk" -> machine.disk().health().setSlowness(4000);
      default -> throw new IllegalArgumentException(fault);
    }
  }

  private static List<String> verdicts(SingleJobRun.Ending ending) {
    return ending.events().stream()
        .filter(event -> event.kind().equals("slow_machine"))
        .map(event -> event.get("worker").orElseThrow() + " " + event.get("resource").orElseThrow())
        .toList();
  }

  private static List<Integer> workersAfterChanges(SingleJobRun.Ending ending) {
    return workersAfterChanges(ending.events());
  }

  private static List<Integer> workersAfterChanges(List<Event> events) {
    return events.stream()
        .filter(event -> event.kind().equals("moved") || event.kind().equals("recovery"))
        .map(event -> Integer.parseInt(event.get("workers").orElseThrow()))
        .toList();
  }
}
