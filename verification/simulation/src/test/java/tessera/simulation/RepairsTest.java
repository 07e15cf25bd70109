package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Fields;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.EpochMessage;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.simulation.fault.LoadSteps;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** What a load does again when it loses workers, in lines that are parsed and steps that run. */
@Tag("slow")
class RepairsTest {
  private static final int WORKERS = 6;
  private static final int FILES = 120;
  private static final int LINES_EACH = 20;
  private static final int LINES = FILES * LINES_EACH;
  private static final int SHARE = LINES / WORKERS;
  private static final String LINKS = World.SHARED + "/links";

  private final Map<String, byte[]> files = new TreeMap<>();
  private final Map<Machine, Integer> parsedOn = new HashMap<>();
  private final Set<Machine> readersOfLongFile = new LinkedHashSet<>();
  private Cluster cluster;
  private int steps;
  private int copyRequests;

  RepairsTest() {
    for (int file = 0; file < FILES; file++) {
      files.put("%s/%03d.csv".formatted(LINKS, file), lines(LINES_EACH, file));
    }
  }

  /**
   * At worst the next epoch asks what is held and what is built, makes all that is lost in one
   * step, and repeats the layout. With a store it also lists that, and copies to it.
   */
  @ParameterizedTest
  @CsvSource({"false, 7", "true, 9"})
  void deathInAnyStepOfTextIdsAddsOneShareOfLinesAndFewSteps(boolean store, int moreSteps) {
    long links = linksOf(run("text", store, 0, () -> {}));
    int calm = steps;
    for (int step = 1; step <= calm; step++) {
      assertThat(linksOf(run("text", store, step, () -> cluster.workers().get(2).cutPower())))
          .isEqualTo(links);
      assertThat(parsed()).as("lines, step %d", step).isLessThanOrEqualTo(LINES + 3 * SHARE / 2);
      assertThat(steps).as("steps, step %d", step).isLessThanOrEqualTo(calm + moreSteps);
    }
  }

  @ParameterizedTest
  @CsvSource({"numbers, false", "text, false", "text, true"})
  void workerWithNoticeInAnyStepTakesOnlyItsLastTasksAlong(String ids, boolean store) {
    long links = linksOf(run(ids, store, 0, () -> {}));
    int calm = steps;
    int moves = 0;
    for (int step = 1; step <= calm; step++) {
      SingleJobRun.Ending ending =
          run(
              ids,
              store,
              step,
              () -> cluster.giveNotice(cluster.workers().get(2), Duration.ofSeconds(30), _ -> {}));
      assertThat(linksOf(ending)).isEqualTo(links);
      assertThat(parsed()).as("step %d", step).isLessThanOrEqualTo(LINES + 3 * LINES_EACH);
      moves += ending.events().stream().anyMatch(each -> each.kind().equals("moved")) ? 1 : 0;
    }
    assertThat(moves).isPositive();
  }

  /** One long file keeps the scan open. Without copies, each death would cost about a share. */
  @Test
  void loadThatIsInterruptedAgainAndAgainComesToLoseNothing() throws IOException {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    try (GZIPOutputStream zipped = new GZIPOutputStream(whole)) {
      zipped.write(lines(40_000, -1));
    }
    files.put(LINKS + "/long.csv.gz", whole.toByteArray());
    long links = linksOf(run("numbers", false, 0, () -> {}));
    readersOfLongFile.clear();
    List<Integer> parsedAtDeaths = new ArrayList<>();
    List<Integer> requestsAtDeaths = new ArrayList<>();
    Random random = new Random(1);
    Runnable replaceOne =
        () -> {
          parsedAtDeaths.add(parsed());
          requestsAtDeaths.add(copyRequests);
          List<Machine> others =
              cluster.workers().stream()
                  .filter(each -> each.process().isPresent() && !readersOfLongFile.contains(each))
                  .toList();
          others.get(random.nextInt(others.size())).kill();
          cluster.addWorker();
        };

    SingleJobRun.Ending ending =
        run(
            "numbers",
            false,
            1,
            () -> {
              for (int death = 0; death < 30; death++) {
                cluster.world().eventQueue().after((8 + 4L * death) * SECOND, replaceOne);
              }
            });

    assertThat(linksOf(ending)).isEqualTo(links);
    assertThat(parsedAtDeaths).hasSize(30);
    assertThat(requestsAtDeaths.subList(0, 3)).containsOnly(0);
    assertThat(parsedAtDeaths.get(2)).isGreaterThan(parsedAtDeaths.getFirst());
    assertThat((parsedAtDeaths.getLast() - parsedAtDeaths.get(10)) / 19).isLessThan(SHARE / 8);
  }

  @Test
  void loadThatOnlyGainsWorkersCopiesNothing() {
    SingleJobRun.Ending ending =
        run(
            "numbers",
            false,
            1,
            () -> {
              cluster.workers().forEach(each -> each.setSlowness(40));
              for (int joined = 0; joined < 6; joined++) {
                cluster
                    .world()
                    .eventQueue()
                    .after(
                        5L * joined * SECOND,
                        () -> {
                          cluster.addWorker();
                          cluster.workers().getLast().setSlowness(40);
                        });
              }
            });

    assertThat(parsedOn.keySet()).hasSizeGreaterThan(WORKERS + 3);
    assertThat(ending.events()).noneMatch(each -> each.kind().equals("fault"));
    assertThat(copyRequests).isZero();
  }

  /** Strikes soon after a step of the load is ordered, or well into it if that reads the input. */
  private SingleJobRun.Ending run(String ids, boolean store, int step, Runnable fault) {
    parsedOn.clear();
    steps = 0;
    Observer observer =
        new Observer() {
          @Override
          public void sent(Machine from, Machine to, ByteBuffer frame) {
            if (LoadSteps.begins(cluster, from, to, frame) && ++steps == step) {
              cluster.world().eventQueue().after(step == 2 ? SECOND : MILLISECOND, fault);
            }
            if (cluster.isWorker(from)
                && Frames.decode(frame.duplicate()).message() instanceof Message.Envelope envelope
                && envelope.body().orElse(null) instanceof EpochMessage.HandoverRequest) {
              copyRequests++;
            }
          }
        };
    Consumer<SingleJobRun.Stage> prepare =
        stage -> {
          cluster = stage.cluster();
          cluster.world().addObserver(observer);
          if (store) {
            stage
                .submission()
                .replace(stage.submission().spec().withStore(World.SHARED + "/store"));
          }
        };
    return new SingleJobRun(() -> this::declare, List.of("--input", LINKS, "--ids", ids), files)
        .run(WORKERS, 0, step, prepare)
        .requireDone();
  }

  private int parsed() {
    return parsedOn.values().stream().mapToInt(lines -> lines).sum();
  }

  private static long linksOf(SingleJobRun.Ending ending) {
    return ending.events().stream()
        .filter(each -> each.kind().equals("loaded"))
        .mapToLong(each -> Long.parseLong(each.get("links").orElseThrow()))
        .findFirst()
        .orElseThrow();
  }

  /** In no order, so that every file feeds every partition. */
  private static byte[] lines(int count, long seed) {
    Random random = new Random(seed);
    StringBuilder lines = new StringBuilder();
    for (int line = 0; line < count; line++) {
      lines.append(random.nextInt(1000)).append(',').append(random.nextInt(1000)).append('\n');
    }
    return lines.toString().getBytes(UTF_8);
  }

  private Program declare(Tables tables, Options options) {
    GraphInput input =
        GraphInput.from(options, GraphInput.Use.SEND_ALONG).filter(List.of("0"), this::parseLine);
    var _ = Graph.declare(tables, "links", input);
    var idle = tables.kernel("idle", _ -> {});
    return controller -> controller.round(idle);
  }

  /** Each line takes as long as a kernel. The driver parses a sample, to check the options. */
  private boolean parseLine(Fields fields) {
    Machine machine = cluster.world().currentMachine();
    cluster.world().compute();
    if (fields.file().endsWith(".gz")) {
      readersOfLongFile.add(machine);
    } else if (cluster.isWorker(machine)) {
      parsedOn.merge(machine, 1, Integer::sum);
    }
    return true;
  }
}
