package tessera.formats.records;

/** Parses whole lines of text. */
public interface LineParser {
  /**
   * Parses the lines from {@code start} to {@code limit}, which is just after a newline. The array
   * begins at {@code base} in the whole text, and has {@link RecordBatch#PADDING_BYTES} after the
   * limit. It is overwritten after the call.
   */
  void parse(byte[] text, int start, int limit, long base);

  /** Passes on whatever is still held, after the last line. */
  default void finish() {}
}
