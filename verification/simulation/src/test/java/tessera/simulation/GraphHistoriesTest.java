package tessera.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.simulation.VertexConditionsTest.Ids;
import tessera.testkit.world.SeededRandom;

/**
 * After random changes, removals and conditions, every job gives what it does on files that hold
 * the same graph.
 */
class GraphHistoriesTest {
  /** More with -Dhistories=N. */
  private static final int SEEDS = Integer.getInteger("histories", 6);

  private static final int PAGES = 120;

  private static final List<String> JOBS =
      List.of(
          "pagerank --iterations 5",
          "pagerank --iterations 5 --weighted --reverse --distinct",
          "pagerank --iterations 5 --seeds seeds",
          "components",
          "bfs --source=SOURCE",
          "paths --source=SOURCE",
          "cdlp --iterations 3",
          "harmonic",
          "kcore",
          "lcc",
          "inlinks --top 2",
          "walks --length 4",
          "leiden",
          "leiden --weighted --sequential-edges 0 --iterations 1",
          "iterate --state r=(in_degree+1)/vertex_count --send r*weight --update r=received/sum(received+1) --rounds 2");

  /** What the manual says that a graph holds: its rows, and their targets. */
  private record Model(NavigableMap<String, List<String>> rows) {
    NavigableSet<String> vertices() {
      NavigableSet<String> all = new TreeSet<>(rows.keySet());
      rows.values().forEach(all::addAll);
      return all;
    }

    /** A page that has lost every link to it is listed. */
    void select(Set<String> chosen) {
      rows.keySet().retainAll(chosen);
      rows.values().forEach(targets -> targets.retainAll(chosen));
      Set<String> left = vertices();
      chosen.stream()
          .filter(page -> !left.contains(page))
          .forEach(page -> rows.put(page, new ArrayList<>()));
    }

    String links() {
      return rows.entrySet().stream()
          .flatMap(
              row ->
                  row.getValue().stream()
                      .map(
                          target ->
                              "%s %s %d.5\n"
                                  .formatted(
                                      row.getKey(),
                                      target,
                                      Math.floorMod((row.getKey() + target).hashCode(), 4))))
          .collect(joining());
    }
  }

  private static final class History {
    final KeptGraphs graphs;
    final SeededRandom random;
    final Ids ids;
    final String kind;
    final Model model;
    String name = "web";

    History(KeptGraphs graphs, int seed) {
      this.graphs = graphs;
      random = new SeededRandom(seed);
      ids = seed % 2 == 0 ? Ids.URLS : List.of(Ids.values()).get(seed / 2 % 3);
      kind = " --columns 0,1,2" + (ids == Ids.URLS ? " --ids text" : "");
      model = randomRows(PAGES / 2);
      graphs.write("links", model.links());
      graphs.run("import --input links --keep web" + kind);
    }

    Model randomRows(int count) {
      Model some = new Model(new TreeMap<>());
      for (int row = 0; row < count; row++) {
        int source = random.below(PAGES);
        some.rows.put(
            ids.of(source),
            new ArrayList<>(
                Stream.generate(
                        () ->
                            ids.of(
                                random.oneIn(4)
                                    ? random.below(PAGES)
                                    : (source + 3 * random.below(8)) % PAGES))
                    .limit(1 + random.below(6))
                    .toList()));
      }
      return some;
    }

    /** Applies a random step to the model, and returns the options that apply it to the graph. */
    String step(boolean chooses) {
      graphs.partitions = 1 + random.below(9);
      if (chooses) {
        Set<String> chosen = model.vertices();
        chosen.removeIf(_ -> random.oneIn(6));
        graphs.write("chosen", lines(chosen, " 1"));
        graphs.run("load --input chosen --columns 0,1 --into good --graph " + name);
        model.select(chosen);
        return " --graph " + name + " --where good=1";
      }
      Model changes = randomRows(random.below(20));
      List<String> removed =
          Stream.generate(() -> ids.of(random.below(PAGES))).limit(random.below(12)).toList();
      graphs.write("changes", changes.links());
      graphs.write("removed", lines(removed, ""));
      model.rows.putAll(changes.rows);
      removed.forEach(model.rows::remove);
      return " --graph " + name + " --changes changes --removed removed" + kind;
    }

    void keep(String options) {
      name += "-next";
      graphs.run("import --keep " + name + options);
    }

    /** Returns the options that read them. */
    String writeFiles() {
      graphs.write("scratch", model.links());
      graphs.write("listed", lines(model.rows.keySet(), ""));
      graphs.write("seeds", lines(model.vertices().stream().limit(9).toList(), ""));
      return " --input scratch --vertices listed" + kind;
    }

    void compare(String options) {
      String files = writeFiles();
      List<String> jobs = new ArrayList<>(JOBS);
      if (ids == Ids.URLS) {
        jobs.addAll(List.of("pagerank --iterations 5 --by host", "walks --internal-weight 0"));
      }
      for (String each : jobs) {
        String job = each.replace("SOURCE", model.rows.firstKey());
        assertThat(graphs.outputOf(job + options))
            .as(job + options)
            .isEqualTo(graphs.outputOf(job + files));
      }
    }

    private static String lines(Collection<String> pages, String rest) {
      return pages.stream().map(page -> page + rest + "\n").collect(joining());
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void resultsDoNotDependOnHowTheGraphCameAbout(int seed) {
    try (KeptGraphs graphs = new KeptGraphs(seed)) {
      History history = new History(graphs, seed);
      for (int step = 2 + history.random.below(3); step > 0; step--) {
        history.keep(history.step(step % 2 == 0));
      }
      // The jobs take a last step themselves, or none.
      history.compare(seed % 3 == 0 ? " --graph " + history.name : history.step(seed % 3 == 1));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void formulaReadsALabelAsOnAGraphWithoutHistory(int seed) {
    try (KeptGraphs graphs = new KeptGraphs(seed)) {
      History history = new History(graphs, seed);
      history.keep(history.step(seed % 3 == 0));
      graphs.run("import --keep fresh" + history.writeFiles());
      List<Map<String, String>> copies = new ArrayList<>();
      for (String graph : List.of(history.name, "fresh")) {
        graphs.run("cdlp --iterations 1 --into label --graph " + graph);
        copies.add(graphs.outputOf("iterate --state copy=label --graph " + graph));
      }

      assertThat(copies.getFirst()).isEqualTo(copies.getLast());
    }
  }
}
