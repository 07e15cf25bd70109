package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.Event;
import tessera.simulation.fault.LoadSteps;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** What a fault costs a load, counted in the lines that are parsed again. */
class LoadFaultsTest {
  private static final int WORKERS = 6;
  private static final int FILES = 120;
  private static final int LINES_EACH = 40;
  private static final int LINES = FILES * LINES_EACH;

  /** What all workers may be reading when an epoch ends. */
  private static final int IN_FLIGHT = WORKERS * 2 * LINES_EACH;

  private static final String RECORDS = "--records";

  private static final String LINKS = World.SHARED + "/links";

  private World world;
  private List<Machine> controllers = List.of();
  private int parsed;
  private int steps;

  /** Its lines take a hundred times as long. */
  private Machine stalled;

  private final Map<Machine, Integer> parsedOn = new HashMap<>();

  @ParameterizedTest
  @ValueSource(strings = {"", "--undirected --changes /shared/links/000.csv"})
  void lostDiskInAnyStepCostsOnlyItsOwnLines(String options) {
    inEveryStep(
        options,
        cluster -> cluster.workers().get(2).cutPower(),
        () -> LINES + LINES_EACH + IN_FLIGHT + 2 * LINES / WORKERS);
  }

  @Test
  void newLeaderInAnyStepCostsOnlyTheTasksInFlight() {
    inEveryStep(
        "",
        cluster -> {
          Machine leader = cluster.controllers().getFirst();
          leader.kill();
          cluster.start(leader);
        },
        () -> LINES + IN_FLIGHT);
  }

  @Test
  void lostDiskInAnyStepOfRecordsCostsOnlyItsOwnLines() {
    inEveryStep(
        RECORDS,
        cluster -> cluster.workers().get(2).cutPower(),
        () -> LINES + IN_FLIGHT + 2 * LINES / WORKERS);
  }

  @Test
  void loadedEventCountsTheTimeOfEveryEpoch() {
    SingleJobRun.Ending ending =
        run("", WORKERS, /* step= */ 5, /* seed= */ 10, cluster -> cluster.workers().get(2).kill());

    assertThat(ending.events()).anyMatch(event -> event.kind().equals("fault"));
    double seconds = Double.parseDouble(loadedIn(ending).get("seconds").orElseThrow());
    assertThat(seconds)
        .isGreaterThan(0.9 * Double.parseDouble(loadedIn(ending).get("at").orElseThrow()));
  }

  @Test
  void loadThatANewLeaderFinishesKeepsItsEarlierTime() {
    SingleJobRun.Ending ending =
        run(
            "",
            WORKERS,
            1,
            cluster -> {
              Machine leader = cluster.controllers().getFirst();
              world
                  .eventQueue()
                  .after(
                      4 * SECOND,
                      () -> {
                        leader.kill();
                        cluster.start(leader);
                      });
            });

    assertThat(ending.events()).anyMatch(event -> event.kind().equals("recovery"));
    assertThat(Double.parseDouble(loadedIn(ending).get("seconds").orElseThrow())).isGreaterThan(4);
  }

  @Test
  void secondFaultOfALoadSaysHowMuchOfTheLostTimeIsTheFirstOnes() {
    SingleJobRun.Ending ending =
        run(
            "",
            WORKERS,
            1,
            cluster -> {
              world.eventQueue().after(2 * SECOND, cluster.workers().get(2)::kill);
              world.eventQueue().after(4 * SECOND, cluster.workers().get(3)::kill);
            });

    List<Double> lost =
        ending.events().stream()
            .flatMap(
                event ->
                    event.get("earlier_lost_seconds").or(() -> event.get("lost_seconds")).stream())
            .map(Double::valueOf)
            .toList();
    assertThat(lost).hasSize(2);
    assertThat(lost.getFirst()).isStrictlyBetween(0.0, lost.getLast());
  }

  @Test
  void readingThatSurvivorsKeepIsNotLostTime() {
    SingleJobRun.Ending ending =
        run(
            "",
            WORKERS,
            1,
            cluster -> world.eventQueue().after(3 * SECOND, cluster.workers().get(2)::kill));

    // A sixth of what was read in three seconds, and the change of epoch.
    assertThat(ending.events().stream().flatMap(event -> event.get("lost_seconds").stream()))
        .singleElement()
        .satisfies(lost -> assertThat(Double.parseDouble(lost)).isBetween(0.4, 1.5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void fileThatCannotBeSplitIsReadOnceWhileOtherWorkersKeepDying(String ids) throws IOException {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    try (GZIPOutputStream zipped = new GZIPOutputStream(whole)) {
      for (byte[] lines : files().values()) {
        zipped.write(lines);
      }
    }
    List<String> arguments = List.of("--input", LINKS, "--ids", ids);

    SingleJobRun.Ending ending =
        new SingleJobRun(
                () -> this::declare, arguments, Map.of(LINKS + "/all.csv.gz", whole.toByteArray()))
            .run(
                WORKERS,
                0,
                1,
                stage -> {
                  world = stage.cluster().world();
                  controllers = stage.cluster().controllers();
                  for (int death = 1; death <= 8; death++) {
                    world
                        .eventQueue()
                        .after(
                            (3 + 3L * death) * SECOND, () -> replaceAnIdleWorker(stage.cluster()));
                  }
                })
            .requireDone();

    assertThat(ending.events())
        .filteredOn(event -> event.kind().equals("fault"))
        .hasSizeGreaterThan(4);
    assertThat(parsed).isBetween(LINES, LINES + IN_FLIGHT);
  }

  private void replaceAnIdleWorker(Cluster cluster) {
    cluster.workers().stream()
        .filter(each -> each.process().isPresent() && !parsedOn.containsKey(each))
        .findFirst()
        .ifPresent(Machine::kill);
    cluster.addWorker();
  }

  /** Only what was read since the third has no copy yet, and three workers shared that. */
  @Test
  void fourthDeathBeforePartitionsAreBuiltFindsCopies() {
    List<Integer> parsedAtDeaths = new ArrayList<>();

    SingleJobRun.Ending ending =
        run("", WORKERS, 1, cluster -> killWheneverAllIsRead(cluster, 4, parsedAtDeaths));

    assertThat(linksOf(ending)).isEqualTo(LINES);
    assertThat(parsedAtDeaths).hasSize(4);
    int afterThird = parsedAtDeaths.get(3) - parsedAtDeaths.get(2);
    assertThat(parsed - parsedAtDeaths.getLast()).as("lines read again").isLessThan(afterThird / 2);
  }

  /** Kills between two steps of the load, so that no reading is cut short. */
  private void killWheneverAllIsRead(Cluster cluster, int deaths, List<Integer> parsedAtDeaths) {
    List<Machine> alive = new ArrayList<>(cluster.workers());
    world.addObserver(
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            if (parsedAtDeaths.size() < deaths
                && LoadSteps.begins(cluster, from, to, frame)
                && alive.stream().mapToInt(each -> parsedOn.getOrDefault(each, 0)).sum() >= LINES) {
              parsedAtDeaths.add(parsed);
              world.eventQueue().after(0, alive.removeLast()::kill);
            }
          }
        });
  }

  @Test
  void workersThatJoinDuringALoadReadPartOfIt() {
    List<Machine> newcomers = new ArrayList<>();
    SingleJobRun.Ending ending =
        run(
            "",
            2,
            1,
            cluster -> {
              IntStream.range(0, 4).forEach(_ -> cluster.addWorker());
              newcomers.addAll(cluster.workers().subList(2, 6));
              cluster.workers().forEach(each -> each.setSlowness(3));
            });

    assertThat(linksOf(ending)).isEqualTo(LINES);
    assertThat(parsedOn).containsKeys(newcomers.toArray(Machine[]::new));
    assertThat(parsed).isLessThanOrEqualTo(LINES + IN_FLIGHT);
  }

  @Test
  void tasksThatStraggleAreRunAgainElsewhereAndCountOnce() {

    SingleJobRun.Ending ending = run("", WORKERS, 1, cluster -> stalled = cluster.workers().get(2));

    assertThat(linksOf(ending)).isEqualTo(LINES);

    assertThat(ending.events()).noneMatch(event -> event.kind().equals("recovery"));
    assertThat(parsed - parsedOn.get(stalled)).as("the others read every line").isEqualTo(LINES);
  }

  private void inEveryStep(String options, Consumer<Cluster> fault, IntSupplier mostParsed) {
    long links = linksOf(run(options, WORKERS, 0, _ -> {}));
    int all = steps;
    assertThat(all).isGreaterThan(3);
    for (int step = 1; step <= all; step++) {
      assertThat(linksOf(run(options, WORKERS, step, fault))).as("step %d", step).isEqualTo(links);
      assertThat(parsed).as("step %d", step).isLessThanOrEqualTo(mostParsed.getAsInt());
    }
  }

  /** Strikes soon after a step of the load is ordered, or well into it if that reads the input. */
  private SingleJobRun.Ending run(String options, int workers, int step, Consumer<Cluster> fault) {
    return run(options, workers, step, step, fault);
  }

  private SingleJobRun.Ending run(
      String options, int workers, int step, long seed, Consumer<Cluster> fault) {
    parsed = 0;
    steps = 0;
    parsedOn.clear();
    List<String> arguments = List.of(("--input " + LINKS + " " + options).split(" "));
    return new SingleJobRun(() -> this::declare, arguments, files())
        .run(
            workers,
            0,
            seed,
            stage -> {
              Cluster cluster = stage.cluster();
              world = cluster.world();
              controllers = cluster.controllers();
              world.addObserver(
                  new Observer() {
                    @Override
                    public void sent(Machine from, Machine to, ByteBuffer frame) {
                      if (LoadSteps.begins(cluster, from, to, frame) && ++steps == step) {
                        long delay = step == 2 ? 2 * SECOND : MILLISECOND;
                        world.eventQueue().after(delay, () -> fault.accept(cluster));
                      }
                    }
                  });
            })
        .requireDone();
  }

  private static Event loadedIn(SingleJobRun.Ending ending) {
    return ending.events().stream()
        .filter(each -> each.kind().equals("loaded"))
        .findFirst()
        .orElseThrow();
  }

  private static long linksOf(SingleJobRun.Ending ending) {
    Event loaded = loadedIn(ending);
    return Long.parseLong(loaded.get("links").or(() -> loaded.get("records")).orElseThrow());
  }

  /** In no order, so that every file feeds every partition. */
  private static Map<String, byte[]> files() {
    Random random = new Random(1);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < FILES; file++) {
      StringBuilder lines = new StringBuilder();
      for (int line = 0; line < LINES_EACH; line++) {
        lines.append(random.nextInt(1000)).append(',').append(random.nextInt(1000)).append('\n');
      }
      files.put(
          "%s/%03d.csv".formatted(LINKS, file), lines.toString().getBytes(StandardCharsets.UTF_8));
    }
    return files;
  }

  private Program declare(Tables tables, Options options) {
    if (options.flag(RECORDS)) {
      var source = Records.lines(FileInput.of(options.location("--input")), _ -> parseLine());
      var _ = Records.declare(tables, "lines", source.cached(Codec.BOOLEAN));
    } else {
      GraphInput input =
          GraphInput.from(options, GraphInput.Use.SEND_ALONG)
              .filter(List.of("0"), _ -> parseLine());
      var _ = Graph.declare(tables, "links", input);
    }
    var idle = tables.kernel("idle", _ -> {});
    return controller -> controller.round(idle);
  }

  /** Each line takes as long as a kernel. */
  private boolean parseLine() {
    Machine machine = world.currentMachine();
    for (int times = stalled == machine ? 100 : 1; times > 0; times--) {
      world.compute();
    }
    // The driver parses a sample, to check the options.
    parsed += controllers.contains(machine) ? 0 : 1;
    parsedOn.merge(machine, 1, Integer::sum);
    return true;
  }
}
