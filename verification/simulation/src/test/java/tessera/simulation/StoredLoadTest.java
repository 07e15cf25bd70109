package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.pagerank.PageRank;
import tessera.simulation.fault.LoadSteps;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** What a load has built, with {@code --store}, when many workers are lost at once. */
class StoredLoadTest {
  private static final int WORKERS = 6;
  private static final String STORE = World.SHARED + "/store";
  private static final String LINKS = World.SHARED + "/links";

  @ParameterizedTest
  @CsvSource({"numbers, 3", "numbers, 6", "text, 1", "text, 6", "text --by=host, 6"})
  void lossInTheRoundsReadsNoInputAgain(String ids, int lost) {
    SingleJobRun.Ending ending =
        run(
            ids,
            (cluster, job) ->
                job.onRound(
                    8,
                    () -> {
                      // A task that read any of it would now fail the job.
                      corrupt(cluster, LINKS);
                      replace(cluster, lost);
                    }));

    assertThat(ending.events()).anyMatch(event -> event.kind().equals("recovery"));
    assertThat(linesOf(ending)).isEqualTo(linesOf(run(ids, (_, _) -> {})));
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void damagedResultsInTheStoreAreMadeAgain(String ids) {
    SingleJobRun.Ending ending =
        run(
            ids,
            (cluster, job) ->
                job.onRound(
                    8,
                    () -> {
                      corrupt(cluster, STORE);
                      replace(cluster, WORKERS);
                    }));

    assertThat(linesOf(ending)).isEqualTo(linesOf(run(ids, (_, _) -> {})));
  }

  @ParameterizedTest
  @CsvSource({"numbers, 6", "text, 4", "text, 6"})
  void lossAtAnyMomentGivesTheSameRanks(String ids, int lost) {
    SingleJobRun.Ending undisturbed = run(ids, (_, _) -> {});
    double seconds = Double.parseDouble(undisturbed.events().getLast().get("at").orElseThrow());

    for (int percent = 2; percent < 100; percent += 4) {
      long nanos = (long) (seconds * 1e7 * percent);
      SingleJobRun.Ending ending =
          run(
              ids,
              (cluster, _) ->
                  cluster.world().eventQueue().after(nanos, () -> replace(cluster, lost)));
      assertThat(linesOf(ending)).as("at %d%%", percent).isEqualTo(linesOf(undisturbed));
    }
  }

  /** The first load writes and stores partitions, and a recovery reads them and lays them out. */
  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void lossInAnyStepOfALoadOrOfAnAdoptionGivesTheSameRanks(String ids) {
    List<String> expected = linesOf(run(ids, (_, _) -> {}));
    AtomicInteger stepsLeft = new AtomicInteger();
    for (int step = 1; stepsLeft.get() <= 0; step++) {
      stepsLeft.set(step);
      SingleJobRun.Ending ending =
          run(
              ids,
              (cluster, job) -> {
                job.onRound(8, () -> replace(cluster, 3));
                cluster
                    .world()
                    .addObserver(
                        new Observer() {
                          @Override
                          public void sent(Machine from, Machine to, ByteBuffer frame) {
                            if (LoadSteps.begins(cluster, from, to, frame)
                                && stepsLeft.decrementAndGet() == 0) {
                              cluster
                                  .world()
                                  .eventQueue()
                                  .after(300_000, cluster.workers().get(WORKERS - 1)::cutPower);
                            }
                          }
                        });
              });
      assertThat(linesOf(ending)).as("step %d", step).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void moveDoesNotWaitForAStoreThatHangs(String ids) {
    SingleJobRun.Ending ending =
        run(
            ids,
            40,
            (cluster, job) ->
                job.onRound(
                    8,
                    () -> {
                      cluster.world().shared().health().stallUnder(STORE, 20 * SECOND);
                      cluster.giveNotice(cluster.workers().get(1), Duration.ofSeconds(25), _ -> {});
                    }));

    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("moved"))
        .first()
        .matches(event -> Double.parseDouble(event.get("seconds").orElseThrow()) < 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void storeAddsNoStepToALoadButOneThatListsIt(String ids) {
    int[] steps = new int[2];
    for (int stored : new int[] {0, 1}) {
      new SingleJobRun(
              PageRank::new,
              List.of("--input=links", "--iterations=1", "--ids=" + ids),
              files(ids.equals("text")))
          .run(
              WORKERS,
              0,
              1,
              stage -> {
                if (stored == 1) {
                  stage.submission().replace(stage.submission().spec().withStore(STORE));
                }
                stage
                    .cluster()
                    .world()
                    .addObserver(
                        new Observer() {
                          @Override
                          public void sent(Machine from, Machine to, ByteBuffer frame) {
                            steps[stored] +=
                                LoadSteps.begins(stage.cluster(), from, to, frame) ? 1 : 0;
                          }
                        });
              })
          .requireDone();
    }
    assertThat(steps[0]).isPositive();
    assertThat(steps[1]).isBetween(steps[0], steps[0] + 1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.3, 0.5, 0.7, 0.9})
  void loadThatIsDoneAgainCountsAsLost(double share) {
    AtomicLong firstRound = new AtomicLong();
    SingleJobRun.Ending calm =
        run(
            "text",
            (cluster, job) ->
                job.onRound(1, () -> firstRound.set(cluster.world().eventQueue().now())));
    double usual = number(calm, "loaded", "at");
    // The job first waits for its workers, and a death then would be none of the load's.
    double struck = usual - (1 - share) * number(calm, "loaded", "seconds");
    // The job's clock starts later than the world's.
    long late = firstRound.get() - (long) ((number(calm, "round", "at") - struck) * SECOND);

    SingleJobRun.Ending ending =
        run(
            "text",
            (cluster, _) ->
                cluster.world().eventQueue().after(late, cluster.workers().getLast()::kill));

    double delay = number(ending, "loaded", "at") - usual;
    double lost = number(ending, "recovery", "lost_seconds");
    assertThat(lost).isGreaterThan(0.9 * delay);
  }

  private static double number(SingleJobRun.Ending ending, String kind, String field) {
    var event = ending.events().stream().filter(each -> each.kind().equals(kind)).findFirst();
    return Double.parseDouble(event.flatMap(each -> each.get(field)).orElseThrow());
  }

  private static SingleJobRun.Ending run(String ids, BiConsumer<Cluster, Submission> prepare) {
    return run(ids, 12, prepare);
  }

  private static SingleJobRun.Ending run(
      String ids, int rounds, BiConsumer<Cluster, Submission> prepare) {
    List<String> options =
        List.of("--input=links --iterations=%d --ids=%s".formatted(rounds, ids).split(" "));
    return new SingleJobRun(PageRank::new, options, files(!ids.equals("numbers")))
        .run(
            WORKERS,
            0,
            1,
            stage -> {
              stage.submission().replace(stage.submission().spec().withStore(STORE));
              prepare.accept(stage.cluster(), stage.submission());
            })
        .requireDone();
  }

  static Map<String, byte[]> files(boolean text) {
    SeededRandom random = new SeededRandom(1);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < 24; file++) {
      StringBuilder lines = new StringBuilder();
      for (int end = 0; end < 100; end++) {
        int page = random.below(300);
        lines.append(text ? "https://site%d.org/".formatted(page % 40) : "").append(page);
        lines.append(end % 2 == 0 ? ' ' : '\n');
      }
      files.put(LINKS + "/part-" + file, lines.toString().getBytes(UTF_8));
    }
    return files;
  }

  private static void corrupt(Cluster cluster, String directory) {
    Disk shared = cluster.world().shared();
    shared.filesUnder(directory).forEach(shared::corrupt);
  }

  private static void replace(Cluster cluster, int count) {
    cluster.workers().subList(0, count).forEach(Machine::cutPower);
    IntStream.range(0, count).forEach(_ -> cluster.addWorker());
  }

  static List<String> linesOf(SingleJobRun.Ending ending) {
    return ending.files().entrySet().stream()
        .filter(file -> file.getKey().startsWith("part-"))
        .flatMap(file -> new String(file.getValue(), UTF_8).lines())
        .sorted()
        .toList();
  }
}
