package tessera.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.jobs.components.Components;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** Graph jobs on small inputs with text ids, which use every part of the dictionary. */
final class TextIdJobs {
  static final List<SingleJobRun> ALL =
      IntStream.range(0, 16).mapToObj(TextIdJobs::numbered).toList();

  private TextIdJobs() {}

  private static SingleJobRun numbered(int number) {
    SeededRandom random = new SeededRandom(number);
    String directory = World.SHARED + "/text-" + number;
    int vertices = (int) random.span(3, 300);
    Map<String, byte[]> files = new TreeMap<>();
    for (int file = random.between(1, 8); file > 0; file--) {
      StringBuilder edges = new StringBuilder(name(0) + " " + name(1) + "\n");
      for (long edge = random.span(1, vertices); edge > 0; edge--) {
        edges.append(name(random.below(vertices))).append(' ');
        edges.append(name(random.below(vertices))).append(' ');
        edges.append(random.between(1, 9)).append('\n');
      }
      files.put(directory + "/edges/part-" + file, bytes(edges.toString()));
    }
    files.put(directory + "/vertices", bytes("alone\n" + name(1) + "\n"));
    files.put(directory + "/ranks", bytes(name(1) + " 0.5\ngone 0.25\nalone 0.125\n"));
    List<String> options =
        new ArrayList<>(
            List.of(
                "--ids=text",
                "--input=" + directory + "/edges",
                "--vertices=" + directory + "/vertices"));
    switch (number % 4) {
      case 0 -> {
        return new SingleJobRun(Components::new, options, files);
      }
      case 1 -> {
        options.add("--source=" + name(0));
        return new SingleJobRun(Paths::new, options, files);
      }
      case 2 -> options.add("--start=" + directory + "/ranks");
      default -> options.add("--undirected");
    }
    options.add("--iterations=" + random.between(4, 12));
    return new SingleJobRun(PageRank::new, options, files);
  }

  private static String name(int vertex) {
    return vertex % 5 == 4 ? "user-" + vertex : "https://www.site" + vertex % 17 + ".org/" + vertex;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
