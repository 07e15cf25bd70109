package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tessera.core.step.TaskThread;
import tessera.core.table.NumberTable;
import tessera.core.table.ShuffleMessages;
import tessera.core.table.dense.DensePartition;
import tessera.core.table.primitive.LongCopies;
import tessera.core.table.primitive.RowMerger;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.ReadBuffers;
import tessera.graph.layout.Route;
import tessera.graph.layout.RoutingTable;
import tessera.protocol.Placement;

/**
 * Carries the totals of {@link RowScatter}s along routes, and merges them into one table. A route's
 * rows take several messages. After the prefix, each has its partition, the {@link Route#id}, the
 * place of its first row on the route and the number of rows; and then those. Exact sums travel in
 * {@link BitPacking}.
 */
public final class RowRoutes {
  /** In place of a first row: the message has one row for all of the route's vertices. */
  private static final int FOR_ALL = -1;

  private static final int HEADER_BYTES = 3 * Integer.BYTES + Long.BYTES;
  private static final int MESSAGE_LONGS = KeyBlock.MAX_KEYS;

  private record Buffers(long[] rows, ReadBuffers read) {}

  final RowMerger merger;
  final NumberTable table;
  final int threads;
  private final LocalGraph graph;
  private final Placement placement;
  private final int worker;
  private final byte[] prefix;
  private final int width;
  private final boolean packs;
  long warmed;

  /** Those that no thread is using. */
  private final Queue<Buffers> spare = new ConcurrentLinkedQueue<>();

  public RowRoutes(
      LocalGraph graph, NumberTable table, Placement placement, int worker, byte[] prefix) {
    if (table.format().length() > MESSAGE_LONGS) {
      throw new IllegalArgumentException(
          "table \"%s\" has rows of %d elements, but at most %d can be sent along edges; divide them among several tables"
              .formatted(table.name(), table.format().length(), MESSAGE_LONGS));
    }
    this.graph = graph;
    this.table = table;
    this.placement = placement;
    this.worker = worker;
    this.prefix = prefix;
    width = table.width();
    merger = new RowMerger(table.merger(), width);
    packs = table.merger().isExact();
    threads = placement.machines().get(worker).threads();
  }

  /** Sends so many of a route's rows from its row {@code first}. They begin at {@code rows[at]}. */
  void send(long group, Route route, int first, int count, long[] rows, int at, TaskThread thread) {
    int owner = placement.ownerOf(route.partition());
    long id = Route.id(group, route.number(), route.toSinks());
    int most = owner == worker ? count : MESSAGE_LONGS / width;
    for (int done = 0; done < count; done += most) {
      int place = route.values() == 1 ? FOR_ALL : first + done;
      int part = Math.min(most, count - done);
      if (owner == worker) {
        Buffers buffers = borrow();
        merge(route.partition(), id, place, part, rows, at, buffers.read);
        spare.add(buffers);
      } else {
        ByteBuffer message =
            thread.message(owner, prefix.length + HEADER_BYTES + maxBytes(part * width));
        message.put(prefix).putInt(route.partition()).putLong(id).putInt(place).putInt(part);
        write(rows, at + done * width, part * width, message);
        thread.send();
      }
    }
  }

  private int maxBytes(int longs) {
    return packs ? BitPacking.maxBytes(longs) : longs * Long.BYTES;
  }

  private void write(long[] rows, int from, int longs, ByteBuffer message) {
    int start = message.arrayOffset() + message.position();
    int end = start + longs * Long.BYTES;
    if (packs) {
      end = BitPacking.pack(rows, from, longs, message.array(), start);
    } else {
      LongCopies.toBytes(rows, from, message.array(), start, longs);
    }
    message.position(end - message.arrayOffset());
  }

  /** Takes a message from just after its prefix. Callable from several threads at once. */
  public void receive(ByteBuffer message) {
    int partition = message.getInt();
    long route = message.getLong();
    int first = message.getInt();
    int count = ShuffleMessages.readBelow(message, MESSAGE_LONGS / width + 1L);
    int start = message.arrayOffset() + message.position();
    Buffers buffers = borrow();
    if (packs) {
      BitPacking.decoder(message.array(), start).next(buffers.rows, count * width);
    } else {
      LongCopies.fromBytes(message.array(), start, buffers.rows, 0, count * width);
    }
    merge(partition, route, first, count, buffers.rows, 0, buffers.read);
    spare.add(buffers);
  }

  private void merge(
      int partition, long route, int first, int count, long[] rows, int at, ReadBuffers buffers) {
    DensePartition dense = table.dense(partition);
    for (RoutingTable.Entry entry : graph.partition(partition).routing().entriesOf(route)) {
      int[] vertices = buffers.ints(entry.vertices());
      int end = first == FOR_ALL ? entry.vertices().length() : first + count;
      int step = first == FOR_ALL ? 0 : width;
      synchronized (dense) {
        long[] pending = dense.pendingForAll();
        warm(pending, vertices, Math.max(0, first), end);
        for (int i = Math.max(0, first), row = at; i < end; i++, row += step) {
          merger.merge(pending, vertices[i] * width, rows, row);
        }
      }
    }
  }

  /** Loads the rows of a range of vertices. */
  void warm(long[] rows, int[] vertices, int from, int to) {
    long seen = 0;
    for (int i = from; i < to; i++) {
      seen += merger.warm(rows, vertices[i] * width);
    }
    warmed = seen;
  }

  private Buffers borrow() {
    return Objects.requireNonNullElseGet(
        spare.poll(), () -> new Buffers(new long[MESSAGE_LONGS], new ReadBuffers()));
  }
}
