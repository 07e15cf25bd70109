package tessera.graph.exchange;

import org.jspecify.annotations.Nullable;

/** The values of one message that have not been unpacked yet. */
public final class PackedValues {
  private final ValueHeader.Coding coding;
  private final char @Nullable [] history;
  private final int endKey;
  private int nextKey;
  private byte[] bytes;

  /** In bits. */
  private int position;

  /** The history is that of the message's keys, if the sender keeps one. */
  public PackedValues(ValueHeader header, char @Nullable [] history, byte[] bytes, int start) {
    this.history = history;
    this.bytes = bytes;
    coding = header.coding();
    endKey = header.count();
    position = start * Byte.SIZE;
  }

  /** Copies the message, of which nothing has been unpacked, to where it is read from later. */
  void moveTo(byte[] copy, int start, int length) {
    System.arraycopy(bytes, position / Byte.SIZE, copy, start, length);
    bytes = copy;
    position = start * Byte.SIZE;
  }

  int nextKey() {
    return nextKey;
  }

  int endKey() {
    return endKey;
  }

  /**
   * Unpacks the next values: a multiple of eight, or all that are left. The array must have room
   * for the next multiple of eight.
   */
  public void unpack(long[] values, int count) {
    if (history != null && coding == ValueHeader.Coding.DIFFERENCES) {
      position = PredictiveCoding.unpack(bytes, position, history, nextKey, values, count);
    } else {
      position = BitPacking.unpack(bytes, position / Byte.SIZE, values, count) * Byte.SIZE;
    }
    if (history != null) {
      PredictiveCoding.remember(values, 0, count, history, nextKey);
    }
    nextKey += count;
  }
}
