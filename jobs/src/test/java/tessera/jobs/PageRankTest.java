package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jgrapht.Graph;
import org.jgrapht.Graphs;
import org.jgrapht.graph.DefaultEdge;
import org.jgrapht.graph.DirectedPseudograph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** PageRank against a plain loop of doubles and JGraphT. The tester repeats runs with crashes. */
@ExtendWith(TesseraExtension.class)
class PageRankTest {
  private final Graph<Long, DefaultEdge> graph = new DirectedPseudograph<>(DefaultEdge.class);

  @Test
  void ranksAreThoseOfAPlainLoopAndOfJGraphT(JobTester tester) {
    tester.file("links", skewedLinks(false)).crashRuns(4);
    JobResult result = tester.run(PageRank::new, "--input", "links");

    assertThat(result.rounds()).isEqualTo(30);
    assertClose(result, plainLoop(0.85, 30), 1e-12);
    assertClose(
        result,
        new org.jgrapht.alg.scoring.PageRank<>(graph, 0.85, 30, Double.MIN_VALUE).getScores(),
        1e-12);
  }

  @Test
  void theBitsAreTheSameForAnyNumberOfWorkersAndPartitions(JobTester tester) {
    tester.file("links", skewedLinks(false)).crashRuns(0);
    String[] options = {"--input", "links", "--iterations", "8"};
    List<String> alone = tester.workers(1).partitions(1).run(PageRank::new, options).lines();
    for (int workers : new int[] {2, 5, 11}) {
      assertThat(
              tester
                  .workers(workers)
                  .partitions(3 * workers + 1)
                  .run(PageRank::new, options)
                  .lines())
          .isEqualTo(alone);
    }
  }

  @Test
  void listedPagesAndUndirectedLinksCount(JobTester tester) {
    tester.file("links", skewedLinks(true)).file("pages", "77\n78\n0\n").crashRuns(2);
    Graphs.addAllVertices(graph, List.of(77L, 78L, 0L));
    JobResult result =
        tester.run(
            PageRank::new,
            "--input links --vertices pages --undirected --damping 0.5 --iterations 5".split(" "));
    assertClose(result, plainLoop(0.5, 5), 1e-12);
  }

  @Test
  void aToleranceEndsTheJobOnceRanksHaveSettled(JobTester tester) {
    tester.file("links", skewedLinks(false)).crashRuns(2);
    JobResult result = tester.run(PageRank::new, "--input", "links", "--tolerance", "1e-8");

    int rounds = result.rounds();
    Map<String, String> ranks = result.byKey();
    double distance = 0;
    for (Map.Entry<Long, Double> page : plainLoop(0.85, rounds).entrySet()) {
      double rank = Double.parseDouble(ranks.get(Long.toUnsignedString(page.getKey())));
      distance += Math.abs(rank - page.getValue());
    }
    assertThat(distance).isLessThan(1e-8 / 10);
    assertThat(changeIn(rounds - 1)).isLessThan(1e-8);
    assertThat(changeIn(rounds - 2)).isGreaterThanOrEqualTo(1e-8);
  }

  @Test
  void noIterationsLeaveEqualRanks(JobTester tester) {
    tester.file("links", "1 2\n").crashRuns(0);
    assertThat(tester.run(PageRank::new, "--input", "links", "--iterations", "0").lines())
        .containsExactly("1 0.5", "2 0.5");
  }

  @Test
  void earlierRanksAreFittedToThePagesThatThereAreNow(JobTester tester) {
    tester.file("links", skewedLinks(false)).crashRuns(4);
    Map<Long, Double> start = new HashMap<>();
    StringBuilder earlier = new StringBuilder("12345 0.25\n");
    for (long page : graph.vertexSet()) {
      boolean added = start.size() % 7 == 0;
      start.put(page, added ? 1.0 / graph.vertexSet().size() : 1e-6 * start.size());
      earlier.append(added ? "" : Long.toUnsignedString(page) + " " + start.get(page) + "\n");
    }
    double total = start.values().stream().mapToDouble(Double::doubleValue).sum();
    start.replaceAll((_, rank) -> rank / total);
    tester.file("earlier/part-0", earlier.toString());
    String[] options = "--input links --start earlier --iterations 3".split(" ");

    JobResult result = tester.run(PageRank::new, options);

    assertClose(result, plainLoop(start, 0.85, 3), 1e-12);
    assertThat(tester.workers(7).partitions(20).run(PageRank::new, options).lines())
        .isEqualTo(result.lines());
  }

  @Test
  void startingFromSettledRanksEndsEarly(JobTester tester) {
    tester.file("links", skewedLinks(false)).crashRuns(1);
    JobResult cold = tester.run(PageRank::new, "--input links --tolerance 1e-9".split(" "));
    tester.file("earlier", String.join("\n", cold.lines()));
    JobResult warm =
        tester.run(PageRank::new, "--input links --tolerance 1e-9 --start earlier".split(" "));

    assertThat(cold.rounds()).isGreaterThan(10);
    assertThat(warm.rounds()).isEqualTo(2);
    assertClose(warm, plainLoop(0.85, 100), 1e-6);
  }

  @Test
  void pageWhoseEarlierRankIsZeroIsNotTakenForNew(JobTester tester) {
    tester.file("links", "1 1\n2 2\n").file("seeds", "1\n").file("earlier", "1 1.0\n2 0.0\n");
    String[] options = "--input links --seeds seeds --start earlier --iterations 1".split(" ");

    assertThat(tester.crashRuns(0).run(PageRank::new, options).byKey()).containsEntry("2", "0.0");

    tester.file("earlier", "1 0.0\n2 0.0\n");
    assertThatThrownBy(() -> tester.run(PageRank::new, options))
        .hasMessageContaining("too little to scale");
  }

  @Test
  void resultsThatAreNotRanksAreRefused(JobTester tester) {
    tester.file("links", "1 2\n").crashRuns(0);
    for (String earlier : List.of("1 Infinity\n", "1 -0.5\n", "1 0.9\n2 0.9\n")) {
      tester.file("earlier", earlier);
      assertThatThrownBy(() -> tester.run(PageRank::new, "--input", "links", "--start", "earlier"))
          .hasMessageContaining("earlier: expected ranks");
    }
  }

  @Test
  void aPageDividesItsRankInProportionToItsWeightsOfAnyMagnitude(JobTester tester) {
    tester.file("repeated", "1 2\n1 3\n1 3\n1 3\n2 1\n2 4\n3 1\n").crashRuns(0);
    Map<Long, Double> expected = new HashMap<>();
    tester
        .run(PageRank::new, "--input", "repeated")
        .byKey()
        .forEach((page, rank) -> expected.put(Long.valueOf(page), Double.valueOf(rank)));
    for (double unit : new double[] {0.1, 7, 1e-323, 5.9e307}) {
      tester.file(
          "weighted",
          "1 2 %s\n1 3 %s\n2 1 5\n2 4 5\n2 3 0\n3 1\n4 1 0\n".formatted(unit, 3 * unit));
      assertClose(tester.run(PageRank::new, "--input", "weighted", "--weighted"), expected, 1e-12);
    }
    for (String ids : List.of("numbers", "text")) {
      assertThat(tester.run(PageRank::new, "--input", "weighted", "--ids", ids).notes())
          .anyMatch(note -> note.contains("--weighted"));
    }
    tester.file("negative", "1 2 -1\n");
    assertThatThrownBy(() -> tester.run(PageRank::new, "--input", "negative", "--weighted"))
        .hasMessageContaining("not negative");
  }

  @Test
  void linksCanBeSkippedAndPagesGroupedByHost(JobTester tester) {
    tester
        .crashRuns(1)
        .file(
            "links.csv",
            """
        src,dst,nofollow
        http://me:pw@A.com:80/1,https://a.com?q=http://x,
        http://a.com/1,//B.com#@c,false
        http://a.com/2,http://[::1]:8/,f
        http://c.com/,http://spam.com/,true
        http://d.com/1,http://d.com/2,0
        http://b.com/,mailto:me@e.com,0
        """);
    String options = "--input links.csv --header --skip-if nofollow --by host --max-bad-records 1";
    JobResult result = tester.run(PageRank::new, options.split(" "));
    assertThat(result.byKey()).containsOnlyKeys("a.com", "b.com", "[::1]", "c.com", "d.com");
    assertThat(result.byKey().get("b.com")).isEqualTo(result.byKey().get("[::1]"));
    assertThat(result.byKey().get("a.com")).isEqualTo(result.byKey().get("d.com"));
  }

  @Test
  void pagesWithEmptyRowsAndThoseInANamedColumnCount(JobTester tester) {
    tester
        .file("rows", "page links\n1 2 3\n4\n")
        .file("pages.csv", "title,page\nx,5\n")
        .crashRuns(1);
    for (String ids : List.of("numbers", "text")) {
      String options =
          "--input rows --rows --header --vertices pages.csv --vertices-column page --ids " + ids;
      assertThat(tester.run(PageRank::new, options.split(" ")).byKey())
          .containsOnlyKeys("1", "2", "3", "4", "5");
    }
    String withoutHeader = "--input links --vertices pages.csv --vertices-column page";
    assertThat(tester.file("links", "1 2\n").run(PageRank::new, withoutHeader.split(" ")).byKey())
        .containsOnlyKeys("1", "2", "5");
  }

  @Test
  void ranksStartOnTheSeedsAndReturnToThem(JobTester tester) {
    tester.file("links", "1 2\n2 3\n4 1\n5 4\n").file("seeds", "1\n8\n3\n1\n9\n8\n").crashRuns(2);
    for (String ids : List.of("numbers", "text")) {
      String options = "--input links --seeds seeds --damping 0.5 --iterations 2 --ids " + ids;
      JobResult result = tester.run(PageRank::new, options.split(" "));
      assertThat(result.lines())
          .containsExactly("1 0.34375", "2 0.1875", "3 0.46875", "4 0.0", "5 0.0");
      assertThat(result.notes()).anyMatch(note -> note.startsWith("2 of 4 seeds"));
    }
    tester.file("absent", "8\n");
    assertThatThrownBy(() -> tester.run(PageRank::new, "--input", "links", "--seeds", "absent"))
        .hasMessageContaining("none of its 1 seeds");
  }

  @Test
  void exactlyTheListedPagesAreSeeds(JobTester tester) {
    Random random = new Random(1);
    List<String> pages = random.longs(2000).mapToObj(Long::toUnsignedString).toList();
    tester.file("links", String.join(" 0\n", pages) + " 0\n").crashRuns(1);
    for (int count : new int[] {1, 20, 1000, 2000}) {
      List<String> seeds = pages.subList(0, count);
      tester.file("seeds", String.join("\n", seeds) + "\n");
      String options = "--input links --seeds seeds --iterations 0";
      assertThat(tester.run(PageRank::new, options.split(" ")).lines())
          .filteredOn(line -> !line.endsWith(" 0.0"))
          .map(line -> line.split(" ")[0])
          .containsExactlyInAnyOrderElementsOf(seeds);
    }
  }

  /** With repeats, self-links, pages without links, and ids of all 64 bits. */
  private String skewedLinks(boolean bothWays) {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    for (int link = 0; link < 3000; link++) {
      long source = random.nextInt(1 + random.nextInt(400)) * 0x9e3779b97f4a7c15L;
      long target = random.nextInt(1 + random.nextInt(600)) * 0x9e3779b97f4a7c15L;
      Graphs.addEdgeWithVertices(graph, source, target);
      if (bothWays) {
        graph.addEdge(target, source);
      }
      text.append(Long.toUnsignedString(source) + " " + Long.toUnsignedString(target) + "\n");
    }
    return text.toString();
  }

  private double changeIn(int iteration) {
    Map<Long, Double> before = plainLoop(0.85, iteration - 1);
    return plainLoop(0.85, iteration).entrySet().stream()
        .mapToDouble(page -> Math.abs(page.getValue() - before.get(page.getKey())))
        .sum();
  }

  private Map<Long, Double> plainLoop(double damping, int iterations) {
    Map<Long, Double> even = new HashMap<>();
    graph.vertexSet().forEach(page -> even.put(page, 1.0 / graph.vertexSet().size()));
    return plainLoop(even, damping, iterations);
  }

  private Map<Long, Double> plainLoop(Map<Long, Double> start, double damping, int iterations) {
    int pages = graph.vertexSet().size();
    Map<Long, Double> ranks = new HashMap<>(start);
    for (int done = 0; done < iterations; done++) {
      Map<Long, Double> before = new HashMap<>(ranks);
      double dangling =
          graph.vertexSet().stream()
              .filter(page -> graph.outDegreeOf(page) == 0)
              .mapToDouble(before::get)
              .sum();
      ranks.replaceAll((_, _) -> (1 - damping + damping * dangling) / pages);
      for (DefaultEdge link : graph.edgeSet()) {
        long source = graph.getEdgeSource(link);
        ranks.merge(
            graph.getEdgeTarget(link),
            damping * before.get(source) / graph.outDegreeOf(source),
            Double::sum);
      }
    }
    return ranks;
  }

  private static void assertClose(JobResult result, Map<Long, Double> expected, double relative) {
    Map<String, String> ranks = result.byKey();
    assertThat(ranks).hasSameSizeAs(expected);
    expected.forEach(
        (page, rank) ->
            assertThat(Double.parseDouble(ranks.get(Long.toUnsignedString(page))))
                .isCloseTo(rank, withinPercentage(100 * relative)));
  }
}
