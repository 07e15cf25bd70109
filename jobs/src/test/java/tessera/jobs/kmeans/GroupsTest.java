package tessera.jobs.kmeans;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupsTest {
  @Test
  void centroidsNearTheMiddleOfManyDimensionsDoNotTakeAllOthers() {
    Random random = new Random(1);
    // The mean of unrelated points lies near the middle.
    List<double[]> rows =
        IntStream.range(0, 900)
            .mapToObj(at -> gaussian(random, 256, at % 7 == 0 ? 0.1 + at / 1200.0 : 1))
            .toList();
    assertThat(sizes(new Centroids(rows).groups())).allMatch(size -> size < 120);
  }

  @Test
  void centroidsOnALineFillAllGroups() {
    Random random = new Random(1);
    List<double[]> rows = Stream.generate(() -> gaussian(random, 1, 1)).limit(900).toList();
    assertThat(sizes(new Centroids(rows).groups())).hasSize(30);
  }

  @Test
  void kernelsThatAskTogetherGetWhatOneBuildsAlone() {
    Random random = new Random(1);
    List<double[]> rows = Stream.generate(() -> gaussian(random, 8, 1)).limit(9000).toList();
    Centroids shared = new Centroids(rows);
    List<Groups> all = IntStream.range(0, 8).parallel().mapToObj(_ -> shared.groups()).toList();
    assertThat(all).allMatch(groups -> groups.members() == all.getFirst().members());
    assertThat(sizes(all.getFirst())).isEqualTo(sizes(new Centroids(rows).groups()));
  }

  private static List<Integer> sizes(Groups groups) {
    return groups.members().groups.stream()
        .map(stripes -> stripes.stream().mapToInt(stripe -> stripe.members.length).sum())
        .toList();
  }

  private static double[] gaussian(Random random, int dimensions, double scale) {
    return IntStream.range(0, dimensions).mapToDouble(_ -> scale * random.nextGaussian()).toArray();
  }
}
