package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.Objects;
import tessera.core.step.TaskThread;
import tessera.graph.layout.KeyBlock;

/**
 * Says what a message's bare values are for. It follows the caller's prefix, and the values follow
 * it, in {@link BitPacking} or {@link PredictiveCoding}.
 *
 * @param route the {@link Route#id} of their route
 * @param scatter which of the sender's scatters they are from; each has histories of its own
 */
public record ValueHeader(int partition, long route, int count, Coding coding, int scatter) {
  private static final int BYTES = Long.BYTES + 2 * Integer.BYTES + Character.BYTES + 1;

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

  static ValueHeader read(ByteBuffer message) {
    int partition = message.getInt();
    long route = message.getLong();
    int count = Objects.checkIndex(message.getChar(), KeyBlock.MAX_KEYS + 1);
    Coding coding = CODINGS[message.get()];
    int scatter = coding == Coding.PLAIN ? 0 : message.getInt();
    return new ValueHeader(partition, route, count, coding, scatter);
  }

  /** Sends this header and some of the values, and enters those in the history of their keys. */
  void send(byte[] prefix, long[] values, int from, char[] history, int owner, TaskThread thread) {
    ByteBuffer message = thread.message(owner, prefix.length + BYTES + BitPacking.maxBytes(count));
    message.put(prefix).putInt(partition).putLong(route);
    message.putChar((char) count).put((byte) coding.ordinal());
    if (coding != Coding.PLAIN) {
      message.putInt(scatter);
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
