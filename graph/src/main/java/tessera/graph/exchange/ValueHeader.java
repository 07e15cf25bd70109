package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.Objects;
import tessera.core.step.TaskThread;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.RelayTable;

/**
 * Says what a message's bare values are for. It follows the caller's prefix, and the values follow
 * it, in {@link BitPacking}.
 *
 * @param groups whose values these are: one, or several that a relay has combined. The keys are
 *     then the distinct keys of them all
 * @param channel {@link ExternalEdges#TOTALS}, or that of a mirror, which has one value
 * @param firstKey the position of the first value's key among those keys
 */
record ValueHeader(int partition, long[] groups, int channel, int firstKey, int count) {
  private static final int FIXED_BYTES = 3 * Integer.BYTES + 2 * Character.BYTES;

  static ValueHeader read(ByteBuffer message) {
    int partition = message.getInt();
    long[] groups = new long[Objects.checkIndex(message.getChar(), RelayTable.MAX_GROUPS + 1)];
    for (int i = 0; i < groups.length; i++) {
      groups[i] = message.getLong();
    }
    int channel = message.getInt();
    int firstKey = message.getInt();
    int count = Objects.checkIndex(message.getChar(), KeyBlock.MAX_KEYS + 1);
    return new ValueHeader(partition, groups, channel, firstKey, count);
  }

  /** Reads the values that follow this header. */
  void unpack(ByteBuffer message, long[] values) {
    BitPacking.unpack(message.array(), message.arrayOffset() + message.position(), values, count);
  }

  /** Sends a message with this header and some of the values. */
  void send(byte[] prefix, long[] values, int from, int owner, TaskThread thread) {
    int bytes =
        prefix.length + FIXED_BYTES + Long.BYTES * groups.length + BitPacking.maxBytes(count);
    ByteBuffer message = thread.message(owner, bytes);
    message.put(prefix).putInt(partition).putChar((char) groups.length);
    for (long group : groups) {
      message.putLong(group);
    }
    message.putInt(channel).putInt(firstKey).putChar((char) count);
    int start = message.arrayOffset() + message.position();
    int end = BitPacking.pack(values, from, count, message.array(), start);
    message.position(end - message.arrayOffset());
    thread.send();
  }
}
