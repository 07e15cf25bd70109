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
      IntStream.range(0, 22).mapToObj(TextIdJobs::numbered).toList();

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
                "--no-header",
                "--input=" + directory + "/edges",
                "--vertices=" + directory + "/vertices"));
    if (number >= 20) {
      return withNumberedNames(directory, vertices, random);
    } else if (number >= 16) {
      files.put(
          directory + "/changes",
          bytes(name(1) + " http://new.org/\n" + name(2) + " " + name(3) + "\n"));
      files.put(directory + "/removed", bytes(name(3) + "\n"));
      options.addAll(
          List.of("--changes=" + directory + "/changes", "--removed=" + directory + "/removed"));
      options.addAll(number % 4 == 1 ? List.of() : List.of("--by=host", "--max-bad-records=10000"));
    }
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

  /** In the layout of Common Crawl's graphs, with files enough for workers to steal some. */
  private static SingleJobRun withNumberedNames(
      String directory, int vertices, SeededRandom random) {
    Map<String, byte[]> files = new TreeMap<>();
    StringBuilder list = new StringBuilder();
    IntStream.range(0, vertices).forEach(each -> list.append(each + " org.host" + each + "\n"));
    files.put(directory + "/vertices/part-0", bytes(list.toString()));
    for (int file = 0; file < 30; file++) {
      String edge = random.below(vertices) + " " + random.below(vertices) + "\n";
      files.put(directory + "/edges/part-" + file, bytes(edge));
    }
    return new SingleJobRun(Components::new, List.of("--input=" + directory), files);
  }

  private static String name(int vertex) {
    return vertex % 5 == 4 ? "user-" + vertex : "https://www.site" + vertex % 17 + ".org/" + vertex;
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
