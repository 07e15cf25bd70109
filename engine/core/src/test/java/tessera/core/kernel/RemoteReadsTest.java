package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.api.VectorTable;

/** What reads of other workers' keys cost in requests. */
class RemoteReadsTest {
  private static final int WORKERS = 3;

  private LongTable numbers;
  private VectorTable rows;
  private ObjectTable<String, String> texts;
  private final FakeWorkers workers = new FakeWorkers(WORKERS, 64 << 20, this::declare);

  private void declare(Tables tables) {
    numbers = tables.longs("numbers", Partitioner.hash(), Merge.max());
    rows = tables.vectors("rows", Partitioner.hash(), 100, Merge.max(), Lifetime.JOB);
    texts = tables.objects("texts", Codec.STRING, Codec.STRING, (one, _) -> one);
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
  void overlappingFetchesOfManyObjectsGiveEachValueInItsPlace() {
    workers.round(
        p ->
            IntStream.range(0, 20_000)
                .forEach(n -> textOf(n).ifPresent(text -> p.of(texts).update("key " + n, text))));
    List<Integer> wanted = new Random(1).ints(30_000, 0, 20_000).boxed().toList();
    List<String> keys = wanted.stream().map(n -> "key " + n).toList();
    List<Optional<String>> values = wanted.stream().map(RemoteReadsTest::textOf).toList();
    workers.round(
        p -> {
          var forwards = p.of(texts).fetch(keys);
          assertThat(p.of(texts).fetch(List.of()).await()).isEmpty();
          assertThat(p.of(texts).fetch(keys.reversed()).await().equals(values.reversed())).isTrue();
          assertThat(forwards.await().equals(values)).isTrue();
          p.of(texts).prefetch(keys);
          assertThat(keys.stream().map(p.of(texts)::get).toList().equals(values)).isTrue();
        });
  }

  /** A third are absent, and a few fill an answer by themselves. */
  private static Optional<String> textOf(int n) {
    return n % 3 == 0
        ? Optional.empty()
        : Optional.of(n + "x".repeat(n % 9000 == 1 ? 1 << 20 : n % 300));
  }

  @Test
  void fetchOfManyRowsGivesEachInItsPlaceAndIdentitiesForAbsentOnes() {
    workers.round(
        p -> IntStream.range(0, 2000).forEach(n -> p.of(rows).update(n, filledWith(n - 9.5))));
    long[] keys = new Random(1).longs(5000, 0, 3000).toArray();
    double[][] values =
        Arrays.stream(keys)
            .mapToObj(key -> filledWith(key < 2000 ? key - 9.5 : Double.NEGATIVE_INFINITY))
            .toArray(double[][]::new);
    workers.round(
        p -> assertThat(Arrays.deepEquals(p.of(rows).fetch(keys).await(), values)).isTrue());
  }

  @Test
  void fewAnswersAreKeptUntilOneHasBeenShared() {
    long[] keys = LongStream.range(0, 3000).toArray();
    workers.round(p -> p.of(rows).fetch(keys).await());
    int atFirst = workers.questions;
    workers.questions = 0;
    workers.round(p -> p.of(rows).fetch(keys).await());
    int shared = workers.questions;
    workers.questions = 0;
    workers.round(p -> p.of(rows).fetch(p.index() < WORKERS ? keys : new long[0]).await());
    assertThat(shared).isEqualTo(workers.questions).isLessThan(atFirst);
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

  @Test
  void kernelsThatWantOverlappingRowsShareThemUntilTheRoundEnds() {
    for (int round = 0; round < 3; round++) {
      int number = round;
      workers.answeredBytes = 0;
      workers.round(
          p -> {
            long[] keys = new Random(p.index()).longs(1500, 0, 1000).toArray();
            double[] found = p.of(rows).pull(keys, new double[100 * keys.length]).await();
            for (int i = 0; number > 0 && i < keys.length; i++) {
              assertThat(found[100 * i + 99]).isEqualTo((double) (keys[i] + number - 1));
            }
            LongStream.range(0, 1000)
                .forEach(key -> p.of(rows).update(key, filledWith((double) key + number)));
          });
      assertThat(workers.answeredBytes).isLessThanOrEqualTo((WORKERS - 1) * 1000 * 801);
    }
  }
}
