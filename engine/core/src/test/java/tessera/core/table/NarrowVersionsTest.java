package tessera.core.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Violation;
import tessera.core.table.dense.DenseKeys;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.dense.DenseValues;
import tessera.core.table.dense.KeySubset;
import tessera.core.table.primitive.Merger;

/** A dense partition that is narrow in some rounds is like one that never is. */
class NarrowVersionsTest {
  private static final int KEYS = 300;

  private record Keys(KeySubset subset) implements DenseKeys {
    @Override
    public int count() {
      return KEYS;
    }

    @Override
    public long id(int index) {
      return index;
    }

    @Override
    public int indexOf(long key) {
      return (int) key;
    }
  }

  private final Random random = new Random(1);
  private final int[] members =
      IntStream.range(0, KEYS).filter(_ -> random.nextInt(4) == 0).toArray();
  private final KeySubset subset = subsetOf(members);

  @Test
  void randomRoundsLeaveTheSameValuesAndCheckpoints() throws IOException {
    int narrowRounds = 0;
    for (int trial = 0; trial < 400; trial++) {
      boolean sums = trial % 2 == 0;
      Merger merger = Merger.ofLongs("tested", sums ? Merge.sum() : Merge.min());
      DensePartition tested = dense(merger);
      DensePartition wide = dense(merger);
      for (int round = 0; round < 12; round++) {
        for (int writes = random.nextInt(4); writes > 0; writes--) {
          write(tested, wide, merger, sums);
        }
        tested.commit();
        wide.commit();
        DenseValues values = tested.frozenValues(random.nextBoolean());
        narrowRounds += values.subset() == null ? 0 : 1;
        assertThat(
                IntStream.range(0, KEYS)
                    .mapToLong(i -> values.array()[values.positionOf(i)])
                    .toArray())
            .isEqualTo(wide.frozen());
        byte[] segment = save(tested);
        DensePartition restored = dense(merger);
        restored.restore(new ByteArrayInputStream(segment));
        assertThat(restored.frozen()).isEqualTo(wide.frozen());
        assertThat(changedKeys(restored)).isEqualTo(changedKeys(wide));
        switch (random.nextInt(12)) {
          case 0 -> assertThat(tested.frozen()).isEqualTo(wide.frozen());
          case 1 -> tested.restore(new ByteArrayInputStream(segment));
          case 2 -> {
            tested.mark(false);
            write(tested, dense(merger), merger, sums);
            assertThat(tested.revert(0)).isTrue();
          }
          default -> {}
        }
      }
    }
    assertThat(narrowRounds).isGreaterThan(500);
  }

  @Test
  void aWriteOutsideTheAnnouncedSubsetFailsTheRound() {
    DensePartition partition = dense(Merger.ofLongs("tested", Merge.sum()));
    partition.expectWrites(true);
    int other =
        IntStream.range(0, KEYS)
            .filter(i -> Arrays.binarySearch(members, i) < 0)
            .max()
            .orElseThrow();
    DenseValues pending = partition.pendingValues();
    pending.array()[pending.positionOf(other)] = 1;
    assertThatThrownBy(partition::commit).isInstanceOf(Violation.class);
  }

  private void write(DensePartition tested, DensePartition wide, Merger merger, boolean sums) {
    int kind = random.nextInt(20);
    if (kind == 0) {
      long[] entry = {random.nextInt(KEYS), random.nextInt()};
      tested.merge(entry, 1);
      wide.merge(entry, 1);
    } else if (kind == 1) {
      tested.keep();
      wide.keep();
    } else {
      tested.expectWrites(kind != 2);
      if (sums && kind % 2 == 0) {
        tested.addFrozen();
        wide.addFrozen();
      }
      DenseValues pending = tested.pendingValues();
      long[] all = wide.pendingForAll();
      for (int i = 0; i < 40; i++) {
        int key = kind == 2 ? random.nextInt(KEYS) : members[random.nextInt(members.length)];
        long value = random.nextInt();
        int at = pending.positionOf(key);
        pending.array()[at] = merger.apply(pending.array()[at], value);
        all[key] = merger.apply(all[key], value);
      }
    }
  }

  private static List<Long> changedKeys(DensePartition partition) {
    List<Long> keys = new ArrayList<>();
    partition.forEachChanged((key, _, _) -> keys.add(key));
    return keys;
  }

  private static byte[] save(DensePartition partition) {
    SavedChain chain = new SavedChain();
    chain.save(partition.snapshot(0, 0));
    return chain.segments.getFirst();
  }

  private DensePartition dense(Merger merger) {
    return new DensePartition("tested", new Keys(subset), merger, 1, Lifetime.ROUND);
  }

  private static KeySubset subsetOf(int[] members) {
    long[] words = new long[Math.ceilDiv(KEYS, Long.SIZE)];
    Arrays.stream(members).forEach(each -> words[each / Long.SIZE] |= 1L << each);
    return new KeySubset(words);
  }
}
