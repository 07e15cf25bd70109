package tessera.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.ClusterShape;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.cluster.SingleJobRun.Ending;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Latencies;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Many workers on shared hosts, of which some always are slow, each for a while. */
@Tag("slow")
class NoisyMachinesTest {
  private static final int WORKERS = 48;
  private static final int ROUNDS = 30;
  private static final int FILES = 2 * WORKERS;
  private static final int PAGES = 40 * FILES;
  private static final Latencies LONG_TASKS =
      new Latencies(
          Latencies.USUAL.loop(),
          SECOND / 200,
          SECOND / 8,
          Latencies.USUAL.network(),
          Latencies.USUAL.disk(),
          Latencies.USUAL.metadata());

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void jobKeepsMostWorkersWhileOthersWouldBeAsSlowNext(long seed) {
    Ending ending = run(seed, 1);

    assertThat(workersAfterChanges(ending)).allMatch(left -> left >= WORKERS - WORKERS / 8);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5})
  void workerThatStaysFarSlowerStillLosesItsPartitionsAndFewGoWithIt(long seed) {
    Ending ending = run(seed, 30);

    assertThat(workersAfterChanges(ending))
        .isNotEmpty()
        .allMatch(left -> left >= WORKERS - WORKERS / 8);
    assertThat(eventsOf(ending, "round").subList(5, 10))
        .noneMatch(round -> round.get("slowest_worker").orElseThrow().equals("worker-7"));
  }

  /** From round 2 on, one worker is always at least so many times as slow as it should be. */
  private static Ending run(long seed, int lastingSlowness) {
    try (World world = new World(new SeededRandom(seed), LONG_TASKS)) {
      Cluster cluster = new Cluster(world, ClusterShape.plain(WORKERS));
      links().forEach(world.shared()::put);
      cluster.offer("job", PageRank::new);
      List<String> options =
          List.of("--input=links", "--iterations=" + ROUNDS, "--output=" + SingleJobRun.OUTPUT);
      Submission job =
          new Submission(
              cluster,
              new JobSpec(
                  "job",
                  1,
                  "job",
                  new byte[0],
                  options,
                  World.SHARED,
                  WORKERS,
                  5,
                  "",
                  4 * WORKERS,
                  0));
      Random random = new Random(seed);
      Machine lasting = cluster.workers().get(7);
      cluster.workers().stream()
          .filter(each -> !each.equals(lasting))
          .forEach(each -> drift(each, world, random));
      job.onRound(2, () -> lasting.setSlowness(lastingSlowness));
      return SingleJobRun.runToEnd(world, job).requireDone();
    }
  }

  /** Every few seconds the host changes its mind. One time in five it takes half or more. */
  private static void drift(Machine worker, World world, Random random) {
    worker.setSlowness(random.nextInt(5) == 0 ? random.nextInt(2, 6) : 1);
    world.eventQueue().after(random.nextInt(4, 16) * SECOND, () -> drift(worker, world, random));
  }

  private static Map<String, byte[]> links() {
    Random random = new Random(1);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < FILES; file++) {
      String lines =
          IntStream.iterate(file, page -> page < PAGES, page -> page + FILES)
              .mapToObj(page -> page + "\t" + random.nextInt(PAGES) + "\n")
              .collect(Collectors.joining());
      files.put(World.SHARED + "/links/" + file, lines.getBytes(UTF_8));
    }
    return files;
  }

  private static List<Integer> workersAfterChanges(Ending ending) {
    return ending.events().stream()
        .filter(event -> event.kind().equals("moved") || event.kind().equals("recovery"))
        .map(event -> Integer.parseInt(event.get("workers").orElseThrow()))
        .toList();
  }

  private static List<Event> eventsOf(Ending ending, String kind) {
    return ending.events().stream().filter(event -> event.kind().equals(kind)).toList();
  }
}
