package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochMessage.StepKind;
import tessera.protocol.Event;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;

/** What a recovery or a move keeps off its critical path. */
class RecoveryPathTest {
  private static final int WORKERS = 8;
  private static final int PARTITIONS = 32;
  private static final Map<String, byte[]> FILES = links();
  private static final List<String> OPTIONS =
      List.of("--input=links", "--iterations=8", "--ids=text");
  private static final List<String> CLEAN =
      Lines.ofParts(
          new SingleJobRun(PageRank::new, OPTIONS, FILES)
              .run(1, PARTITIONS, 1, _ -> {})
              .requireDone()
              .files());

  private Cluster cluster;
  private Submission job;

  /** What the leader has sent down the tree, in the latest epoch. */
  private final List<EpochMessage> orders = new ArrayList<>();

  private final Set<Long> stepsWithBatches = new HashSet<>();
  private Consumer<EpochMessage> onOrder = _ -> {};

  @Test
  void restoreStepReadsNothingAfterASlowReload() {
    List<Runnable> repairs = new ArrayList<>();
    onOrder =
        order -> {
          if (is(order, StepKind.RESTORE) && !events("fault").isEmpty()) {
            cluster.workers().forEach(each -> repairs.add(each.disk().health().failReads()));
          } else if (is(order, StepKind.ROUND)) {
            repairs.forEach(Runnable::run);
          }
        };

    run(() -> job.onRound(4, this::killWithSlowReload));

    assertThat(repairs).hasSize(WORKERS);
    assertThat(events("fault")).hasSize(1);
    assertThat(events("bad_copy")).isEmpty();
    assertThat(values("recovery", "from_round")).singleElement().isNotEqualTo("0");
  }

  @Test
  void survivorWhoseDiskFailsMeanwhileIsRestoredFromOthers() {
    List<Runnable> repairs = new ArrayList<>();
    onOrder =
        order -> {
          if (order instanceof EpochMessage.RestoreEarly && repairs.isEmpty()) {
            repairs.add(cluster.workers().get(5).disk().health().failReads());
          } else if (is(order, StepKind.ROUND)) {
            repairs.forEach(Runnable::run);
          }
        };

    run(() -> job.onRound(4, this::killWithSlowReload));

    assertThat(values("bad_copy", "holder")).contains("worker-5");
    assertThat(values("recovery", "from_round")).singleElement().isNotEqualTo("0");
  }

  @Test
  void onlyKeysAndRepliesExchangeCountsInTheSetUpOfAMove() {
    run(() -> job.onRound(2, this::giveNotice));

    assertThat(events("moved")).hasSize(1);
    assertThat(orders)
        .filteredOn(
            order ->
                order instanceof EpochMessage.Command command
                    && !command.kind().isRound()
                    && stepsWithBatches.contains(command.step()))
        .hasSize(2);
  }

  @Test
  void moveThatALoadHasBegunToPrepareIsPreparedAgainForTheRounds() {
    List<Boolean> loaded = new ArrayList<>();
    onOrder =
        order -> {
          if (order instanceof EpochMessage.Prepare prepare) {
            loaded.add(prepare.loaded());
          }
        };

    runWithSlowLoad(
        SECOND,
        () -> {
          cluster.workers().forEach(each -> each.delayTasks("hand over", 3 * SECOND));
          after(SECOND / 2, this::giveNotice);
        });

    assertThat(loaded).containsExactly(false, true);
    assertThat(events("fault")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 7", "2, 9"})
  void recoveryTakesColdNewcomersOnlyIfTheyAreMany(int newcomers, String members) {
    run(
        () ->
            job.onRound(
                7,
                () -> {
                  if (cluster.workers().size() == WORKERS) {
                    IntStream.range(0, newcomers).forEach(_ -> cluster.addWorker());
                    cluster.workers().get(1).cutPower();
                  }
                }));

    assertThat(values("recovery", "workers")).containsExactly(members);
  }

  @Test
  void workerThatIsNamedSlowKeepsItsResultsThroughAnothersDeathInTheLoad() {
    runWithSlowLoad(
        20 * SECOND,
        () -> {
          cluster.workers().get(5).disk().health().setSlowness(4000);
          after(15 * SECOND, cluster.workers().get(1)::kill);
        });

    assertThat(values("slow_machine", "worker")).contains("worker-5");
    assertThat(values("recovery", "workers")).containsExactly("7");
  }

  private void killWithSlowReload() {
    if (events("fault").isEmpty()) {
      slowInput(3 * SECOND);
      cluster.workers().get(1).kill();
    }
  }

  private void giveNotice() {
    Machine leaver = cluster.workers().get(1);
    cluster.giveNotice(leaver, Duration.ofSeconds(30), _ -> CountingCluster.takeAway(leaver));
  }

  private void slowInput(long nanos) {
    cluster.world().shared().health().stallUnder("/shared/links", nanos);
  }

  private void after(long nanos, Runnable action) {
    cluster.world().eventQueue().after(nanos, action);
  }

  /** The action runs as the load begins, whose input then hangs for a while. */
  private void runWithSlowLoad(long nanos, Runnable action) {
    AtomicBoolean begun = new AtomicBoolean();
    onOrder =
        onOrder.andThen(
            order -> {
              if (is(order, StepKind.LOAD) && !begun.getAndSet(true)) {
                slowInput(nanos);
                action.run();
              }
            });
    run(() -> {});
  }

  private void run(Runnable prepare) {
    SingleJobRun.Ending ending =
        new SingleJobRun(this::slowedPageRank, OPTIONS, FILES)
            .run(
                WORKERS,
                PARTITIONS,
                1,
                stage -> {
                  cluster = stage.cluster();
                  job = stage.submission();
                  cluster.world().addObserver(new Orders());
                  prepare.run();
                });
    assertThat(Lines.ofParts(ending.requireDone().files())).isEqualTo(CLEAN);
  }

  private Job slowedPageRank() {
    return Interception.of(
        new PageRank(),
        (method, arguments) -> {
          if (method.equals("kernel")) {
            arguments[2] = takingTime((Kernel.Body<?>) arguments[2]);
          }
        });
  }

  private <A> Kernel.Body<A> takingTime(Kernel.Body<A> body) {
    return (partition, argument) -> {
      cluster.world().compute(SECOND / 4);
      body.run(partition, argument);
    };
  }

  private List<Event> events(String kind) {
    return job.events().stream().filter(event -> event.kind().equals(kind)).toList();
  }

  private List<String> values(String kind, String field) {
    return events(kind).stream().map(event -> event.get(field).orElseThrow()).toList();
  }

  private static boolean is(EpochMessage order, StepKind kind) {
    return order instanceof EpochMessage.Command command && command.kind() == kind;
  }

  private static Map<String, byte[]> links() {
    Random random = new Random(1);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < 16; file++) {
      StringBuilder lines = new StringBuilder();
      for (int source = file; source < 2000; source += 16) {
        lines.append(source).append('\t').append(random.nextInt(2000)).append('\n');
      }
      files.put("/shared/links/" + file, lines.toString().getBytes(UTF_8));
    }
    return files;
  }

  private final class Orders implements Observer {
    @Override
    public void sent(Machine from, Machine to, ByteBuffer frame) {
      if (!(Frames.decode(frame).message() instanceof Message.Envelope envelope)
          || envelope.body().isEmpty()) {
        return;
      }
      EpochMessage message = envelope.body().get();
      if (message instanceof EpochMessage.Batch batch) {
        stepsWithBatches.add(batch.step());
      } else if (cluster.controllers().contains(from)) {
        if (message instanceof EpochMessage.Begin) {
          orders.clear();
          stepsWithBatches.clear();
        }
        orders.add(message);
        after(0, () -> onOrder.accept(message));
      }
    }
  }
}
