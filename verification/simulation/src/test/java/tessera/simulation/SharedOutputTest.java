package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.protocol.JobSpec;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Disk;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Workers write each other's parts of an output, and have its names at hand. */
class SharedOutputTest {
  private static final int WORKERS = 10;
  private static final int PARTS = 12 * WORKERS;

  private List<String> urls = urls(6000);
  private final List<Cluster> clusters = new ArrayList<>();

  /** Who has made each part durable, in order. */
  private final List<Machine> writers = new ArrayList<>();

  private int rounds = 1;
  private long partNanos = SECOND;
  private long slowNanos = SECOND;
  private boolean followsEdges;
  private String store = "";
  private Consumer<Cluster> inSecondRound = _ -> {};

  @Test
  void evenWorkersLendNothing() {
    run((_, _) -> {});

    assertThat(writers).hasSize(PARTS);
    assertThat(writers).filteredOn(slow()::equals).hasSize(PARTS / WORKERS);
  }

  @Test
  void othersWriteMostPartsOfASlowWorker() {
    slowNanos = 20 * SECOND;
    SingleJobRun.Ending ending = run((_, _) -> {});

    assertThat(writers).filteredOn(slow()::equals).isEmpty();
    assertThat(writers).hasSize(PARTS);
    assertThat(values(ending, "fault", "cause")).isEmpty();
    assertThat(values(ending, "pass", "kept_parts")).isEmpty();
  }

  @Test
  void starvedWorkerIsNotRolledBackWhileOthersWriteItsParts() {
    partNanos = 12 * SECOND;
    slowNanos = partNanos;
    SingleJobRun.Ending ending = run((_, _) -> slow().setSlowness(10));

    assertThat(values(ending, "slow_machine", "worker")).containsExactly("worker-4");
    // Its own run of the last part cannot be stopped, so the epoch ends once all are written.
    assertThat(values(ending, "pass", "kept_parts")).containsExactly(String.valueOf(PARTS));
  }

  @Test
  void kernelThatNeedsItsOwnerStaysThere() {
    slowNanos = 4 * SECOND;
    followsEdges = true;
    run((_, _) -> {});

    assertThat(writers).filteredOn(slow()::equals).hasSize(PARTS / WORKERS);
  }

  @Test
  void borrowedPartsOutliveTheirOwnerAndTheirWriter() {
    slowNanos = 20 * SECOND;
    SingleJobRun.Ending ending =
        run(
            (cluster, writer) -> {
              if (writers.size() == PARTS) {
                cluster.world().eventQueue().after(SECOND / 2, writer::cutPower);
                cluster.world().eventQueue().after(SECOND / 2, slow()::cutPower);
              }
            });

    assertThat(values(ending, "pass", "kept_parts")).containsExactly(String.valueOf(PARTS));
    assertThat(writers).hasSize(PARTS);
  }

  @Test
  void namesOfMovedPartitionsComeDuringTheRounds() {
    inSecondRound = cluster -> cluster.workers().subList(0, 3).forEach(Machine::cutPower);
    rounds = 40;
    long bytes = Long.parseLong(values(run((_, _) -> {}), "pass", "bytes_sent").getLast());

    // Without that, the pass fetches 0.7 MB.
    assertThat(bytes).isLessThan(100_000);
  }

  @Test
  void namesOfAWorkerThatAnswersSlowlyComeFromTheStore() {
    urls = urls(150_000);
    slowNanos = 60 * SECOND;
    long withoutStore = bytesOfNamesFromTheSlowWorker();
    store = World.SHARED + "/store";

    assertThat(bytesOfNamesFromTheSlowWorker()).isLessThan(withoutStore / 2);
  }

  private long bytesOfNamesFromTheSlowWorker() {
    clusters.clear();
    writers.clear();
    long[] sent = {0};
    SingleJobRun.Ending ending =
        run(
            (cluster, _) -> {
              if (writers.size() == 1) {
                slow().delayTasks("answer", 2 * SECOND / 3);
                Observer counter = countingLargeFramesOf(slow(), sent);
                cluster.world().eventQueue().after(0, () -> world().addObserver(counter));
              }
            });
    assertThat(values(ending, "fault", "cause")).isEmpty();
    return sent[0];
  }

  private static Observer countingLargeFramesOf(Machine sender, long[] bytes) {
    return new Observer() {
      @Override
      public void sent(Machine from, Machine to, ByteBuffer frame) {
        bytes[0] += from.equals(sender) && frame.remaining() > 1000 ? frame.remaining() : 0;
      }
    };
  }

  private Machine slow() {
    return clusters.getFirst().workers().get(4);
  }

  private Job job() {
    return (tables, options) -> {
      Output output = tables.output();
      GraphInput input = GraphInput.from(options, GraphInput.Use.FOLLOW).writtenTo(output);
      Graph links = Graph.declare(tables, "links", input);
      LongTable counts = tables.longs("counts", links.vertices(), Merge.sum());
      var count =
          tables.kernel(
              "count",
              partition -> {
                if (partition.round() == 2) {
                  Consumer<Cluster> once = inSecondRound;
                  inSecondRound = _ -> {};
                  world().eventQueue().after(0, () -> once.accept(clusters.getFirst()));
                }
                world().compute();
                partition.of(links).forEachVertex(page -> page.update(counts, 1));
              });
      var write =
          tables.kernel(
              "write",
              partition -> {
                Graph.View own = partition.of(links);
                if (followsEdges) {
                  own.forEachEdge(own.idAt(0), (_, _) -> {});
                }
                world().compute(world().currentMachine().equals(slow()) ? slowNanos : partNanos);
                own.forEachVertex(
                    page ->
                        own.ids()
                            .write(partition.of(output), page.id())
                            .add(page.get(counts))
                            .endLine());
              });
      return controller -> {
        controller.expectRounds(rounds);
        IntStream.range(0, rounds).forEach(_ -> controller.round(count));
        controller.pass(write);
      };
    };
  }

  private World world() {
    return clusters.getFirst().world();
  }

  private SingleJobRun.Ending run(BiConsumer<Cluster, Machine> onPart) {
    StringBuilder edges = new StringBuilder();
    for (int page = 0; page < urls.size(); page++) {
      edges
          .append(urls.get(page))
          .append(' ')
          .append(urls.get((page + 1) % urls.size()))
          .append('\n');
    }
    String input = World.SHARED + "/edges";
    SingleJobRun.Ending ending;
    try (World world = new World(new SeededRandom(1), Latencies.USUAL)) {
      Cluster cluster = new Cluster(world, ClusterShape.plain(WORKERS));
      world.shared().put(input, edges.toString().getBytes(UTF_8));
      cluster.offer("job", this::job);
      List<String> options = List.of("--input", input, "--ids=text");
      JobSpec spec =
          SingleJobRun.submission(cluster, "job", options, SingleJobRun.OUTPUT, PARTS).spec();
      watch(cluster, onPart);
      ending =
          SingleJobRun.runToEnd(world, new Submission(cluster, spec.withStore(store)))
              .requireDone();
    }
    assertThat(Lines.ofParts(ending.files()).stream().sorted().toList())
        .isEqualTo(urls.stream().map(url -> url + " " + rounds).sorted().toList());
    return ending;
  }

  private void watch(Cluster cluster, BiConsumer<Cluster, Machine> onPart) {
    clusters.add(cluster);
    cluster
        .world()
        .addObserver(
            new Observer() {
              @Override
              public void committed(Machine machine, Disk disk, String location) {
                if (location.matches(".*/_staging-\\w+/part-[^/]*")) {
                  writers.add(machine);
                  onPart.accept(cluster, machine);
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

  private static List<String> urls(int pages) {
    Random random = new Random(1);
    return IntStream.range(0, pages)
        .mapToObj(
            page ->
                "https://site"
                    + page / 20
                    + ".org/"
                    + new String(random.ints(200, 'a', 'z').toArray(), 0, 200))
        .toList();
  }
}
