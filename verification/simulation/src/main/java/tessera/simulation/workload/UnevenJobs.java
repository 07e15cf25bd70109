package tessera.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.testkit.world.EventQueue.MILLISECOND;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.Event;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Interception;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** PageRank for long enough that moves pay, on workers whose speeds change as it runs. */
final class UnevenJobs {
  static final List<SingleJobRun> ALL =
      IntStream.range(0, 8).mapToObj(UnevenJobs::numbered).toList();

  /** Slowness is a fault, and jobs need only finish once the faults are over. */
  private static final long UNEVEN_NANOS = 120 * SECOND;

  private UnevenJobs() {}

  /** The same job, but each run of a kernel takes a while. */
  static Job slowed(Job job, World world, long nanos) {
    return Interception.of(
        job,
        (method, arguments) -> {
          int last = arguments.length - 1;
          if (method.equals("kernel") && arguments[last] instanceof Kernel.Body<?> body) {
            arguments[last] = slowed(body, world, nanos);
          }
        });
  }

  static long anyKernelNanos(SeededRandom random) {
    return random.span(20 * MILLISECOND, 200 * MILLISECOND);
  }

  /** Now and then after a round, a worker turns up to four times as slow, or recovers. */
  static void changeSpeeds(Cluster cluster, Event event) {
    SeededRandom random = cluster.world().random();
    if (event.kind().equals("loaded") || (event.kind().equals("round") && random.oneIn(8))) {
      Machine worker = random.among(cluster.workers());
      long left = UNEVEN_NANOS - cluster.world().eventQueue().now();
      int slowness = left > 0 ? random.between(1, 4) : 1;
      cluster.world().log("  " + worker + " now has a slowness of " + slowness);
      worker.setSlowness(slowness);
      cluster.world().eventQueue().after(Math.max(0, left), () -> worker.setSlowness(1));
    } else if (event.kind().equals("moved")
        && event.get("cause").orElseThrow().contains("unevenly")) {
      cluster.world().reach("a move for balance");
    }
  }

  private static <A> Kernel.Body<A> slowed(Kernel.Body<A> body, World world, long nanos) {
    return (partition, argument) -> {
      world.compute(nanos);
      body.run(partition, argument);
    };
  }

  private static SingleJobRun numbered(int number) {
    SeededRandom random = new SeededRandom(number);
    String directory = World.SHARED + "/uneven-" + number;
    String prefix = number % 2 == 0 ? "" : "https://site.org/";
    int vertices = random.between(200, 800);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = 0; file < 4; file++) {
      StringBuilder edges = new StringBuilder();
      for (int edge = 0; edge < vertices / 2; edge++) {
        edges.append(prefix).append(random.below(vertices)).append(' ');
        edges.append(prefix).append(random.below(vertices)).append('\n');
      }
      files.put(directory + "/part-" + file, edges.toString().getBytes(UTF_8));
    }
    List<String> options =
        List.of(
            "--input=" + directory,
            "--no-header",
            "--ids=" + (prefix.isEmpty() ? "numbers" : "text"),
            "--iterations=" + random.between(20, 40));
    return new SingleJobRun(PageRank::new, options, files);
  }
}
