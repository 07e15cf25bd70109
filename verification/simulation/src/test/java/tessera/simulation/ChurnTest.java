package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.simulation.StoredLoadTest.linesOf;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.Event;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** PageRank on workers that are taken away sooner than it can recover, or move off them. */
class ChurnTest {
  private static final int WORKERS = 8;
  private static final int PARTITIONS = 64;
  private static final int DEATHS = 12;
  private static final String LINKS = World.SHARED + "/links";

  private final List<EpochPlan> plans = new ArrayList<>();
  private int deaths;

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void thirdDeathInALoadFindsCopiesAndSoDoAllLaterOnes(String ids) {
    SingleJobRun.Ending ending =
        run(
            ids,
            3,
            stage ->
                killInEachRecovery(
                    stage.cluster(),
                    () -> {
                      if (deaths == 3) {
                        // A task that read any of it would now fail the job.
                        Disk shared = stage.cluster().world().shared();
                        shared.filesUnder(LINKS).forEach(shared::corrupt);
                      }
                    }));

    assertThat(deaths).isEqualTo(DEATHS);
    assertThat(linesOf(ending)).isEqualTo(linesOf(run(ids, 3, _ -> {})));
  }

  @Test
  void recoveryFromFrequentLossesDoesNotWaitForAnExecutorToStart() {
    run(
        "numbers",
        20,
        stage -> {
          Cluster cluster = stage.cluster();
          onOrder(cluster, this::notePlan);
          cluster.workers().forEach(each -> slowSteps(cluster, each));
          stage.submission().onRound(2, cluster.workers().get(1)::kill);
          stage.submission().onRound(9, () -> addWorkerAndKillWhileItStarts(cluster));
        });

    assertThat(plans)
        .extracting(plan -> plan.members().size())
        .startsWith(WORKERS, WORKERS - 1, WORKERS - 2);
  }

  private static void addWorkerAndKillWhileItStarts(Cluster cluster) {
    if (cluster.workers().size() == WORKERS) {
      cluster.addWorker();
      Machine newcomer = cluster.workers().getLast();
      cluster.controllers().getFirst().setDelayTo(newcomer, 3 * SECOND / 2);
      killOnceItHasAChild(cluster, newcomer);
    }
  }

  private static void killOnceItHasAChild(Cluster cluster, Machine newcomer) {
    if (newcomer.process().orElseThrow().children().stream()
        .anyMatch(child -> child.job().equals("job"))) {
      cluster.workers().get(2).kill();
    } else {
      cluster
          .world()
          .eventQueue()
          .after(SECOND / 100, () -> killOnceItHasAChild(cluster, newcomer));
    }
  }

  private void notePlan(EpochMessage order) {
    if (order instanceof EpochMessage.Begin begin) {
      plans.add(begin.plan());
    }
  }

  /** Steps then take longer than copying between workers, as they do with real input. */
  private static void slowSteps(Cluster cluster, Machine worker) {
    cluster.controllers().getFirst().setDelayTo(worker, SECOND / 5);
  }

  /** An owner dies just before each load or recovery would end. Its replacement comes later. */
  private void killInEachRecovery(Cluster cluster, Runnable afterDeath) {
    SeededRandom random = new SeededRandom(1);
    cluster.workers().forEach(each -> slowSteps(cluster, each));
    onOrder(
        cluster,
        order -> {
          notePlan(order);
          if (order instanceof EpochMessage.Begin) {
            if (cluster.workers().size() < WORKERS + deaths) {
              cluster.addWorker();
              slowSteps(cluster, cluster.workers().getLast());
            }
          } else if (order instanceof EpochMessage.Command command
              && command.kind() == EpochMessage.StepKind.RESTORE
              && deaths < DEATHS) {
            String owner = ownerOf(random.below(PARTITIONS), plans.size() - 1);
            cluster.workers().stream()
                .filter(each -> cluster.nameOf(each).equals(owner))
                .forEach(Machine::kill);
            deaths++;
            afterDeath.run();
          }
        });
  }

  private String ownerOf(int partition, int epoch) {
    return plans.get(epoch).nameOf(plans.get(epoch).owners()[partition]);
  }

  @Test
  void moveEndsWithinAShortGraceThoughItsPreparationDoesNot() {
    SingleJobRun.Ending ending = runWithNotice(Duration.ofSeconds(8), _ -> {});

    assertThat(ending.events()).extracting(Event::kind).contains("moved").doesNotContain("fault");
  }

  @Test
  void killDuringThePreparationRepeatsAtMostOneRound() {
    SingleJobRun.Ending ending = runWithNotice(Duration.ofSeconds(25), Machine::kill);

    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("recovery"))
        .extracting(event -> event.get("repeated_rounds").orElseThrow())
        .isNotEmpty()
        .isSubsetOf("0", "1");
  }

  /** A worker gets notice after round 2, and is slow to hand its partitions over. */
  private static SingleJobRun.Ending runWithNotice(Duration grace, Consumer<Machine> afterRound9) {
    return run(
        "numbers",
        40,
        stage -> {
          Cluster cluster = stage.cluster();
          Machine leaver = cluster.workers().getLast();
          cluster.workers().forEach(each -> slowSteps(cluster, each));
          stage.submission().replace(savingSeldom(stage.submission().spec()));
          leaver.delayTasks("prepare", 60 * SECOND);
          stage.submission().onRound(2, () -> cluster.giveNotice(leaver, grace, _ -> {}));
          stage.submission().onRound(9, () -> afterRound9.accept(leaver));
        });
  }

  private static JobSpec savingSeldom(JobSpec usual) {
    return new JobSpec(
        "job",
        1,
        "job",
        new byte[0],
        usual.arguments(),
        World.SHARED,
        WORKERS,
        20,
        "",
        PARTITIONS,
        0);
  }

  /** Tells of each message from the leader to an epoch, before that arrives. */
  private static void onOrder(Cluster cluster, Consumer<EpochMessage> action) {
    Set<List<Long>> seen = new HashSet<>();
    cluster
        .world()
        .addObserver(
            new Observer() {
              @Override
              public void sent(Machine from, Machine to, ByteBuffer frame) {
                if (cluster.controllers().contains(from)
                    && cluster.isWorker(to)
                    && Frames.decode(frame.duplicate()).message() instanceof Message.Envelope sent
                    && sent.body().isPresent()
                    && seen.add(List.of(sent.epoch(), sent.sequence()))) {
                  cluster.world().eventQueue().after(0, () -> action.accept(sent.body().get()));
                }
              }
            });
  }

  private static SingleJobRun.Ending run(
      String ids, int rounds, Consumer<SingleJobRun.Stage> faults) {
    List<String> options = List.of("--input=links", "--iterations=" + rounds, "--ids=" + ids);
    return new SingleJobRun(PageRank::new, options, StoredLoadTest.files(ids.equals("text")))
        .run(WORKERS, PARTITIONS, 1, faults)
        .requireDone();
  }
}
