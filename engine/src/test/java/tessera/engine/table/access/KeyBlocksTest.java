package tessera.engine.table.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import tessera.api.Merge;
import tessera.engine.table.primitive.Bytes;
import tessera.engine.table.primitive.Fold;

class KeyBlocksTest {
  private static final int BATCH = 100;
  private static final int UPDATES = 200_000;

  private final Random random = new Random(1);
  private final Map<Long, Long> passed = new HashMap<>();
  private final KeyBlocks blocks =
      new KeyBlocks(Fold.ofLongs("tested", Merge.sum()), 32 << 10, this::pass);
  private int departures;

  private void pass(long key, long bits) {
    passed.merge(key, bits, Long::sum);
    departures++;
  }

  /** Checks that every key and its sum is passed on, and returns in how many entries. */
  private int round(LongUnaryOperator keyOfUpdate, int leastValue) {
    Map<Long, Long> expected = new HashMap<>();
    passed.clear();
    departures = 0;
    byte[] batch = new byte[16 * BATCH];
    for (long update = 0; update < UPDATES; ) {
      for (int at = 0; at < batch.length; at += 16) {
        Bytes.putLong(batch, at, keyOfUpdate.applyAsLong(update++));
        Bytes.putLong(batch, at + 8, random.nextInt(leastValue, 2));
        expected.merge(Bytes.getLong(batch, at), Bytes.getLong(batch, at + 8), Long::sum);
      }
      for (int i = 0, left = blocks.absorb(batch, BATCH); i < left; i++) {
        pass(Bytes.getLong(batch, 16 * i), Bytes.getLong(batch, 16 * i + 8));
      }
    }
    blocks.endRound(random.nextLong());
    assertThat(passed.equals(expected)).as("the same keys and sums").isTrue();
    return departures;
  }

  @Test
  void denseKeysThatFitLeaveAboutOnce() {
    assertThat(round(_ -> -1 - random.nextInt(4000), 1)).isLessThan(4500);
  }

  @Test
  void theBlocksFollowKeysThatMove() {
    assertThat(round(update -> update / 20 + random.nextInt(100), 1)).isLessThan(UPDATES / 10);
  }

  @Test
  void noKeyIsLostWhenSumsCancelOrBlocksThrash() {
    round(_ -> random.nextInt(100_000), -1);
    round(_ -> random.nextLong(), -1);
    round(update -> update / 3, -1);
    round(_ -> (long) random.nextInt(3) << 40, -1);
  }
}
