import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import tessera.net.cluster.FreePorts;

/**
 * Crawls and PageRank jobs share a cluster whose processes are killed and paused. See {@code run}.
 */
public final class Soak {
  private static final int PAGERANK_JOBS = 30;

  private Soak() {}

  public static void main(String[] words) {
    try {
      Cluster cluster = new Cluster(Path.of(words[0]), Path.of(words[1]).toRealPath());
      soak(cluster, Duration.ofMinutes(Long.parseLong(words[2])), Long.parseLong(words[3]));
      say("PASSED");
      System.exit(0);
    } catch (Exception | AssertionError e) {
      e.printStackTrace();
      say("FAILED: %s", e);
      System.exit(1);
    }
  }

  private static void soak(Cluster cluster, Duration duration, long seed) throws Exception {
    History.proveThatChecksCanFail();
    Path directory = cluster.directory();
    cluster.tessera(
        "cluster",
        "up",
        directory,
        "--threads=1",
        "--workers=" + Faults.WORKERS,
        "--controllers=" + Faults.CONTROLLERS);
    int port = FreePorts.take(1).getFirst();
    cluster.tessera("run", "frontier", "--port", port, "--detach", "--cluster", directory);
    PageRanks pageRanks = new PageRanks(cluster, seed);
    Growth growth = new Growth(cluster);

    say("soaking for %d minutes with seed %d", duration.toMinutes(), seed);
    long start = System.nanoTime();
    BooleanSupplier going = () -> System.nanoTime() - start < duration.toNanos();
    together(
        List.of(
            () -> new Faults(cluster, new Random(seed)).injectWhile(going) + " faults",
            () -> crawl(port, new Random(seed), going) + " crawls",
            () -> watch(growth, going) + " samples",
            () -> {
              pageRanks.run(PAGERANK_JOBS, duration);
              return PAGERANK_JOBS + " PageRank jobs";
            }));
    growth.check();
  }

  private static int crawl(int port, Random seeds, BooleanSupplier going) throws Exception {
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress("127.0.0.1", port, InsecureChannelCredentials.create())
            .build();
    int crawls = 0;
    for (; going.getAsBoolean(); crawls++) {
      say("%s", new Crawl(channel, "crawl-" + crawls, seeds.nextLong()).run());
    }
    return crawls;
  }

  private static int watch(Growth growth, BooleanSupplier going) throws Exception {
    int samples = 0;
    for (; going.getAsBoolean(); samples++) {
      growth.sample();
      if (samples % 12 == 0) {
        say("%s", growth.latest());
      }
      Thread.sleep(5000);
    }
    return samples;
  }

  /** Throws as soon as any part does. */
  private static void together(List<Callable<String>> parts) throws Exception {
    CompletionService<String> ended =
        new ExecutorCompletionService<>(Executors.newCachedThreadPool());
    parts.forEach(ended::submit);
    for (int left = parts.size(); left > 0; left--) {
      say("finished %s", ended.take().get());
    }
  }

  static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new AssertionError(otherwise);
    }
  }

  static void say(String format, Object... values) {
    System.out.println(
        LocalTime.now().truncatedTo(ChronoUnit.MILLIS) + " " + format.formatted(values));
  }
}
