package tessera.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.MICROSECOND;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.core.shuffle.ShuffleSettings;
import tessera.graph.saved.Import;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.JobState;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.Lines;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;
import tessera.testkit.world.Observer;
import tessera.testkit.world.World;

/** Faults in each stage of each kind of load that numbers names. The ranks keep their bits. */
class TextIdFaultsTest {
  private static final ClusterShape SHAPE =
      new ClusterShape(3, 5, 3, 0, 2 * SECOND, ShuffleSettings.DEFAULT);
  private static final int PAGES = 400;

  /** About how long slowed workers take to build and draft their partitions. */
  private static final long STEP_NANOS = SECOND;

  private static final String EDGES = World.SHARED + "/edges";
  private static final String SAVED = World.SHARED + "/saved";
  private static final String CHANGES = "--changes=" + World.SHARED + "/changes";
  private static final String REMOVED = "--removed=" + World.SHARED + "/removed";

  private enum Fault {
    WORKER_DIES,
    WORKER_RESTARTS,
    THREE_WORKERS_LOSE_POWER,
    LEADER_DIES,
    ALL_LOSE_POWER
  }

  private final Random random = new Random(1);
  private final Map<String, byte[]> files = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({
    "files, reading names",
    "files, numbering the text ids",
    "files, numbering rows",
    "files, sampling rows",
    "files, building partitions",
    "saved, reading names",
    "saved, numbering the text ids",
    "saved, matching saved names",
    "saved, reading saved rows",
    "saved, numbering rows",
    "hosts, reading names of pages",
    "hosts, matching saved names of pages",
    "hosts, reading saved rows of pages",
    "hosts, numbering rows of pages",
    "hosts, finding groups",
    "hosts, matching pages with groups",
    "hosts, fetching groups",
    "hosts, grouping rows",
    "list, reading the list of names",
    "list, numbering the text ids",
    "list, reading input"
  })
  void faultInAStageLeavesTheSameRanks(String input, String stage) {
    List<String> options =
        Stream.concat(optionsFor(input).stream(), Stream.of("--iterations=3")).toList();
    SingleJobRun job = new SingleJobRun(PageRank::new, options, files);
    List<String> expected = Lines.ofParts(job.run(1, 1, 0, _ -> {}).requireDone().files());
    assertThat(expected).hasSizeGreaterThan(30);

    for (Fault fault : Fault.values()) {
      for (long delay : new long[] {100 * MICROSECOND, 5 * MILLISECOND}) {
        boolean[] struck = {false};
        SingleJobRun.Ending ending =
            job.run(
                SHAPE,
                7,
                random.nextLong(),
                run ->
                    onceBegun(
                        stage,
                        run.cluster(),
                        leader -> {
                          struck[0] = true;
                          run.cluster()
                              .world()
                              .eventQueue()
                              .after(delay, () -> strike(fault, run.cluster(), leader));
                        }));

        assertThat(struck[0]).isTrue();
        assertThat(ending.state())
            .as("%s after %d ns: %s", fault, delay, ending.failure())
            .isEqualTo(JobState.DONE);
        assertThat(Lines.ofParts(ending.files()))
            .as("%s after %d ns", fault, delay)
            .isEqualTo(expected);
      }
    }
  }

  /**
   * Survivors then go on with their tasks, fetch early and draft while the lost rows are made
   * again. A second death may find a draft that has yielded to a task.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void deathsWhilePartitionsAreBuiltAndLaidOutLeaveTheSameRanks(long seed) {
    List<String> options =
        Stream.concat(optionsFor("files").stream(), Stream.of("--iterations=2")).toList();
    SingleJobRun job = new SingleJobRun(PageRank::new, options, files);
    List<String> expected = Lines.ofParts(job.run(1, 1, 0, _ -> {}).requireDone().files());
    Random moments = new Random(seed);

    for (int run = 0; run < 12; run++) {
      long first = moments.nextLong(STEP_NANOS);
      long second = first + moments.nextLong(20 * STEP_NANOS);
      Consumer<Cluster> deaths =
          cluster -> {
            cluster.workers().forEach(each -> each.setSlowness(moments.nextInt(100, 300)));
            cluster.world().eventQueue().after(first, cluster.workers().get(1)::kill);
            cluster.world().eventQueue().after(second, cluster.workers().get(4)::kill);
          };
      SingleJobRun.Ending ending =
          job.run(
              SHAPE.withWorkers(8),
              8 * 10,
              moments.nextLong(),
              stage ->
                  onceBegun(
                      "building partitions", stage.cluster(), _ -> deaths.accept(stage.cluster())));

      assertThat(Lines.ofParts(ending.requireDone().files())).as("run %d", run).isEqualTo(expected);
    }
  }

  /** A stage's name is in the command that the leader sends for it. */
  private static void onceBegun(String stage, Cluster cluster, Consumer<Machine> action) {
    cluster
        .world()
        .addObserver(
            new Observer() {
              private boolean begun;

              @Override
              public void sent(Machine from, Machine to, ByteBuffer frame) {
                if (!begun
                    && !cluster.isWorker(from)
                    && cluster.isWorker(to)
                    && ISO_8859_1.decode(frame.duplicate()).toString().contains(stage)) {
                  begun = true;
                  action.accept(from);
                }
              }
            });
  }

  private void strike(Fault fault, Cluster cluster, Machine leader) {
    List<Machine> workers = new ArrayList<>(cluster.workers());
    Collections.shuffle(workers, random);
    switch (fault) {
      case WORKER_DIES -> workers.getFirst().cutPower();
      case WORKER_RESTARTS -> {
        workers.getFirst().kill();
        cluster.start(workers.getFirst());
      }
      case THREE_WORKERS_LOSE_POWER -> powerCycle(workers.subList(0, 3), cluster);
      case LEADER_DIES -> leader.kill();
      case ALL_LOSE_POWER -> powerCycle(cluster.machines(), cluster);
    }
  }

  private static void powerCycle(List<Machine> machines, Cluster cluster) {
    machines.forEach(Machine::cutPower);
    machines.forEach(cluster::start);
  }

  private List<String> optionsFor(String input) {
    if (input.equals("list")) {
      write(EDGES + "/edges", 12, 60, _ -> random.nextInt(PAGES) + " " + random.nextInt(PAGES));
      write(EDGES + "/vertices", 8, PAGES / 8, page -> page + " org.host" + page);
      return List.of("--input=" + EDGES);
    }
    write(EDGES, 12, 100, _ -> url(random.nextInt(PAGES)) + " " + url(random.nextInt(PAGES)));
    write(
        World.SHARED + "/changes",
        6,
        10,
        _ -> url(random.nextInt(PAGES)) + " " + url(random.nextInt(2 * PAGES)));
    write(World.SHARED + "/removed", 1, 10, _ -> url(random.nextInt(PAGES)));
    List<String> text = List.of("--ids=text", "--input=" + EDGES);
    if (input.equals("files")) {
      return text;
    }
    new SingleJobRun(Import::new, text, files)
        .run(2, 4, 0, _ -> {})
        .requireDone()
        .files()
        .forEach((name, bytes) -> files.put(SAVED + "/" + name, bytes));
    return input.equals("saved")
        ? List.of("--ids=text", "--input=" + SAVED, CHANGES, REMOVED, "--undirected")
        : List.of("--by=host", "--input=" + SAVED, CHANGES, REMOVED);
  }

  private void write(String directory, int parts, int lines, IntFunction<String> line) {
    for (int part = 0; part < parts; part++) {
      String text =
          IntStream.range(part * lines, (part + 1) * lines)
              .mapToObj(line)
              .collect(Collectors.joining("\n", "", "\n"));
      files.put(directory + "/part-" + part, text.getBytes(UTF_8));
    }
  }

  private static String url(int page) {
    return "https://www.site" + page % 150 + ".org/" + page;
  }
}
