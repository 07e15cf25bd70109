package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.jobs.ledger.Ledger;
import tessera.protocol.ProcessExit;
import tessera.simulation.invariant.OutputIsWholeAndFinal;
import tessera.simulation.workload.LedgerWorkload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** Faults while the output is written cost only the parts of the workers that they strike. */
@Execution(ExecutionMode.CONCURRENT)
class OutputFaultsTest {
  private static final long SECOND = 1_000_000_000;
  private static final int WORKERS = 40;
  private static final int PARTS_EACH = 3;
  private static final int PARTS = PARTS_EACH * WORKERS;

  private static final int KEYS = 30 * PARTS;

  private int committed;
  private int begun;
  private final List<Cluster> clusters = new ArrayList<>();

  /** Like PageRank's, its last pass reads nothing from other workers, and so waits for none. */
  private static Program squares(Tables tables, Options options) {
    LongTable table = tables.longs("squares", Partitioner.hash(), Merge.sum());
    Output output = tables.output();
    Kernel<Codec.Nothing> fill =
        tables.kernel(
            "fill",
            partition -> {
              for (long key = partition.index(); key < KEYS; key += PARTS) {
                partition.of(table).update(key, key * key);
              }
            });
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition ->
                partition
                    .of(table)
                    .forEach((key, value) -> partition.of(output).add(key).add(value).endLine()));
    return controller -> {
      controller.round(fill);
      controller.pass(write);
    };
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 39})
  void survivorsOfADeathWriteNoPartTwice(int victim) {
    SingleJobRun.Ending ending = run(victim, cluster -> killAfterFirstPart(cluster, victim));

    assertThat(values(ending, "fault", "cause")).hasSize(1);
    assertThat(values(ending, "pass", "kept_parts"))
        .containsExactly(String.valueOf(PARTS - PARTS_EACH));
    assertThat(committed).isBetween(PARTS + 1, PARTS + PARTS_EACH);
  }

  /** The ledger's last pass reads from the dead worker, so some survivors' parts wait for it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 39})
  void survivorsThatWaitForADeadWorkerWriteNoPartTwice(int victim) {
    var size = new LedgerWorkload.Size(2, PARTS, 100, KEYS);
    var ledger = new SingleJobRun(Ledger::new, size.options(), Map.of());
    SingleJobRun.Ending ending =
        run(ledger, size.lines(), victim, cluster -> killAfterFirstPart(cluster, victim));

    assertThat(values(ending, "fault", "cause")).hasSize(1);
    assertThat(committed).isBetween(PARTS + 1, PARTS + PARTS_EACH);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void allWorkersThatCannotWriteAreLeftOutAtOnce(int seed) {
    List<Integer> cutOff = List.of(10 + seed, 20 + seed, 30 + seed, 36 + seed);
    SingleJobRun.Ending ending =
        run(seed, cluster -> cutOff.forEach(at -> cluster.workers().get(at).refuseSharedWrites()));

    assertThat(values(ending, "fault", "cause")).hasSize(1);
    assertThat(values(ending, "recovery", "workers")).containsExactly("36");
    assertThat(committed).isEqualTo(PARTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker", "leader", "all workers"})
  void faultLateInTheOutputRepeatsNoRoundAndNoFinishedPart(String victim) {
    var job = new SingleJobRun(() -> (tables, _) -> iteration(tables, victim), List.of(), Map.of());
    List<String> lines = LongStream.range(0, PARTS).mapToObj(key -> key + " 3").sorted().toList();
    SingleJobRun.Ending ending = run(job, lines, 1, clusters::add);

    assertThat(values(ending, "round", "round")).containsExactly("1", "2", "3");
    assertThat(values(ending, "pass", "kept_parts"))
        .containsAnyOf(String.valueOf(PARTS - 1), String.valueOf(PARTS));
    assertThat(begun).isLessThanOrEqualTo(PARTS + 1);
  }

  @Test
  void killsWithFinishedPartsBetweenThemNeverFailAJob() {
    Job job =
        (tables, _) -> {
          Output output = tables.output();
          var idle = tables.kernel("idle", _ -> {});
          var write =
              tables.kernel(
                  "write",
                  partition -> {
                    World world = clusters.getFirst().world();
                    for (long end = world.eventQueue().now() + SECOND / 4;
                        world.eventQueue().now() < end; ) {
                      world.compute();
                    }
                    partition.of(output).add(partition.index()).endLine();
                  });
          return controller -> {
            controller.expectRounds(1);
            controller.round(idle);
            controller.pass(write);
          };
        };

    SingleJobRun.Ending ending =
        new SingleJobRun(() -> job, List.of(), Map.of())
            .run(
                3,
                PARTS,
                1,
                stage -> {
                  clusters.add(stage.cluster());
                  onPartCommitted(
                      stage.cluster(),
                      worker -> {
                        if (++committed % 13 == 0) {
                          stage
                              .cluster()
                              .world()
                              .eventQueue()
                              .after(1, () -> killExecutors(worker));
                        }
                      });
                })
            .requireDone();

    assertThat(values(ending, "fault", "cause")).hasSizeGreaterThan(7);
    assertThat(Lines.ofParts(ending.files())).hasSize(PARTS).doesNotHaveDuplicates();
  }

  private static void killExecutors(Machine worker) {
    List.copyOf(worker.process().orElseThrow().children())
        .forEach(child -> child.end(new ProcessExit(ProcessExit.Cause.KILLED, "was killed")));
  }

  /** It ends before it expects to. The kernel that begins last waits, and is struck. */
  private Program iteration(Tables tables, String victim) {
    LongTable table = tables.longs("rounds", Partitioner.range(0, PARTS), Merge.sum());
    Output output = tables.output();
    var count =
        tables.kernel("count", partition -> partition.of(table).update(partition.index(), 1));
    var write =
        tables.kernel(
            "write",
            partition -> {
              if (++begun == PARTS) {
                strikeLater(clusters.getFirst(), victim);
              }
              partition
                  .of(table)
                  .forEach((key, value) -> partition.of(output).add(key).add(value).endLine());
            });
    return controller -> {
      controller.expectRounds(50);
      for (int round = 0; round < 3; round++) {
        controller.round(count);
      }
      controller.pass(write);
    };
  }

  private static void strikeLater(Cluster cluster, String victim) {
    World world = cluster.world();
    Machine own = world.currentMachine();
    List<Machine> struck =
        switch (victim) {
          case "worker" -> List.of(own);
          case "leader" -> cluster.controllers();
          default -> cluster.workers();
        };
    boolean[] over = {false};
    world
        .eventQueue()
        .after(
            2 * SECOND,
            () ->
                struck.forEach(
                    each -> {
                      each.cutPower();
                      cluster.start(each);
                    }));
    world.eventQueue().after(3 * SECOND, () -> over[0] = true);
    while (!over[0]) {
      world.compute();
    }
  }

  private SingleJobRun.Ending run(int seed, Consumer<Cluster> faults) {
    var squares = new SingleJobRun(() -> OutputFaultsTest::squares, List.of(), Map.of());
    List<String> lines =
        LongStream.range(0, KEYS).mapToObj(key -> key + " " + key * key).sorted().toList();
    return run(squares, lines, seed, faults);
  }

  private SingleJobRun.Ending run(
      SingleJobRun job, List<String> lines, int seed, Consumer<Cluster> faults) {
    SingleJobRun.Ending ending =
        job.run(
                WORKERS,
                PARTS,
                seed,
                stage -> {
                  var _ = new OutputIsWholeAndFinal(stage.cluster().world(), SingleJobRun.OUTPUT);
                  onPartCommitted(stage.cluster(), _ -> committed++);
                  faults.accept(stage.cluster());
                })
            .requireDone();
    assertThat(Lines.ofParts(ending.files())).isEqualTo(lines);
    return ending;
  }

  private static void killAfterFirstPart(Cluster cluster, int victim) {
    Machine doomed = cluster.workers().get(victim);
    onPartCommitted(
        cluster,
        machine -> {
          if (machine.equals(doomed)) {
            cluster.world().eventQueue().after(1, doomed::cutPower);
          }
        });
  }

  private static void onPartCommitted(Cluster cluster, Consumer<Machine> action) {
    cluster
        .world()
        .addObserver(
            new Observer() {
              @Override
              public void committed(Machine machine, Disk disk, String location) {
                if (location.startsWith(SingleJobRun.OUTPUT) && location.contains("/part-")) {
                  action.accept(machine);
                }
              }
            });
  }

  private static List<String> values(SingleJobRun.Ending ending, String kind, String field) {
    return ending.events().stream()
        .filter(event -> event.kind().equals(kind))
        .flatMap(event -> event.get(field).stream())
        .toList();
  }
}
