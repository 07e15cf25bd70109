package tessera.core.stage;

import tessera.core.input.LocalFile;

/**
 * Some checksummed bytes of a {@link Result}, with what is needed to find them.
 *
 * @param task the task whose result it is in
 * @param first the lowest of its keys, as an unsigned number
 * @param last the highest
 * @param tag the task's own
 * @param bytes are never to be freed by a reader
 */
public record Block(
    int task, int section, long first, long last, long tag, LocalFile.Block<byte[]> bytes) {
  /** A key in one of the cells of a {@linkplain Stage#forwarding forwarding} stage. */
  public static long keyIn(int cell, int number) {
    return (long) cell << Integer.SIZE | Integer.toUnsignedLong(number);
  }

  static int cellOf(long key) {
    return (int) (key >>> Integer.SIZE);
  }
}
