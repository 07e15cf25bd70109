package tessera.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.protocol.Request;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.Machine;
import tessera.testkit.world.SeededRandom;

/** {@code --where} on a kept graph. The reference is a job on files that hold just the subgraph. */
class VertexConditionsTest {
  /** More with -Dkept.seeds=N. */
  private static final int SEEDS = Integer.getInteger("kept.seeds", 12);

  private static final String CLEAN = " --graph web --where spam<0.5";

  enum Ids {
    DENSE,
    SPARSE,
    URLS;

    String of(int page) {
      return this == SPARSE
          ? Long.toString((page - 70) * 90_000_000_000_000_001L)
          : KeptGraphs.idOf(page, this == URLS);
    }
  }

  /** A kept graph with the column spam, which changes have left with gaps among its numbers. */
  private static final class Crawl implements AutoCloseable {
    final KeptGraphs graphs;
    final Map<String, Double> spam = new TreeMap<>();
    final Set<String> clean = new TreeSet<>();
    final String files;

    Crawl(int seed, Ids ids) {
      graphs = new KeptGraphs(seed);
      SeededRandom random = new SeededRandom(seed);
      IntFunction<String> any = pages -> ids.of(2 * random.below(pages));
      List<List<String>> links =
          IntStream.range(0, 300)
              .mapToObj(link -> List.of(any.apply(40), any.apply(80), 1 + link % 4 + ".5"))
              .toList();
      links.stream()
          .flatMap(link -> link.stream().limit(2))
          .forEach(id -> spam.computeIfAbsent(id, _ -> random.below(1000) / 1000.0));
      spam.keySet().stream().filter(id -> spam.get(id) < 0.5).forEach(clean::add);
      String kind = ids == Ids.URLS ? " --ids text" : "";
      files = " --input subgraph --vertices clean --columns 0,1,2" + kind;

      graphs.write("links", linesOf(links) + ids.of(51) + " " + ids.of(53) + " 1\n");
      graphs.write("removed", ids.of(51) + "\n");
      graphs.write(
          "spam", linesOf(spam.keySet().stream().map(id -> List.of(id, spam.get(id))).toList()));
      graphs.write(
          "ranks",
          linesOf(spam.keySet().stream().map(id -> List.of(id, spam.get(id) / 100)).toList()));
      graphs.write("clean", linesOf(clean.stream().map(List::of).toList()));
      graphs.write(
          "subgraph",
          linesOf(links.stream().filter(link -> clean.containsAll(link.subList(0, 2))).toList()));
      graphs.run("import --input links --columns 0,1,2 --keep web" + kind);
      graphs.run("import --graph web --removed removed");
      graphs.run("load --graph web --input spam --columns 0,1 --into spam");
    }

    /** Checks the column {@code result}, in which the other vertices have no value. */
    void checkSaved(Map<String, String> lines, String job) {
      Map<String, String> expected = new TreeMap<>(lines);
      spam.keySet().forEach(id -> expected.putIfAbsent(id, job.startsWith("comp") ? id : "NaN"));
      assertThat(graphs.export("result")).as(job).isEqualTo(expected);
    }

    private static String linesOf(List<? extends List<?>> records) {
      return records.stream()
          .map(fields -> fields.stream().map(String::valueOf).collect(joining(" ", "", "\n")))
          .collect(joining());
    }

    @Override
    public void close() {
      graphs.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"1,DENSE", "2,SPARSE", "3,URLS"})
  void jobsSeeTheSubgraphThatTheConditionInduces(int seed, Ids ids) {
    try (Crawl crawl = new Crawl(seed, ids)) {
      KeptGraphs graphs = crawl.graphs;
      List<String> jobs =
          List.of(
              "pagerank",
              "pagerank --weighted",
              "pagerank --seeds spam",
              "pagerank --start ranks",
              "pagerank --reverse --distinct",
              ids == Ids.URLS ? "components --internal-weight 0" : "pagerank --undirected",
              "components");
      for (String job : jobs) {
        Map<String, String> expected = graphs.outputOf(job + crawl.files);
        assertThat(expected.keySet()).isEqualTo(crawl.clean);
        graphs.partitions += 3;
        assertThat(graphs.outputOf(job + CLEAN + " --into result")).as(job).isEqualTo(expected);
        crawl.checkSaved(expected, job);
      }

      String dropped =
          crawl.spam.keySet().stream()
              .filter(id -> !crawl.clean.contains(id))
              .findFirst()
              .orElseThrow();
      assertThat(graphs.failureOf(graphs.start("bfs" + CLEAN + " --into x --source=" + dropped)))
          .contains(dropped + " is not a vertex");

      graphs.run("import" + CLEAN + " --keep part");
      assertThat(graphs.outputOf("pagerank --graph part"))
          .isEqualTo(graphs.outputOf("pagerank" + crawl.files));
      assertThat(graphs.outputOf("export --graph part --columns spam"))
          .isEqualTo(graphs.outputOf("export" + CLEAN + " --columns spam"));
      if (ids == Ids.URLS) {
        assertThat(graphs.outputOf("pagerank --by host" + CLEAN))
            .isEqualTo(graphs.outputOf("pagerank --by host" + crawl.files));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void exportsHaveTheVerticesThatPass(Ids ids) {
    try (Crawl crawl = new Crawl(1, ids)) {
      String export = "export" + CLEAN + " --columns spam";
      List<String> greatest =
          crawl.clean.stream().map(crawl.spam::get).sorted().map(String::valueOf).toList();

      assertThat(crawl.graphs.outputOf(export).keySet()).isEqualTo(crawl.clean);
      assertThat(crawl.graphs.outputOf(export + " --top 5").values())
          .containsExactlyInAnyOrderElementsOf(greatest.reversed().subList(0, 5));
      assertThat(crawl.graphs.outputOf(export + " --top " + (greatest.size() + 1)).keySet())
          .isEqualTo(crawl.clean);
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void killsAndNoticeChangeNoResult(int seed) {
    SeededRandom random = new SeededRandom(seed);
    try (Crawl crawl = new Crawl(seed, Ids.values()[seed / 2 % 3])) {
      KeptGraphs graphs = crawl.graphs;
      String job = "pagerank --iterations 4" + (random.oneIn(3) ? " --reverse" : "");
      long before = graphs.world.eventQueue().now();
      Map<String, String> expected = graphs.outputOf(job + crawl.files);
      long nanos = graphs.world.eventQueue().now() - before;

      Submission running = graphs.start(job + CLEAN + " --into result");
      graphs.await(running::accepted);
      for (int fault = 0; fault < 2; fault++) {
        graphs.world.eventQueue().runFor(nanos * random.below(1000) / 1000);
        List<Machine> machines =
            random.oneIn(4) ? graphs.cluster.controllers() : graphs.cluster.workers();
        Machine victim = machines.get(random.below(machines.size()));
        if (machines.equals(graphs.cluster.workers()) && random.oneIn(3)) {
          graphs.ask(new Request.GiveNotice(graphs.cluster.nameOf(victim)));
          graphs.world.eventQueue().runFor(nanos);
        }
        victim.kill();
        graphs.world.eventQueue().runFor(random.below(8) * SECOND);
        graphs.cluster.start(victim);
      }
      graphs.requireDone(running);

      crawl.checkSaved(expected, job);
    }
  }

  @Test
  void conditionIsTrueWhereTheSameFormulaIs() {
    try (Crawl crawl = new Crawl(0, Ids.DENSE)) {
      KeptGraphs graphs = crawl.graphs;
      graphs.run("pagerank" + CLEAN + " --into p");
      for (String words :
          List.of(
              "p IS NULL",
              "p IS NOT NULL",
              "coalesce(p, 1) = 1",
              "least(p, 0.001) >= 0.001",
              "greatest(p, 2) = 2",
              "NOT p > 0",
              "p <> 7",
              "spam / floor(spam * 2) > 9",
              "spam % floor(spam * 2) IS NULL",
              "sqrt(spam - 0.5) IS NULL",
              "NOT CASE WHEN spam > 0.5 THEN 1 END > 0",
              "p NOT IN (1, NULL)")) {
        String condition = words.replace(' ', '\t');
        Map<String, String> truths = graphs.outputOf("iterate --graph web --state t=" + condition);
        truths.values().removeIf("0.0"::equals);

        assertThat(
                graphs.outputOf("export --graph web --columns spam --where " + condition).keySet())
            .as(words)
            .isEqualTo(truths.keySet());
      }
    }
  }

  @Test
  void mistakesAreRefused() {
    try (Crawl crawl = new Crawl(0, Ids.URLS)) {
      KeptGraphs graphs = crawl.graphs;
      graphs.run("components --graph web --into label");
      Map<String, String> messages =
          Map.of(
              "spma<1", "--where: the graph web has no column spma",
              "label=3", "the column label holds ids",
              "out_degree>1", "out_degree is no column",
              "spam", "expected a condition",
              "CAST(spam\tAS\tBIGINT)=1", "for some vertex");
      for (String job : List.of("pagerank", "export --columns spam")) {
        new TreeMap<>(messages)
            .forEach(
                (condition, message) ->
                    assertThat(
                            graphs.failureOf(
                                graphs.start(
                                    job + " --graph web --publish t --where " + condition)))
                        .contains(message));
      }
      assertThat(graphs.failureOf(graphs.start("pagerank --graph web --where spam>7 --into x")))
          .contains("true for no vertex");
      assertThat(graphs.failureOf(graphs.start("import" + CLEAN))).contains("--keep");
    }
  }
}
