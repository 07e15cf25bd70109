package tessera.core.input;

/**
 * What the reader of a split is told.
 *
 * @param index its position in {@link Scan#splits}
 * @param input see {@link Scan#inputOf}
 * @param checksum what the first read found, if this is a later one
 */
public record SplitRead(int index, int input, Split split, long checksum) {
  /** Of a split that has not been read. No {@code int} has this value. */
  public static final long UNKNOWN_CHECKSUM = 1L << Integer.SIZE;

  /** What reading a split found. The report is the table's own, and small. */
  public record Outcome(long checksum, BadRecords badRecords, byte[] report) {}

  public boolean isFirstRead() {
    return checksum == UNKNOWN_CHECKSUM;
  }

  /** Throws if an earlier read found other bytes. */
  public void verify(long found) {
    if (!isFirstRead() && found != checksum) {
      throw Scan.changed(split.location());
    }
  }
}
