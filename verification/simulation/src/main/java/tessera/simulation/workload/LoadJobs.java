package tessera.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.graph.saved.Import;
import tessera.jobs.components.Components;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/**
 * Short graph jobs on many small files, so that most of a run is its load, and workers have tasks
 * to steal. Together they take every path through the stages.
 */
final class LoadJobs {
  static final List<SingleJobRun> ALL =
      IntStream.range(0, 40).mapToObj(LoadJobs::numbered).toList();

  private LoadJobs() {}

  private static SingleJobRun numbered(int number) {
    SeededRandom random = new SeededRandom(number);
    String directory = World.SHARED + "/load-" + number;
    int vertices = random.between(50, 900);
    boolean sorted = random.oneIn(2);
    String prefix = number % 4 == 3 ? "https://site.org/" : "";
    Map<String, byte[]> files = new TreeMap<>();
    int count = random.between(10, 90);
    for (int file = 0; file < count; file++) {
      int first = sorted ? file * vertices / count : 0;
      int end = sorted ? (file + 1) * vertices / count + 1 : vertices;
      files.put(
          "%s/edges/part-%02d".formatted(directory, file),
          edges(prefix, first, end, vertices, random));
    }
    List<String> options = new ArrayList<>(List.of("--input=" + directory + "/edges"));
    options.addAll(prefix.isEmpty() ? List.of() : List.of("--ids=text"));
    if (number % 5 == 0) {
      files = saved(new SingleJobRun(Import::new, options, files), directory + "/edges");
    }
    if (random.oneIn(2)) {
      files.put(directory + "/changes", edges(prefix, 0, vertices, vertices + 9, random));
      files.put(directory + "/removed", bytes(prefix + random.below(vertices) + "\n"));
      options.addAll(
          List.of("--changes=" + directory + "/changes", "--removed=" + directory + "/removed"));
    }
    options.addAll(random.oneIn(3) ? List.of("--undirected") : List.of());
    if (number % 3 == 0) {
      return new SingleJobRun(Components::new, options, files);
    }
    options.addAll(number % 3 == 1 ? List.of("--weighted") : List.of());
    options.add("--iterations=3");
    return new SingleJobRun(PageRank::new, options, files);
  }

  /** Their sources lie from the first up to the end. */
  private static byte[] edges(
      String prefix, int first, int end, int vertices, SeededRandom random) {
    StringBuilder text = new StringBuilder();
    for (int edge = random.between(1, 60); edge > 0; edge--) {
      text.append(prefix).append(first + random.below(end - first)).append(' ');
      text.append(prefix).append(random.below(vertices)).append(' ');
      // A few lines of three whole numbers could be a key and two ids.
      text.append(random.between(1, 9)).append(".5\n");
    }
    return bytes(text.toString());
  }

  private static Map<String, byte[]> saved(SingleJobRun importing, String directory) {
    Map<String, byte[]> files = new TreeMap<>();
    importing
        .run(1, 20, 0, _ -> {})
        .requireDone()
        .files()
        .forEach((name, content) -> files.put(directory + "/" + name, content));
    return files;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
