import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** PageRank jobs spread over the soak, each of which must give the ranks of one without faults. */
final class PageRanks {
  private final Cluster cluster;
  private final Path links;
  private final List<String> expected;

  PageRanks(Cluster cluster, long seed) throws Exception {
    this.cluster = cluster;
    links = cluster.work().resolve("links");
    cluster.tessera(
        "generate", "graph", "--shape", "web", "--links", "5M", "--seed", seed, "--output", links);
    expected = ranks("clean");
  }

  void run(int jobs, Duration duration) throws Exception {
    long start = System.nanoTime();
    for (int job = 0; job < jobs; job++) {
      Thread.sleep(
          duration.dividedBy(jobs).multipliedBy(job).minusNanos(System.nanoTime() - start));
      long submitted = System.nanoTime();
      Soak.require(ranks("pagerank-" + job).equals(expected), "pagerank-" + job + " is wrong");
      Soak.say(
          "pagerank-%d is identical, after %.1f s", job, (System.nanoTime() - submitted) / 1e9);
    }
  }

  private List<String> ranks(String name) throws Exception {
    Path output = cluster.work().resolve("ranks");
    cluster.tessera(
        "run",
        "pagerank",
        "--input=" + links,
        "--output=" + output,
        "--overwrite",
        "--name=" + name,
        "--cluster=" + cluster.directory());
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(output)) {
      for (Path file : files.toList()) {
        if (file.getFileName().toString().startsWith("part-")) {
          lines.addAll(Files.readAllLines(file));
          Files.delete(file);
        }
      }
    }
    Soak.require(!lines.isEmpty(), name + " wrote no ranks");
    lines.sort(null);
    return lines;
  }
}
