package tessera.graph.exchange;

import java.nio.ByteBuffer;
import tessera.core.step.TaskThread;
import tessera.graph.layout.Route;
import tessera.protocol.Placement;

/**
 * Sends values for one table along routes. After the prefix, a message has its partition, the
 * {@link Route#id} of its route, and the number of values; and then those, in {@link BitPacking}.
 *
 * @param local takes what is for this worker, which needs no message
 */
public record Outbound(Placement placement, int worker, byte[] prefix, Inbound local) {
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES + Character.BYTES;

  /** Sends the values of one of a group's routes, which begin at this position. */
  void send(long group, Route route, long[] values, int from, TaskThread thread) {
    int owner = placement.ownerOf(route.partition());
    long id = Route.id(group, route.number(), route.toSinks());
    int count = route.values();
    if (owner == worker) {
      local.merge(route.partition(), id, values, from, count);
      return;
    }
    ByteBuffer message =
        thread.message(owner, prefix.length + HEADER_BYTES + BitPacking.maxBytes(count));
    message.put(prefix).putInt(route.partition()).putLong(id).putChar((char) count);
    int start = message.arrayOffset() + message.position();
    int end = BitPacking.pack(values, from, count, message.array(), start);
    message.position(end - message.arrayOffset());
    thread.send();
  }
}
