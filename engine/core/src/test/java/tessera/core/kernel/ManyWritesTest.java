package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Lifetime;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.api.TopK;
import tessera.api.VectorTable;

/** Rounds that are large enough for the paths that batch, bin and sample. */
class ManyWritesTest {
  private final Random random = new Random(1);
  private LongTable least;
  private LongTable dense;
  private DoubleTable doubles;
  private ObjectTable<String, Long> counts;
  private ObjectTable<Long, long[]> lists;
  private ObjectTable<Long, Map<Long, Long>> tallies;
  private ObjectTable<Long, Map<String, Long>> words;
  private TopK<String> longest;
  private VectorTable rows;
  private long elementsCopied;
  private final FakeWorkers workers = new FakeWorkers(3, 64 << 20, this::declare);

  private void declare(Tables tables) {
    least = tables.longs("least", Partitioner.hash(), Merge.min());
    dense = tables.longs("dense", FakeWorkers.denseKeys(tables), Merge.min());
    doubles = tables.doubles("doubles", Partitioner.hash(), Merge.sum());
    counts = tables.objects("counts", Codec.STRING, Codec.LONG, Long::sum);
    lists = tables.objects("lists", Partitioner.hash(), Codec.LONGS, this::join, Lifetime.JOB);
    tallies =
        tables.objects(
            "tallies", Codec.LONG, Codec.mapOf(Codec.LONG, Codec.LONG), Merge.sumByKey());
    words =
        tables.objects(
            "words", Codec.LONG, Codec.mapOf(Codec.STRING, Codec.LONG), Merge.sumByKey());
    rows = tables.vectors("rows", Partitioner.hash(), 5, Merge.sum(), Lifetime.JOB);
    longest = tables.topK("longest", 3, Codec.STRING, Comparator.comparing(String::length));
  }

  private long[] join(long[] one, long[] other) {
    elementsCopied += one.length + other.length;
    return LongStream.concat(Arrays.stream(one), Arrays.stream(other)).sorted().toArray();
  }

  @Test
  void keysAndValuesOfEveryWidthArriveAndMerge() {
    Map<Long, Long> expected = new HashMap<>();
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int by = shift;
      workers.round(
          partition -> {
            for (int i = 0; i < 20_000; i++) {
              long key = i % 999 == 0 ? 0 : Partitioner.mix(random.nextInt(30_000)) >> by;
              long value = random.nextLong() >> (Long.SIZE - 1 - by);
              partition.of(least).update(key, value);
              expected.merge(key, value, Math::min);
            }
          });
    }
    Map<Long, Long> found = new HashMap<>();
    long[] keys = expected.keySet().stream().mapToLong(Long::longValue).toArray();
    long[] values = expected.values().stream().mapToLong(Long::longValue).toArray();
    workers.round(
        partition -> {
          partition.of(least).forEach(found::put);
          assertThat(Arrays.equals(partition.of(least).fetch(keys).await(), values)).isTrue();
        });
    assertThat(found.equals(expected)).isTrue();
  }

  @Test
  void aBusyRoundOnADenseTableChangesOnlyTheKeysThatItUpdates() {
    Map<Long, Long> expected = new HashMap<>();
    workers.round(
        partition -> {
          for (int i = 0; i < 5000; i++) {
            long key = 3 + 6L * random.nextInt(FakeWorkers.PARTITIONS * FakeWorkers.PAGES_EACH / 2);
            long value = random.nextLong();
            partition.of(dense).update(key, value);
            expected.merge(key, value, Math::min);
          }
        });
    Map<Long, Long> changed = new HashMap<>();
    workers.round(partition -> partition.of(dense).forEachChanged(changed::put));
    assertThat(changed).isEqualTo(expected);
  }

  @Test
  void aBusyRoundOnADenseTableStillNamesAKeyThatItDoesNotHold() {
    Throwable thrown =
        catchThrowable(
            () ->
                workers.round(
                    partition -> {
                      for (int i = 0; partition.index() == 0 && i < 5000; i++) {
                        partition.of(dense).update(i == 4000 ? 4 : 3, i);
                      }
                    }));
    assertThat(thrown).rootCause().hasMessageContaining("and 4 is not one");
  }

  @Test
  void putsAndRemovalsKeepTheirMeaningWhenBinsAreCombined() {
    Map<String, Long> sums = new HashMap<>();
    Map<String, Long> puts = new HashMap<>();
    workers.round(p -> IntStream.range(0, 9).forEach(n -> p.of(counts).update("key " + n, 1L)));
    workers.round(
        partition -> {
          IntStream.range(0, 9).forEach(n -> partition.of(counts).remove("key " + n));
          for (int i = 0; i < 60_000; i++) {
            int number = random.nextInt(2000);
            // Long keys fill the owners' bins many times over.
            String key = "key " + number + (number < 9 ? "" : " ".repeat(number % 400));
            long value = random.nextInt(1000);
            if (random.nextInt(200) == 0) {
              partition.of(counts).put(key, value);
              puts.merge(key, value, Math::max);
            } else {
              partition.of(counts).update(key, value);
              sums.merge(key, value, Long::sum);
            }
          }
        });
    puts.forEach((key, value) -> sums.merge(key, value, Long::sum));
    Map<String, Long> found = new HashMap<>();
    workers.round(partition -> partition.of(counts).forEach(found::put));
    assertThat(found.equals(sums)).isTrue();
  }

  @Test
  void sumByKeyAddsMapsOfAnySizeWithinAndAcrossRounds() {
    Map<Long, Map<Long, Long>> expected = new HashMap<>();
    for (int round = 0; round < 2; round++) {
      workers.round(
          partition -> {
            for (int i = 0; i < 5000; i++) {
              long key = random.nextInt(3000);
              Map<Long, Long> counts = new HashMap<>();
              for (int entries = random.nextInt(3); entries > 0; entries--) {
                counts.put(random.nextLong(-key % 9 - 1, key % 200), random.nextLong(-5, 5));
              }
              partition.of(tallies).update(key, counts);
              Map<Long, Long> total = expected.computeIfAbsent(key, _ -> new HashMap<>());
              counts.forEach((label, count) -> total.merge(label, count, Long::sum));
            }
            partition.of(words).update(1L, Map.of("all", 1L, "" + partition.index() % 2, 2L));
          });
    }
    workers.round(
        partition -> {
          partition
              .of(tallies)
              .forEach((key, counts) -> assertThat(counts).isEqualTo(expected.remove(key)));
          assertThat(partition.of(words).get(1L)).hasValue(Map.of("all", 12L, "0", 12L, "1", 12L));
        });
    assertThat(expected).isEmpty();
  }

  @Test
  void aListIsNotCopiedForEachElementThatJoinsIt() {
    int each = 50_000;
    workers.round(
        p ->
            LongStream.range(0, each)
                .forEach(i -> p.of(lists).update(7L, new long[] {i * p.count() + p.index()})));
    long[] expected = LongStream.range(0, (long) each * FakeWorkers.PARTITIONS).toArray();
    workers.round(p -> assertThat(p.of(lists).get(7L).orElseThrow()).isEqualTo(expected));
    assertThat(elementsCopied).isLessThan(40L * expected.length);
  }

  @Test
  void aHotObjectKeyStaysCombinedAmongKeysThatDoNotRepeat() {
    workers.round(
        partition -> {
          for (int i = 0; i < 50_000; i++) {
            partition.of(counts).update(i % 50 == 0 ? "hot key" : "" + random.nextInt(), 1L);
          }
        });
    byte[] hot = Codec.STRING.encode("hot key");
    long sent =
        workers.messages.stream()
            .mapToLong(
                message ->
                    IntStream.rangeClosed(0, message.length - hot.length)
                        .filter(
                            at -> Arrays.equals(message, at, at + hot.length, hot, 0, hot.length))
                        .count())
            .sum();
    assertThat(sent).isBetween(1L, 60L);
    workers.round(partition -> assertThat(partition.of(counts).get("hot key")).hasValue(6000L));
  }

  @Test
  void manyRowsOfAnySignsArriveAndMerge() {
    double[][] expected = new double[20_000][5];
    workers.round(
        partition -> {
          for (int i = 0; i < 40_000; i++) {
            int key = random.nextInt(expected.length) >> random.nextInt(8);
            double[] row =
                random.ints(5, partition.index() % 2 == 0 ? -9 : 2, 9).asDoubleStream().toArray();
            partition.of(rows).update(key, row);
            partition.of(rows).update(key, i % 5, 1);
            Arrays.setAll(expected[key], at -> expected[key][at] + row[at]);
            expected[key][i % 5]++;
          }
        });
    double[][] found = new double[expected.length][5];
    workers.round(p -> p.of(rows).forEach((key, row) -> found[(int) key] = row.clone()));
    assertThat(Arrays.deepEquals(found, expected)).isTrue();
  }

  @Test
  void stringKeysLiveWhereTheirCodecsHashPutsThem() {
    workers.round(p -> IntStream.range(0, 100).forEach(n -> p.of(counts).update("é" + n, 1L)));
    workers.round(
        p ->
            p.of(counts)
                .forEach(
                    (key, _) ->
                        assertThat(
                                Partitioner.hash().partitionOf(Codec.STRING.hash(key), p.count()))
                            .isEqualTo(p.index())));
  }

  @Test
  void aWriteWhoseCodecThrowsLeavesNothingBehind() {
    workers.round(
        partition -> {
          assertThat(catchThrowable(() -> partition.of(counts).update("lost", null))).isNotNull();
          partition.of(counts).update("kept", 1L);
        });
    Map<String, Long> found = new HashMap<>();
    workers.round(partition -> partition.of(counts).forEach(found::put));
    assertThat(found).isEqualTo(Map.of("kept", 6L));
  }

  @Test
  void theGreatestPutOfNegativeDoublesWinsAndUpdatesApplyAfterIt() {
    workers.round(partition -> partition.of(doubles).update(1, 100));
    workers.round(
        partition -> {
          partition.of(doubles).update(1, 0.25);
          partition.of(doubles).put(1, -2.0 - partition.index());
        });
    workers.round(p -> assertThat(p.of(doubles).fetch(1, 2).await()).containsExactly(-0.5, 0));
  }

  @Test
  void topKKeepsTheGreatestAndBreaksTiesByEncoding() {
    List<String> words = List.of("dd", "e", "bb", "zzz", "cc", "aa");
    byte[] top =
        workers
            .round(partition -> partition.update(longest, words.get(partition.index())))
            .outcome()
            .objects()
            .get(0);
    assertThat(longest.aggregate().codec().decode(top)).containsExactly("zzz", "aa", "bb");
  }

  @Test
  void keysThatAllThreadsUpdateLeaveEachWorkerOnce() {
    var roomy = new FakeWorkers(2, 4L << 30, this::declare);
    roomy.threadsTakeTurns = true;
    int keys = 45_000;
    for (int round = 1; round <= 2; round++) {
      roomy.round(
          p -> {
            for (int i = 0; i < 3 * keys; i++) {
              long key = Partitioner.mix(i / 3);
              p.of(doubles).update(key, i % 3 * (i / 3 % 2 - 0.5));
              p.of(rows).update(key, new double[] {1, -1, 0, 0, i % 3});
            }
          });
      assertThat(roomy.messages.stream().mapToLong(each -> each.length).sum())
          .isLessThan(2L * keys * (16 + 48 + 1));
    }
    long[] seen = {0};
    roomy.round(
        p ->
            p.of(rows)
                .forEach(
                    (key, row) -> {
                      seen[0]++;
                      assertThat(row).isEqualTo(new double[] {36, -36, 0, 0, 36});
                      assertThat(Math.abs(p.of(doubles).get(key))).isEqualTo(18);
                    }));
    assertThat(seen[0]).isEqualTo(keys);
  }
}
