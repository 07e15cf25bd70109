package tessera.core.table.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.protocol.WireException;

class MessageSortTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void sortsAndPacksAnyMixOfColumns(int stride) {
    Random random = new Random(stride);
    List<LongSupplier> kinds =
        List.of(
            random::nextLong,
            () -> -7,
            () -> random.nextInt(3) - 1,
            () -> random.nextInt(5000),
            () -> random.nextLong() >>> random.nextInt(64),
            () -> Double.doubleToLongBits(random.nextInt(40)));
    MessageSort sort = new MessageSort(stride);
    for (int trial = 0; trial < 200; trial++) {
      int[] columns = random.ints(stride, 0, kinds.size()).toArray();
      long[][] rows = new long[trial % 50 == 0 ? 70_000 : 1 + random.nextInt(280)][];
      Arrays.setAll(
          rows,
          _ -> Arrays.stream(columns).mapToLong(kind -> kinds.get(kind).getAsLong()).toArray());
      long[] messages = flat(rows);
      sort.sort(messages, 0, messages.length);
      Arrays.sort(rows, Arrays::compareUnsigned);
      assertThat(Arrays.mismatch(messages, flat(rows))).isEqualTo(-1);

      int longs = Math.min(messages.length, RunPacking.maxLongs(stride));
      byte[] run = new byte[RunPacking.maxBytes(longs, stride)];
      int end = RunPacking.pack(messages, 0, longs, stride, run, 0);
      long[] unpacked = new long[longs];
      assertThat(RunPacking.unpack(run, 0, stride, unpacked, 0)).isEqualTo(end);
      assertThat(unpacked).isEqualTo(Arrays.copyOf(messages, longs));
      assertThatThrownBy(() -> RunPacking.checkedEnd(run, 0, end - 1, stride))
          .isInstanceOf(WireException.class);
    }
  }

  private static long[] flat(long[][] rows) {
    return Arrays.stream(rows).flatMapToLong(Arrays::stream).toArray();
  }
}
