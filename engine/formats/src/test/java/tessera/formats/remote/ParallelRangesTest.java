package tessera.formats.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParallelRangesTest {
  private static final byte[] FILE = new byte[(80 << 20) + 7];

  static {
    new SplittableRandom(1).nextBytes(FILE);
  }

  private final AtomicLong fetchedBytes = new AtomicLong();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void anyOrderOfReadsGivesTheFilesBytes(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    try (ParallelRanges reader = new ParallelRanges(FILE.length, this::fetch)) {
      int position = random.nextInt(FILE.length >> random.nextInt(24));
      if (seed % 4 > 0) {
        reader.expect(position, position + (long) random.nextInt(FILE.length));
      }
      for (int read = 0; read < 400; read++) {
        int length = random.nextInt(1 << random.nextInt(8, 23));
        requireRead(reader, position, length);
        position =
            switch (random.nextInt(60)) {
              case 0 -> random.nextInt(FILE.length + 10);
              case 1 -> random.nextInt(1 << 15);
              case 2 -> Math.max(0, position + random.nextInt(-5 << 20, 5 << 20));
              default -> (position + length) % FILE.length;
            };
      }
    }
  }

  @Test
  @Timeout(60)
  void severalRangesOfAStretchAreInFlightAndNoByteIsFetchedTwice() throws IOException {
    CountDownLatch begun = new CountDownLatch(4);
    ParallelRanges.Source waiting =
        (position, length, into) -> {
          begun.countDown();
          try {
            begun.await();
          } catch (InterruptedException _) {
            throw new InterruptedIOException();
          }
          return fetch(position, length, into);
        };
    try (ParallelRanges reader = new ParallelRanges(FILE.length, waiting)) {
      reader.expect(0, 70 << 20);
      for (int position = 0; position < 70 << 20; position += 1 << 17) {
        requireRead(reader, position, 1 << 17);
      }
    }
    assertThat(fetchedBytes).hasValue(70 << 20);
  }

  @Test
  void readerThatStartsSlowlyWastesLittleOfASampleAndNothingOfAWholeStretch() throws IOException {
    for (int wanted : new int[] {70 << 20, 1 << 17}) {
      fetchedBytes.set(0);
      try (ParallelRanges reader = ParallelRanges.startingSlowly(FILE.length, this::fetch)) {
        reader.expect(0, 70 << 20);
        for (int position = 0; position < wanted; position += 1 << 17) {
          requireRead(reader, position, 1 << 17);
        }
      }
      assertThat(fetchedBytes.get()).isBetween((long) wanted, Math.max(wanted, 2L << 20));
    }
  }

  @Test
  void rangeThatFailsIsReportedAndAskedForAgain() throws IOException {
    AtomicBoolean down = new AtomicBoolean(true);
    ParallelRanges.Source failing =
        (position, length, into) -> {
          if (position > 1 << 20 && down.get()) {
            throw new IOException("down");
          }
          return fetch(position, length, into);
        };
    try (ParallelRanges reader = new ParallelRanges(FILE.length, failing)) {
      reader.expect(0, FILE.length);
      assertThatIOException().isThrownBy(() -> requireRead(reader, 0, 9 << 20)).withMessage("down");

      down.set(false);
      requireRead(reader, 0, 9 << 20);
    }
  }

  private byte[] fetch(long position, int length, byte[] into) {
    fetchedBytes.addAndGet(length);
    System.arraycopy(FILE, (int) position, into, 0, length);
    return into;
  }

  private static void requireRead(ParallelRanges reader, int position, int length)
      throws IOException {
    byte[] bytes = new byte[length + 3];
    int from = Math.min(position, FILE.length);
    int expected = Math.min(length, FILE.length - from);
    assertThat(reader.read(position, bytes, 3, length)).isEqualTo(expected);
    assertThat(Arrays.mismatch(bytes, 3, 3 + expected, FILE, from, from + expected)).isEqualTo(-1);
  }
}
