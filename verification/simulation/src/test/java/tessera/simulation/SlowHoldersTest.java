package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.core.shuffle.ShuffleSettings;
import tessera.core.store.Manifest;
import tessera.core.store.StoreCopy;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.Event;
import tessera.protocol.Wire;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** Checkpoints stay off the machines that lag in the rounds, and are as safe for it. */
class SlowHoldersTest {
  private static final String LINKS = "/shared/links";
  private static final int PARTITIONS = 72;

  /** Rounds then last long enough to be measured singly. */
  private static final int USUAL_SLOWNESS = 10;

  private static final List<String> OPTIONS = List.of("--input", LINKS, "--iterations", "14");
  private static final Map<String, byte[]> FILES = Map.of(LINKS, links());
  private static final List<String> CLEAN =
      Lines.ofParts(
          new SingleJobRun(PageRank::new, OPTIONS, FILES)
              .run(1, PARTITIONS, 1, _ -> {})
              .requireDone()
              .files());

  private Runnable compute = () -> {};
  private Runnable write = () -> {};
  private String store = "";
  private final Set<Long> copied = new HashSet<>();
  private final List<Manifest> recorded = new ArrayList<>();
  private Consumer<Manifest> onRecorded = _ -> {};

  /** Groups of six drop a stripe, and those of five take a spare. */
  @ParameterizedTest
  @ValueSource(ints = {6, 10, 12})
  void slowMemberHoldsOnlyItsOwnFile(int workers) {
    run(workers, 0, 1, cluster -> cluster.workers().get(1).setSlowness(3 * USUAL_SLOWNESS));

    assertThat(settled().files())
        .hasSizeGreaterThanOrEqualTo(workers - 1)
        .allMatch(file -> file.isStriped() && file.holders().size() >= 5)
        .allMatch(file -> file.holders().indexOf("worker-1") <= 0);
  }

  @Test
  void evenMembersAllHoldStripes() {
    run(12, 0, 1, _ -> {});

    assertThat(settled().files()).hasSize(12).allMatch(file -> file.holders().size() == 6);
  }

  @Test
  void storeGetsOnlySomeOfABatchJobsLargeCheckpoints() {
    store = World.SHARED + "/store";
    run(6, 0, 1, _ -> {});

    assertThat(recorded).hasSizeGreaterThanOrEqualTo(12);
    assertThat(copied).hasSizeBetween(2, recorded.size() / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 90})
  void storeGetsTheLastCheckpointOnlyBesideALongOutput(int outputSeconds) {
    store = World.SHARED + "/store";
    long nanos = outputSeconds * EventQueue.SECOND * 6 / PARTITIONS / USUAL_SLOWNESS;
    run(6, 0, 1, cluster -> write = () -> cluster.world().compute(nanos));

    assertThat(recorded.getLast().round()).isEqualTo(14);
    assertThat(copied.contains(14L)).isEqualTo(outputSeconds > 30);
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 16);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyTwoHoldersCanBeLostWhicheverMembersLag(int seed) {
    Random random = new Random(31L * seed);
    int lossAfter = random.nextInt(4, 8);
    List<Event> events =
        run(
            random.nextInt(4, 15),
            random.nextBoolean() ? 0 : random.nextInt(2, 8),
            seed,
            cluster -> {
              cluster.workers().stream()
                  .filter(_ -> random.nextInt(3) == 0)
                  .forEach(worker -> worker.setSlowness(USUAL_SLOWNESS * random.nextInt(2, 6)));
              onRecorded =
                  manifest -> {
                    if (recorded.size() == lossAfter) {
                      cluster
                          .world()
                          .eventQueue()
                          .after(0, () -> loseTwo(cluster, manifest, random));
                    }
                  };
            });

    // A loss at the checkpoint before a move is reported as that move.
    long savedRound = recorded.get(lossAfter - 1).round();
    assertThat(events)
        .noneMatch(event -> event.kind().equals("checkpoint_lost"))
        .anyMatch(event -> Long.parseLong(event.get("from_round").orElse("0")) >= savedRound);
    assertThat(recorded.subList(0, lossAfter))
        .flatExtracting(Manifest::files)
        .allMatch(file -> file.copiesAmong(Set.copyOf(file.holders())) == 3);
  }

  private static void loseTwo(Cluster cluster, Manifest manifest, Random random) {
    List<String> holders =
        new ArrayList<>(manifest.files().get(random.nextInt(manifest.files().size())).holders());
    Collections.shuffle(holders, random);
    for (Machine worker : cluster.workers()) {
      if (holders.subList(0, 2).contains(cluster.nameOf(worker))) {
        worker.kill();
        worker.disk().erase();
      }
    }
  }

  /** The first checkpoint that begins after the leader has heard of several rounds. */
  private Manifest settled() {
    return recorded.stream().filter(each -> each.round() >= 5).findFirst().orElseThrow();
  }

  private List<Event> run(int workers, int racks, long seed, Consumer<Cluster> prepare) {
    // A narrow window makes the cells small, so that every file is striped.
    var narrow = new ShuffleSettings(3, 80, 64, 300, ShuffleSettings.DEFAULT.costs());
    SingleJobRun.Ending ending =
        new SingleJobRun(this::job, OPTIONS, FILES)
            .run(
                new ClusterShape(1, workers, 1, racks, 2 * EventQueue.SECOND, narrow),
                PARTITIONS,
                seed,
                stage -> {
                  stage.cluster().world().keepKernelsSteady();
                  stage.cluster().workers().forEach(worker -> worker.setSlowness(USUAL_SLOWNESS));
                  compute = stage.cluster().world()::compute;
                  stage.submission().replace(stage.submission().spec().withStore(store));
                  stage.cluster().world().addObserver(new Manifests());
                  prepare.accept(stage.cluster());
                });
    assertThat(Lines.ofParts(ending.requireDone().files())).isEqualTo(CLEAN);
    return ending.events();
  }

  private Job job() {
    return Interception.of(
        new PageRank(),
        (method, arguments) -> {
          if (method.equals("kernel")) {
            arguments[2] = takingTime((Kernel.Body<?>) arguments[2], arguments[0].equals("write"));
          }
        });
  }

  private <A> Kernel.Body<A> takingTime(Kernel.Body<A> body, boolean writes) {
    return (partition, argument) -> {
      compute.run();
      if (writes) {
        write.run();
      }
      body.run(partition, argument);
    };
  }

  private final class Manifests implements Observer {
    @Override
    public void recorded(Machine leader, Map<String, byte[]> puts, Set<String> deletes) {
      puts.forEach(
          (key, value) -> {
            if (key.startsWith("checkpoint-")) {
              recorded.add(Wire.decode(Manifest.class, value));
              onRecorded.accept(recorded.getLast());
            } else if (key.startsWith(StoreCopy.KEY)) {
              Wire.decode(StoreCopy.Recorded.class, value)
                  .copy()
                  .ifPresent(copy -> copied.add(copy.round()));
            }
          });
    }
  }

  private static byte[] links() {
    Random random = new Random(1);
    return IntStream.range(0, 12_000)
        .mapToObj(_ -> random.nextInt(4000) + " " + random.nextInt(4000) + "\n")
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }
}
