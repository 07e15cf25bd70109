package org.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** HITS and topic-sensitive PageRank against their definitions, through crashes. */
@ExtendWith(TesseraExtension.class)
class LinkAnalysisTest {
  private static final int PAGES = 120;

  private final Random random = new Random(7);

  /** The last 20 pages have no links of their own. */
  private final List<int[]> links =
      IntStream.range(0, 700)
          .mapToObj(i -> new int[] {random.nextInt(PAGES - 20), i < PAGES ? i : random.nextInt(30)})
          .toList();

  @Test
  void hubsAndAuthoritiesAreThoseOfAPlainLoop(JobTester tester) {
    double[] hubs = new double[PAGES];
    double[] authorities = new double[PAGES];
    Arrays.fill(hubs, 1);
    for (int round = 0; round < 5; round++) {
      Arrays.fill(authorities, 0);
      links.forEach(link -> authorities[link[1]] += hubs[link[0]]);
      Arrays.fill(hubs, 0);
      links.forEach(link -> hubs[link[0]] += authorities[link[1]]);
    }
    JobResult result =
        withLinks(tester).run(Hits::new, "--input=in", "--ids=text", "--iterations=5");
    assertColumn(result, 0, hubs, Arrays.stream(hubs).max().orElseThrow());
    assertColumn(result, 1, authorities, Arrays.stream(authorities).max().orElseThrow());
  }

  @Test
  void eachTopicsRanksAreThoseOfAPlainLoop(JobTester tester) {
    // Some pages have two topics, the last topic has no pages, and one page is not in the graph.
    int[][] members = new int[TopicRank.TOPICS][];
    Arrays.setAll(members, topic -> random.ints(0, PAGES).distinct().limit(15 - topic).toArray());
    StringBuilder topics = new StringBuilder("gone 3\n");
    for (int topic = 0; topic < members.length; topic++) {
      for (int page : members[topic]) {
        topics.append("p" + page + " " + topic + "\n");
      }
    }
    JobResult result =
        withLinks(tester)
            .file("topics", topics.toString())
            .run(TopicRank::new, "--input=in", "--ids=text", "--topics=topics", "--iterations=6");
    for (int topic = 0; topic < members.length; topic++) {
      assertColumn(result, topic, ranks(members[topic], 6), 1);
    }
  }

  private double[] ranks(int[] members, int rounds) {
    int[] degrees = new int[PAGES];
    links.forEach(link -> degrees[link[0]]++);
    double[] ranks = new double[PAGES];
    for (int round = 0; round <= rounds; round++) {
      double[] next = new double[PAGES];
      for (int[] link : links) {
        next[link[1]] += 0.85 * ranks[link[0]] / degrees[link[0]];
      }
      double jumping = 1 - Arrays.stream(next).sum();
      for (int page : members) {
        next[page] += jumping / members.length;
      }
      ranks = next;
    }
    return ranks;
  }

  private JobTester withLinks(JobTester tester) {
    return tester
        .crashRuns(2)
        .file(
            "in",
            links.stream().map(l -> "p" + l[0] + " p" + l[1]).collect(Collectors.joining("\n")));
  }

  private static void assertColumn(JobResult result, int column, double[] expected, double unit) {
    Map<String, String> lines = result.byKey();
    assertThat(lines).hasSize(PAGES);
    for (int page = 0; page < PAGES; page++) {
      assertThat(Double.parseDouble(lines.getOrDefault("p" + page, "").split(" ", -1)[column]))
          .isCloseTo(expected[page] / unit, within(1e-12));
    }
  }
}
