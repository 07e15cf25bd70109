package org.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.BadInputException;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
class PersonalisedRankTest {
  private static final int PAGES = 200;

  private record Link(int source, int target, double weight) {}

  @Test
  void ranksAreThoseOfAPlainLoopOnAnyNumberOfWorkers(JobTester tester) {
    Random random = new Random(1);
    // Half of the pages have no links, and the links of page 5 weigh nothing.
    List<Link> links =
        IntStream.range(0, 10 * PAGES)
            .map(_ -> random.nextInt(PAGES / 2))
            .mapToObj(
                source ->
                    new Link(
                        source,
                        random.nextInt(PAGES),
                        source == 5 ? 0 : Math.exp(3 * random.nextGaussian())))
            .toList();
    tester.file(
        "links",
        links.stream()
            .map(link -> link.source + " " + link.target + " " + link.weight + "\n")
            .collect(Collectors.joining()));
    String[] options = {"--input", "links", "--seeds", "3,8", "--iterations", "12"};

    Map<String, String> ranks = tester.crashRuns(3).run(PersonalisedRank::new, options).byKey();

    double[] expected = plainLoop(links, 12);
    assertThat(ranks).hasSize(PAGES);
    ranks.forEach(
        (page, rank) ->
            assertThat(Double.parseDouble(rank))
                .isCloseTo(expected[Integer.parseInt(page)], within(1e-14)));
    assertThat(
            tester
                .workers(1)
                .partitions(1)
                .crashRuns(0)
                .run(PersonalisedRank::new, options)
                .byKey())
        .isEqualTo(ranks);
  }

  @Test
  void aSeedMustBeAPage(JobTester tester) {
    tester.file("links", "1 2 0.5\n");
    assertThatThrownBy(() -> tester.run(PersonalisedRank::new, "--input", "links", "--seeds", "3"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--seeds");
  }

  @Test
  void seedsAreTextIdsEvenIfTheyLookLikeNumbers(JobTester tester) {
    tester.file("links", "1 2\n2 1\n3 home\nhome 3\n").crashRuns(1);

    assertThat(startingRanks(tester, "1"))
        .isEqualTo(Map.of("1", "1.0", "2", "0.0", "3", "0.0", "home", "0.0"));
    assertThat(startingRanks(tester, "home,3,home"))
        .isEqualTo(Map.of("1", "0.0", "2", "0.0", "3", "0.5", "home", "0.5"));
    assertThatThrownBy(() -> startingRanks(tester, "1,0")).hasMessageContaining("--seeds: 0 is");
  }

  private static Map<String, String> startingRanks(JobTester tester, String seeds) {
    String options = "--input links --ids text --iterations 0 --seeds " + seeds;
    return tester.run(PersonalisedRank::new, options.split(" ")).byKey();
  }

  private static double[] plainLoop(List<Link> links, int iterations) {
    double[] outWeights = new double[PAGES];
    links.forEach(link -> outWeights[link.source] += link.weight);
    double[] ranks = new double[PAGES];
    ranks[3] = 0.5;
    ranks[8] = 0.5;
    for (int done = 0; done < iterations; done++) {
      double[] next = new double[PAGES];
      double restarting = 1;
      for (Link link : links) {
        double moving =
            link.weight == 0
                ? 0
                : 0.85 * ranks[link.source] * link.weight / outWeights[link.source];
        next[link.target] += moving;
        restarting -= moving;
      }
      next[3] += restarting / 2;
      next[8] += restarting / 2;
      ranks = next;
    }
    return ranks;
  }
}
