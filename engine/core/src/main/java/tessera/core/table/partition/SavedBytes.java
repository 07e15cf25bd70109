package tessera.core.table.partition;

import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A segment of the checkpoint that an epoch has restored, read in place from whichever holder has
 * it. It may be used on any task of that epoch. Reads wait, so the caller holds no lock.
 */
public interface SavedBytes {
  long length();

  /** The CRC-32C of all its bytes, as the manifest has it. */
  int checksum();

  /** Some of its bytes, from the first holder whose answer passes the caller's check. */
  Optional<byte[]> tryRead(long at, int length, Predicate<byte[]> isIntact);

  /** The same. If there is no such holder the epoch fails, and the next restores every byte. */
  byte[] read(long at, int length, Predicate<byte[]> isIntact);

  /** Runs work that may read this or other segments on several tasks, so that its waits overlap. */
  default void overlap(int count, IntConsumer read) {
    IntStream.range(0, count).forEach(read);
  }
}
