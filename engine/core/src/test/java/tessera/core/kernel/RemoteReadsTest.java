package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.api.VectorTable;

/** What reads of other workers' keys cost in requests. */
class RemoteReadsTest {
  private static final int WORKERS = 3;

  private LongTable numbers;
  private VectorTable rows;
  private final FakeWorkers workers = new FakeWorkers(WORKERS, 64 << 20, this::declare);

  private void declare(Tables tables) {
    numbers = tables.longs("numbers", Partitioner.hash(), Merge.max());
    rows = tables.vectors("rows", Partitioner.hash(), 100, Merge.max(), Lifetime.JOB);
  }

  @Test
  void aWorkerFetchesALargeValueOnceInEachRound() {
    workers.round(partition -> partition.of(rows).update(7, filledWith(1)));
    for (int round = 1; round <= 3; round++) {
      int present = round;
      workers.questions = 0;
      workers.round(
          partition -> {
            assertThat(partition.of(rows).fetch(7).await()[0]).isEqualTo(filledWith(present));
            partition.of(rows).update(7, filledWith(present + 1));
          });
      assertThat(workers.questions).isEqualTo(WORKERS - 1);
    }
  }

  private static double[] filledWith(double element) {
    double[] row = new double[100];
    Arrays.fill(row, element);
    return row;
  }

  @Test
  void fetchAsksForRepeatedKeysOnceAndAnswersEach() {
    workers.round(p -> LongStream.range(0, 50).forEach(key -> p.of(numbers).update(key, 3 * key)));
    long[] keys = new Random(1).longs(10_000, 0, 50).toArray();
    long[] values = Arrays.stream(keys).map(key -> 3 * key).toArray();
    workers.round(p -> assertThat(p.of(numbers).fetch(keys).await()).isEqualTo(values));
    assertThat(workers.longestQuestion).isLessThan(100 * Long.BYTES);
  }

  @Test
  void manySingleReadsBringAdviceButPrefetchedOnesDoNot() {
    long[] keys = LongStream.range(0, 10_000).toArray();
    var prefetching =
        workers.round(
            partition -> {
              partition.of(numbers).prefetch(keys);
              Arrays.stream(keys).forEach(partition.of(numbers)::get);
            });
    assertThat(prefetching.advice()).isEmpty();
    var single = workers.round(p -> Arrays.stream(keys).forEach(p.of(numbers)::get));
    assertThat(single.advice()).singleElement().asString().contains("\"numbers\"", "prefetch");
  }
}
