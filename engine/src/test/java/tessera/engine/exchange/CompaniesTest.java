package tessera.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.engine.wire.EpochMessage.Burdens;

class CompaniesTest {
  @ParameterizedTest
  @CsvSource({"3,1", "80,1", "82,10", "601,25", "1000,32"})
  void pipelinesKeepToPathsInUseAndLoadEqualMachinesAlike(int workers, int columns) {
    int[] copies = copies(new Grid(workers, columns), _ -> 100);

    assertThat(IntStream.of(copies)).allMatch(count -> count >= 11 && count <= 13);
  }

  @Test
  void aVerySlowMachineKeepsOnlyItsOwnBlocks() {
    int[] copies = copies(new Grid(600, 25), worker -> worker % 7 == 0 ? 250 : 100);

    for (int worker = 0; worker < copies.length; worker++) {
      assertThat(copies[worker]).isBetween(worker % 7 == 0 ? 4 : 12, worker % 7 == 0 ? 4 : 15);
    }
  }

  @Test
  void aWorkerAloneHasOnlyItself() {
    Burdens burdens = new Burdens(new int[] {100}, new int[] {100});

    assertThat(Companies.of(new Grid(1, 1), List.of("a"), 0, burdens).circles())
        .containsOnly(List.of("a"));
  }

  /** How many copies each machine gets when every worker writes four blocks. */
  private static int[] copies(Grid grid, IntUnaryOperator slowness) {
    int workers = grid.workers();
    List<String> hosts = IntStream.range(0, workers).mapToObj(Integer::toString).toList();
    Burdens burdens =
        new Burdens(
            IntStream.range(0, workers).map(_ -> 100).toArray(),
            IntStream.range(0, workers).map(slowness).toArray());
    int[] copies = new int[workers];
    for (int self = 0; self < workers; self++) {
      for (List<String> circle : Companies.of(grid, hosts, self, burdens).circles()) {
        int[] pipeline = circle.stream().limit(3).mapToInt(Integer::parseInt).toArray();
        assertThat(pipeline).startsWith(self).doesNotHaveDuplicates();
        assertThat(grid.targets(self, Grid.TO_OWNER)).contains(pipeline[1], pipeline[2]);
        assertThat(grid.targets(pipeline[1], Grid.TO_OWNER)).contains(pipeline[2]);
        IntStream.of(pipeline).forEach(holder -> copies[holder]++);
      }
    }
    return copies;
  }
}
