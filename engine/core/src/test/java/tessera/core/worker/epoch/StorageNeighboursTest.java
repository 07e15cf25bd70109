package tessera.core.worker.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.core.shuffle.Grid;

class StorageNeighboursTest {
  @ParameterizedTest
  @CsvSource({"3,1", "80,1", "82,10", "601,25", "1000,32"})
  void pipelinesUseOpenPathsAndGiveEveryMachineEquallyManyReplicas(int workers, int columns) {
    Grid grid = new Grid(workers, columns);
    List<String> hosts = IntStream.range(0, workers).mapToObj(Integer::toString).toList();
    int[] replicas = new int[workers];
    for (int self = 0; self < workers; self++) {
      int[] pipeline =
          StorageNeighbours.of(grid, hosts, self).favoured().stream()
              .limit(3)
              .mapToInt(Integer::parseInt)
              .toArray();
      assertThat(pipeline).startsWith(self).doesNotHaveDuplicates();
      assertThat(grid.targets(self, Grid.TO_OWNER)).contains(pipeline[1], pipeline[2]);
      assertThat(grid.targets(pipeline[1], Grid.TO_OWNER)).contains(pipeline[2]);
      IntStream.of(pipeline).forEach(holder -> replicas[holder]++);
    }

    assertThat(replicas).containsOnly(3);
  }

  @Test
  void aWorkerAloneHasOnlyItself() {
    assertThat(StorageNeighbours.of(new Grid(1, 1), List.of("a"), 0).favoured()).containsOnly("a");
  }
}
