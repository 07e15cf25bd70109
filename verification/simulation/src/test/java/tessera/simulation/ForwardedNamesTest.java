package tessera.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.simulation.StoredLoadTest.linesOf;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.core.shuffle.ShuffleSettings;
import tessera.jobs.pagerank.PageRank;
import tessera.simulation.fault.LoadSteps;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Disk;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Loads of text ids that are large enough to be forwarded, under random deaths and slowness. */
class ForwardedNamesTest {
  private static final int WORKERS = 4;

  /** The smallest heap settles what a large load is. */
  private static final long SMALL_HEAP_BYTES = 3 << 20;

  private static final String STORE = World.SHARED + "/store";
  private static final Map<String, byte[]> FILES = files();
  private static final List<String> RANKS = linesOf(run(0, _ -> {}));

  private boolean piloted;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ranksAreThoseOfALoadThatForwardsNothing(long seed) {
    SingleJobRun.Ending ending =
        run(
            seed,
            stage -> {
              Cluster cluster = stage.cluster();
              cluster.addWorker(Cluster.MEMORY_BYTES, SMALL_HEAP_BYTES);
              cluster.world().eventQueue().runFor(5 * EventQueue.SECOND);
              onPilot(cluster, () -> disturb(cluster, new SeededRandom(seed), (int) (seed % 6)));
            });

    assertThat(piloted).isTrue();
    assertThat(linesOf(ending)).isEqualTo(RANKS);
  }

  /** Each fault follows a step's command, so that it falls into a stage or into its repair. */
  @ParameterizedTest
  @MethodSource("seeds")
  void ranksSurviveLossesInAnyStepsOfTheLoadAndOfItsRepairs(long seed) {
    SeededRandom random = new SeededRandom(seed);
    int[] faultsLeft = {1 + random.below(8)};
    SingleJobRun.Ending ending =
        run(
            seed,
            stage -> {
              Cluster cluster = stage.cluster();
              cluster.addWorker(Cluster.MEMORY_BYTES, SMALL_HEAP_BYTES);
              cluster.world().eventQueue().runFor(5 * EventQueue.SECOND);
              if (random.oneIn(2)) {
                stage.submission().replace(stage.submission().spec().withStore(STORE));
              }
              Runnable fault = () -> replaceOne(cluster, random);
              cluster
                  .world()
                  .addObserver(
                      new Observer() {
                        @Override
                        public void sent(Machine from, Machine to, ByteBuffer frame) {
                          if (LoadSteps.begins(cluster, from, to, frame)
                              && random.oneIn(4)
                              && faultsLeft[0]-- > 0) {
                            long pause = random.span(100_000, EventQueue.SECOND / 10);
                            cluster.world().eventQueue().after(pause, fault);
                          }
                        }
                      });
            });

    assertThat(linesOf(ending)).isEqualTo(RANKS);
  }

  /** With or without notice. Any results in the store may be damaged meanwhile. */
  private static void replaceOne(Cluster cluster, SeededRandom random) {
    List<Machine> alive =
        cluster.workers().stream().filter(each -> each.process().isPresent()).toList();
    Machine victim = alive.get(random.below(alive.size()));
    if (random.oneIn(3)) {
      cluster.giveNotice(victim, Duration.ofSeconds(1 + random.below(10)), _ -> {});
    } else {
      victim.kill();
    }
    cluster.addWorker();
    Disk shared = cluster.world().shared();
    shared.filesUnder(STORE).stream()
        .filter(file -> file.contains("/results/") && random.oneIn(20))
        .forEach(shared::corrupt);
  }

  /** After a random pause, slows one worker down, and restarts or replaces another. */
  private static void disturb(Cluster cluster, SeededRandom random, int times) {
    Runnable fault =
        () -> {
          List<Machine> alive =
              cluster.workers().stream().filter(each -> each.process().isPresent()).toList();
          alive.get(random.below(alive.size())).setSlowness(random.between(1, 5));
          Machine victim = alive.get(random.below(alive.size()));
          victim.kill();
          if (random.oneIn(2)) {
            cluster.start(victim);
          } else {
            cluster.addWorker();
          }
          disturb(cluster, random, times - 1);
        };
    if (times > 0) {
      cluster.world().eventQueue().after(random.span(1_000_000, EventQueue.SECOND), fault);
    }
  }

  private void onPilot(Cluster cluster, Runnable action) {
    cluster
        .world()
        .addObserver(
            new Observer() {
              @Override
              public void sent(Machine from, Machine to, ByteBuffer frame) {
                if (!piloted
                    && ISO_8859_1.decode(frame.duplicate()).toString().contains("sampling")) {
                  piloted = true;
                  cluster.world().eventQueue().after(0, action);
                }
              }
            });
  }

  private static Map<String, byte[]> files() {
    SeededRandom random = new SeededRandom(1);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < 120; file++) {
      StringBuilder lines = new StringBuilder();
      for (int line = 0; line < 100; line++) {
        lines.append(url(random.below(5000))).append('\t');
        lines.append(url(random.below(5000))).append('\n');
      }
      files.put(World.SHARED + "/links/%03d.tsv".formatted(file), lines.toString().getBytes(UTF_8));
    }
    return files;
  }

  private static String url(int page) {
    return "https://www.site" + page % 300 + ".com/" + (page + "/").repeat(30);
  }

  private static SingleJobRun.Ending run(long seed, Consumer<SingleJobRun.Stage> faults) {
    List<String> options = List.of("--input=links", "--iterations=2", "--ids=text");
    ClusterShape shape =
        new ClusterShape(
            1, WORKERS, 1 + (int) (seed % 3), 0, 2 * EventQueue.SECOND, ShuffleSettings.DEFAULT);
    return new SingleJobRun(PageRank::new, options, FILES)
        .run(shape, 16, seed, faults)
        .requireDone();
  }
}
