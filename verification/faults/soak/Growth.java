import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Samples disk, threads and sockets, and compares the end of a run with its start. Linux only. */
final class Growth {
  private static final double ALLOWED_FACTOR = 1.25;

  /** Logs and ZooKeeper's files fill up to their bounds and are then cut back. */
  private static final long ALLOWED_DISK_MEGABYTES = 100;

  private static final long ALLOWED_HANDLES = 8;

  private final Cluster cluster;
  private final Map<String, List<Long>> samples = new LinkedHashMap<>();

  Growth(Cluster cluster) {
    this.cluster = cluster;
  }

  void sample() throws IOException {
    add("disk MB", bytes(cluster.directory().toFile()) >> 20);
    for (String name : Faults.MEASURED) {
      Path process = Path.of("/proc/" + cluster.process(name).pid());
      try (Stream<Path> threads = Files.list(process.resolve("task"));
          Stream<Path> files = Files.list(process.resolve("fd"))) {
        add(name + " threads", threads.count());
        add(name + " sockets", files.filter(Growth::isSocket).count());
      }
    }
  }

  String latest() {
    return samples.entrySet().stream()
        .map(series -> series.getKey() + " " + series.getValue().getLast())
        .toList()
        .toString();
  }

  /** The first quarter is warming up. The last quarter's median must be about the second's. */
  void check() {
    List<String> grown = new ArrayList<>();
    samples.forEach(
        (name, series) -> {
          int quarter = series.size() / 4;
          long early = median(series.subList(quarter, 2 * quarter));
          long late = median(series.subList(3 * quarter, series.size()));
          Soak.say("%s: %d early, %d late", name, early, late);
          long slack = name.startsWith("disk") ? ALLOWED_DISK_MEGABYTES : ALLOWED_HANDLES;
          if (late > early * ALLOWED_FACTOR + slack) {
            grown.add(name);
          }
        });
    Soak.require(grown.isEmpty(), "these grew: " + grown);
  }

  private void add(String name, long value) {
    samples.computeIfAbsent(name, _ -> new ArrayList<>()).add(value);
  }

  private static long median(List<Long> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }

  /** {@link File}, because it takes a file that vanishes meanwhile as empty. */
  private static long bytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(Growth::bytes).sum();
  }

  private static boolean isSocket(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
    } catch (IOException _) {
      return false;
    }
  }
}
