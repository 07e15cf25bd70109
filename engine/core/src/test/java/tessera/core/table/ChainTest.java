package tessera.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.core.step.Snapshot;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.log.HashedPartition;
import tessera.core.table.log.TableMemory;
import tessera.core.table.partition.NumberPartition;
import tessera.core.table.primitive.Merger;
import tessera.protocol.WireException;
import tessera.protocol.encoding.ByteWriter;

/** What checkpoints of one partition cost, and that they restore it. */
@Tag("slow")
class ChainTest {
  private static final Merger SUM = Merger.ofLongs("tested", Merge.sum());
  private static final int RECORD_BYTES = 19;

  private final Random random = new Random(1);
  private final SavedChain chain = new SavedChain();

  enum Traffic {
    ONLY_NEW_KEYS,
    ANY_KEY,
    A_FEW_HOT_KEYS,
    A_SLIDING_WINDOW
  }

  private static NumberPartition hashed() {
    return new HashedPartition(
        SUM, 1, Lifetime.JOB, 1 << 20, new TableMemory(Optional.empty(), false), /* code= */ 0);
  }

  private static NumberPartition dense(int pages, Lifetime lifetime) {
    ListedKeys ids = new ListedKeys(LongStream.range(0, pages).toArray());
    return new DensePartition("tested", ids, SUM, 1, lifetime);
  }

  private static void update(NumberPartition partition, long key, long value) {
    partition.merge(new long[] {key, value}, 1);
  }

  private static void remove(NumberPartition partition, long key) {
    partition.remove(new long[] {key}, 1);
  }

  private int fill(NumberPartition partition, int keys, LongSupplier values) {
    LongStream.range(0, keys).forEach(key -> update(partition, key, values.getAsLong()));
    partition.commit();
    return chain.save(partition.snapshot(0, 0));
  }

  private static Map<Long, Long> contents(NumberPartition partition) {
    Map<Long, Long> contents = new HashMap<>();
    partition.forEach((key, values, at) -> contents.put(key, values[at]));
    return contents;
  }

  private void checkRestores(Map<Long, Long> expected, NumberPartition empty) throws IOException {
    for (byte[] segment : chain.segments) {
      empty.restore(new ByteArrayInputStream(segment));
    }
    assertThat(contents(empty).equals(expected)).as("restored exactly").isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aHundredThousandCheckpointsStaySmallAndTheirChainShort(Traffic traffic) throws IOException {
    int keys = 200_000;
    int each = 10;
    NumberPartition partition = hashed();
    fill(partition, keys, () -> 1);
    Map<Long, Long> expected = contents(partition);
    long written = 0;
    int longest = 0;
    for (long next = keys; next < keys + 100_000L * each; ) {
      for (int i = 0; i < each; i++, next++) {
        long key =
            switch (traffic) {
              case ONLY_NEW_KEYS, A_SLIDING_WINDOW -> next;
              case ANY_KEY -> random.nextInt(keys);
              case A_FEW_HOT_KEYS -> random.nextInt(100);
            };
        update(partition, key, 1);
        expected.merge(key, 1L, Long::sum);
        if (traffic == Traffic.A_SLIDING_WINDOW) {
          remove(partition, next - keys);
          expected.remove(next - keys);
        }
      }
      partition.commit();
      int bytes = chain.save(partition.snapshot(0, 0));
      assertThat(bytes).isLessThan((int) partition.size() * RECORD_BYTES / 12);
      written += bytes;
      longest = Math.max(longest, chain.segments.size());
    }
    assertThat(longest).isLessThan(400);
    assertThat(written).isLessThan(100_000L * each * RECORD_BYTES * 16);
    assertThat(chain.bytes()).isLessThan(3 * partition.size() * RECORD_BYTES);
    assertThat(partition.bytes()).isLessThan(4 * partition.size() * RECORD_BYTES);
    checkRestores(expected, hashed());
  }

  @Test
  void segmentsOfABulkLoadAreFewAndAreJoinedAboutOnce() throws IOException {
    int each = 800;
    int checkpoints = 500;
    NumberPartition partition = hashed();
    long written = 0;
    int longest = 0;
    for (long first = 0; first < (long) checkpoints * each; first += each) {
      LongStream.range(first, first + each).forEach(key -> update(partition, key, 1));
      partition.commit();
      written += chain.save(partition.snapshot(0, 0));
      longest = Math.max(longest, chain.segments.size());
    }

    assertThat(longest).isLessThan(60);
    assertThat(written).isLessThan(chain.bytes() * 5 / 2);
    checkRestores(contents(partition), hashed());
  }

  @Test
  void aSnapshotSurvivesItsWholeTableBeingRewrittenManyTimes() throws IOException {
    NumberPartition partition = hashed();
    fill(partition, 50_000, () -> 1);
    fill(partition, 40_000, random::nextLong);
    update(partition, 1, 1);
    partition.commit();
    Map<Long, Long> expected = contents(partition);
    chain.save(partition.snapshot(0, 0));
    fill(partition, 50_000, () -> 1);
    LongStream.range(0, 50_000).forEach(key -> update(partition, key, 1));
    partition.commit();
    expected.replaceAll((_, value) -> value + 2);
    Snapshot pinned = partition.snapshot(0, 0);
    for (int round = 0; round < 20; round++) {
      for (long key = 0; key < 50_000; key++) {
        remove(partition, 50_000L * round + key);
        update(partition, 50_000L * (round + 1) + key, 7);
      }
      partition.commit();
    }
    chain.save(pinned);
    checkRestores(expected, hashed());
    assertThat(partition.bytes()).isLessThan(50_000L * 200);
  }

  @ParameterizedTest
  @EnumSource(Lifetime.class)
  void denseSnapshotOutlastsLaterRoundsAndPinsOnlyItsPackedBytes(Lifetime lifetime)
      throws IOException {
    int keys = 400_000;
    NumberPartition partition = dense(keys, lifetime);
    long unpinned = partition.bytes();
    Snapshot pinned = null;
    Map<Long, Long> expected = Map.of();
    for (int round = 0; round < 4; round++) {
      LongStream.range(0, keys).forEach(key -> update(partition, key, random.nextInt(1 << 28)));
      partition.commit();
      if (pinned == null) {
        expected = contents(partition);
        pinned = partition.snapshot(0, 0);
      }
    }
    assertThat(partition.bytes() - unpinned).isBetween(3L * keys, 4L * keys);

    chain.save(pinned);
    checkRestores(expected, dense(keys, lifetime));
    assertThat(partition.bytes()).isEqualTo(unpinned);
  }

  @ParameterizedTest
  @EnumSource(Lifetime.class)
  void denseSnapshotPinsNothingUntilARoundEndsAmidItsWriting(Lifetime lifetime) throws IOException {
    int keys = 400_000;
    NumberPartition partition = dense(keys, lifetime);
    long unpinned = partition.bytes();
    Runnable round =
        () -> {
          LongStream.range(0, keys).forEach(key -> update(partition, key, random.nextInt(1 << 28)));
          partition.commit();
        };
    round.run();
    Map<Long, Long> expected = contents(partition);
    Snapshot pinned = partition.snapshot(0, 0);
    byte[] undisturbed = SavedChain.bytesOf(pinned);
    assertThat(partition.bytes()).isEqualTo(unpinned);

    ByteArrayOutputStream disturbed = new ByteArrayOutputStream();
    pinned
        .content()
        .writeTo(
            ByteWriter.streamTo(
                (bytes, offset, length) -> {
                  boolean early = disturbed.size() < undisturbed.length / 2;
                  disturbed.write(bytes, offset, length);
                  if (early && disturbed.size() >= undisturbed.length / 2) {
                    round.run();
                    round.run();
                  }
                }));

    assertThat(disturbed.toByteArray()).isEqualTo(undisturbed);
    chain.save(pinned);
    checkRestores(expected, dense(keys, lifetime));
  }

  @Test
  void noValueOutlivesASeriesOfRoundsThatAddedTheFrozenOnes() {
    DensePartition partition = (DensePartition) dense(3, Lifetime.ROUND);
    for (int ending = 0; ending < 3; ending++) {
      partition.commit();
      for (int round = 0; round < 4; round++) {
        if (round == 2) {
          update(partition, 1, 10);
        }
        partition.addFrozen();
        update(partition, 0, 1);
        partition.commit();
      }
      assertThat(partition.frozen()).containsExactly(4, 10, 0);

      if (ending == 1) {
        update(partition, 2, 7);
      } else if (ending == 2) {
        partition.pendingForAll()[2] += 7;
      }
      partition.commit();
      assertThat(partition.frozen()).containsExactly(0, 0, ending == 0 ? 0 : 7);
    }
  }

  @Test
  void aDenseTableThatChangesLittleSavesLittle() throws IOException {
    NumberPartition partition = dense(100_000, Lifetime.JOB);
    long whole = fill(partition, 100_000, random::nextLong);
    long written = 0;
    for (int round = 0; round < 1000; round++) {
      update(partition, random.nextInt(100_000), 1);
      partition.commit();
      written += chain.save(partition.snapshot(0, 0));
      assertThat(chain.segments.size()).isLessThanOrEqualTo(128);
    }
    assertThat(written / 1000).isLessThan(whole / 100);
    checkRestores(contents(partition), dense(100_000, Lifetime.JOB));
  }

  @Test
  void heavyTailedValuesCostLittleOverTheirOwnBits() {
    LongSupplier rank = () -> (long) (0x1p31 / random.nextDouble());
    assertThat(fill(dense(64_000, Lifetime.ROUND), 64_000, rank) * 8 / 64_000).isLessThan(37);
  }

  @Test
  void valuesOfEveryWidthAndSignRestore() throws IOException {
    for (int shift = 0; shift < 64; shift++) {
      int by = shift;
      for (LongSupplier values :
          new LongSupplier[] {
            () -> random.nextLong() >> by,
            () -> random.nextLong() << by,
            () -> random.nextLong() >>> 1 >>> random.nextInt(by + 1) | 1,
            () -> Long.MIN_VALUE + (random.nextLong() >>> by)
          }) {
        NumberPartition partition = dense(200, Lifetime.ROUND);
        fill(partition, 200, values);
        checkRestores(contents(partition), dense(200, Lifetime.ROUND));
      }
    }
  }

  @Test
  void aDamagedSegmentIsRefusedCleanly() {
    checkDamage(ChainTest::hashed);
    chain.segments.clear();
    checkDamage(() -> dense(100, Lifetime.JOB));
  }

  private void checkDamage(Supplier<NumberPartition> empty) {
    fill(empty.get(), 100, random::nextInt);
    byte[] good = chain.segments.getFirst();
    for (int at = 0; at < good.length; at++) {
      byte[] cut = Arrays.copyOf(good, at);
      assertThat(catchThrowable(() -> empty.get().restore(new ByteArrayInputStream(cut))))
          .isInstanceOf(WireException.class);
      byte[] damaged = good.clone();
      damaged[at] = (byte) random.nextInt();
      Throwable thrown =
          catchThrowable(() -> empty.get().restore(new ByteArrayInputStream(damaged)));
      assertThat(thrown == null || thrown instanceof WireException).as("%s", thrown).isTrue();
    }
  }
}
