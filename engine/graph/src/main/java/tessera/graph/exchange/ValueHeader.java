package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.Objects;
import tessera.core.step.TaskThread;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.RelayTable;

/**
 * Says what a message's bare values are for. It follows the caller's prefix, and the values follow
 * it, in {@link BitPacking} or {@link PredictiveCoding}.
 *
 * @param groups whose values these are: one, or several that a relay has combined. The keys are
 *     then the distinct keys of them all
 * @param channel {@link ExternalEdges#TOTALS}, or that of a mirror, which has one value
 * @param firstKey the position of the first value's key among those keys
 * @param ordinal how often the kernel had sent to this table before in the round. Each such send
 *     has a history of its own
 */
public record ValueHeader(
    int partition,
    long[] groups,
    int channel,
    int firstKey,
    int count,
    Coding coding,
    int ordinal) {
  private static final int FIXED_BYTES = 4 * Integer.BYTES + 2 * Character.BYTES + 1;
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
  ValueHeader(int partition, long[] groups, int channel, int firstKey, int count) {
    this(partition, groups, channel, firstKey, count, Coding.PLAIN, 0);
  }

  static ValueHeader read(ByteBuffer message) {
    int partition = message.getInt();
    long[] groups = new long[Objects.checkIndex(message.getChar(), RelayTable.MAX_GROUPS + 1)];
    for (int i = 0; i < groups.length; i++) {
      groups[i] = message.getLong();
    }
    int channel = message.getInt();
    int firstKey = message.getInt();
    int count = Objects.checkIndex(message.getChar(), KeyBlock.MAX_KEYS + 1);
    Coding coding = CODINGS[message.get()];
    int ordinal = coding == Coding.PLAIN ? 0 : message.getInt();
    return new ValueHeader(partition, groups, channel, firstKey, count, coding, ordinal);
  }

  /** Reads the plain values that follow this header. */
  void unpack(ByteBuffer message, long[] values) {
    BitPacking.unpack(message.array(), message.arrayOffset() + message.position(), values, count);
  }

  /** Sends a message with this header and some of the values, from a sender without a history. */
  void send(byte[] prefix, long[] values, int from, int owner, TaskThread thread) {
    send(prefix, values, from, NO_HISTORY, owner, thread);
  }

  /** The same, and enters the values in the history of their keys unless the coding is plain. */
  void send(byte[] prefix, long[] values, int from, char[] history, int owner, TaskThread thread) {
    int bytes =
        prefix.length + FIXED_BYTES + Long.BYTES * groups.length + BitPacking.maxBytes(count);
    ByteBuffer message = thread.message(owner, bytes);
    message.put(prefix).putInt(partition).putChar((char) groups.length);
    for (long group : groups) {
      message.putLong(group);
    }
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
