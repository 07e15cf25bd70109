package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.Objects;
import tessera.core.step.TaskThread;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.KeyBlock;

/**
 * Says what a message's bare values are for. It follows the caller's prefix, and the values follow
 * it, in {@link BitPacking} or {@link PredictiveCoding}.
 *
 * @param group whose values these are
 * @param channel {@link ExternalEdges#TOTALS}, or that of a mirror, which has one value
 * @param firstKey the position of the first value's key among the group's keys for the partition
 * @param ordinal how often the kernel had sent to this table before in the round. Each such send
 *     has a history of its own
 */
public record ValueHeader(
    int partition, long group, int channel, int firstKey, int count, Coding coding, int ordinal) {
  private static final int FIXED_BYTES = Long.BYTES + 4 * Integer.BYTES + Character.BYTES + 1;
  static final char[] NO_HISTORY = {};

  private static final Coding[] CODINGS = Coding.values();

  /** What the packed numbers are. */
  public enum Coding {
    /** The values, from a sender that keeps no history. */
    PLAIN,
    /** The values, which are to be entered in the history. */
    REMEMBERED,
    /** Their differences from the history: see {@link PredictiveCoding}. */
    DIFFERENCES
  }

  /** For values in {@link Coding#PLAIN}. */
  ValueHeader(int partition, long group, int channel, int firstKey, int count) {
    this(partition, group, channel, firstKey, count, Coding.PLAIN, 0);
  }

  static ValueHeader read(ByteBuffer message) {
    int partition = message.getInt();
    long group = message.getLong();
    int channel = message.getInt();
    int firstKey = message.getInt();
    int count = Objects.checkIndex(message.getChar(), KeyBlock.MAX_KEYS + 1);
    Coding coding = CODINGS[message.get()];
    int ordinal = coding == Coding.PLAIN ? 0 : message.getInt();
    return new ValueHeader(partition, group, channel, firstKey, count, coding, ordinal);
  }

  /** Sends this header and some of the values, and enters those in the history of their keys. */
  void send(byte[] prefix, long[] values, int from, char[] history, int owner, TaskThread thread) {
    int bytes = prefix.length + FIXED_BYTES + BitPacking.maxBytes(count);
    ByteBuffer message = thread.message(owner, bytes);
    message.put(prefix).putInt(partition).putLong(group);
    message.putInt(channel).putInt(firstKey).putChar((char) count).put((byte) coding.ordinal());
    if (coding != Coding.PLAIN) {
      message.putInt(ordinal);
    }
    int start = message.arrayOffset() + message.position();
    int end =
        coding == Coding.DIFFERENCES
            ? PredictiveCoding.pack(values, from, history, message.array(), start)
            : BitPacking.pack(values, from, count, message.array(), start);
    PredictiveCoding.remember(values, from, history.length, history, 0);
    message.position(end - message.arrayOffset());
    thread.send();
  }
}
