package tessera.core.table.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Mailbox;
import tessera.core.input.LocalFiles;
import tessera.core.input.MemoryDisk;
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
      long[] read = readThroughSpool(messages, stride, trial % 100 < 50 ? 1 << 30 : 1 << 18);
      sort.sort(messages, 0, messages.length);
      Arrays.sort(rows, Arrays::compareUnsigned);
      assertThat(Arrays.mismatch(read, flat(rows))).isEqualTo(-1);
      assertThat(Arrays.mismatch(messages, flat(rows))).isEqualTo(-1);

      int longs = Math.min(messages.length, RunPacking.maxLongs(stride));
      byte[] run = new byte[RunPacking.maxBytes(longs, stride)];
      int end = RunPacking.pack(messages, 0, longs, stride, run, 0);
      long[] unpacked = new long[longs];
      assertThat(RunPacking.unpacker(stride).unpack(run, 0, unpacked)).isEqualTo(end);
      assertThat(unpacked).isEqualTo(Arrays.copyOf(messages, longs));
      assertThatThrownBy(
              () -> RunPacking.checkedEnd(run, 0, end - 1, stride, new ColumnBounds(stride)))
          .isInstanceOf(WireException.class);
    }
  }

  /** Runs are short, so that their bounds differ. */
  private static long[] readThroughSpool(long[] messages, int stride, long heapBytes) {
    MailStorage storage = new MailStorage(new LocalFiles(new MemoryDisk()), heapBytes, 1);
    Spool spool = storage.newSpool(stride);
    byte[] run = new byte[RunPacking.maxBytes(3 * stride, stride)];
    for (int from = 0, to; from < messages.length; from = to) {
      to = Math.min(messages.length, from + (1 + messages.length / stride % 3) * stride);
      spool.addRuns(run, 0, RunPacking.pack(messages, from, to, stride, run, 0));
    }
    spool.flush();
    LongStream.Builder read = LongStream.builder();
    try (SortedMessages sorted = new SortedMessages(spool, storage, stride, () -> {})) {
      for (Mailbox.Reader reader = sorted.reader(() -> {}); reader.nextKey(); ) {
        while (reader.nextMessage()) {
          read.add(reader.key());
          IntStream.range(0, stride - 1).mapToLong(reader::get).forEach(read);
        }
      }
    }
    return read.build().toArray();
  }

  private static long[] flat(long[][] rows) {
    return Arrays.stream(rows).flatMapToLong(Arrays::stream).toArray();
  }
}
