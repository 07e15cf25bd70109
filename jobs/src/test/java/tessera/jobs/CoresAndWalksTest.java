package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jgrapht.Graph;
import org.jgrapht.alg.scoring.Coreness;
import org.jgrapht.graph.DefaultEdge;
import org.jgrapht.graph.SimpleGraph;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.kcore.KCore;
import tessera.jobs.walks.RandomWalks;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

@ExtendWith(TesseraExtension.class)
@Tag("slow")
class CoresAndWalksTest {
  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void coreNumbersAreJGraphTs(String ids, JobTester tester) {
    Graph<String, DefaultEdge> simple = new SimpleGraph<>(DefaultEdge.class);
    for (String[] ends : skewed().lines().map(line -> line.split(" ")).toList()) {
      Arrays.stream(ends).forEach(simple::addVertex);
      if (!ends[0].equals(ends[1])) {
        simple.addEdge(ends[0], ends[1]);
      }
    }
    assertThat(
            tester.file("links", skewed()).run(KCore::new, "--input=links", "--ids=" + ids).lines())
        .isEqualTo(
            new Coreness<>(simple)
                .getScores().entrySet().stream()
                    .map(each -> each.getKey() + " " + each.getValue())
                    .sorted()
                    .toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"numbers", "text"})
  void walksFollowEdgesToTheirLengthOrASinkAlikeOnAnyCluster(String ids, JobTester tester) {
    Set<String> edges = skewed().lines().collect(Collectors.toSet());
    Set<String> sources =
        edges.stream().map(edge -> edge.split(" ", 2)[0]).collect(Collectors.toSet());
    String[] options = {"--input=links", "--ids=" + ids, "--walks=3", "--length=6"};
    List<String> walks = tester.file("links", skewed()).run(RandomWalks::new, options).lines();
    Map<String, Integer> starts = new HashMap<>();
    for (List<String> walk : walks.stream().map(line -> List.of(line.split(" "))).toList()) {
      starts.merge(walk.getFirst(), 1, Integer::sum);
      assertThat(IntStream.range(1, walk.size()).mapToObj(i -> walk.get(i - 1) + " " + walk.get(i)))
          .allMatch(edges::contains);
      assertThat(walk).hasSizeBetween(sources.contains(walk.getLast()) ? 7 : 1, 7);
    }
    assertThat(starts.keySet()).isEqualTo(Set.copyOf(List.of(skewed().split("\\s"))));
    assertThat(starts.values()).containsOnly(3);
    assertThat(tester.workers(1).partitions(1).crashRuns(0).run(RandomWalks::new, options).lines())
        .isEqualTo(walks);
  }

  @Test
  void eachEdgeIsTakenEquallyOftenWhateverCameBefore(JobTester tester) {
    List<String> walks =
        tester
            .crashRuns(0)
            .file("links", "0 0\n0 1\n0 1\n0 1\n1 0\n1 1\n")
            .run(RandomWalks::new, "--input=links", "--walks=16000", "--length=2")
            .lines();
    Map.of("0 0 0", 1000, "0 0 1", 3000, "0 1 0", 6000, "0 1 1", 6000)
        .forEach(
            (walk, due) ->
                assertThat(Collections.frequency(walks, walk))
                    .isCloseTo(due, within(4 * (int) Math.sqrt(due))));
  }

  private static String skewed() {
    Random random = new Random(1);
    return Stream.generate(
            () ->
                (int) Math.pow(1200, random.nextDouble())
                    + " "
                    + (int) Math.pow(2000, random.nextDouble())
                    + "\n")
        .limit(9000)
        .collect(Collectors.joining("", "5000 5000\n", ""));
  }
}
