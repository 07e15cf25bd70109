package tessera.graph.exchange;

import java.nio.ByteBuffer;
import java.util.Optional;
import tessera.core.step.TaskThread;
import tessera.graph.layout.Route;
import tessera.protocol.Placement;

/**
 * Sends one scatter's values along routes. After the prefix, a message has:
 *
 * <ol>
 *   <li>its partition, and the {@link Route#id} of its route;
 *   <li>its {@link Content} and {@link Reach};
 *   <li>its sender, if that keeps {@link Histories}, or else -1;
 *   <li>whether it has a {@link Predictor}; if so, how many messages its history has seen, and
 *       that;
 *   <li>its {@link Coding}, the number of values, and those.
 * </ol>
 */
public final class Outbound {
  private static final int MAX_HEADER_BYTES =
      2 * Integer.BYTES + Long.BYTES + 5 + Predictor.BYTES + Character.BYTES;

  /** With more workers, bytes may travel twice, and even whole values repay the slower code. */
  private static final int MOST_WORKERS_WITH_CHEAP_BYTES = 128;

  private static final int SAMPLED_VALUES = 16;

  /** Takes what is for this worker, which needs no message. */
  final Inbound local;

  final Placement placement;
  final int worker;
  final Reach reach;
  private final byte[] prefix;
  private volatile Content content = Content.UPDATES;

  public Outbound(Placement placement, int worker, byte[] prefix, Reach reach, Inbound local) {
    this.reach = reach;
    this.placement = placement;
    this.worker = worker;
    this.prefix = prefix;
    this.local = local;
  }

  /** Notes what a partition's kernel sends in this round. */
  void begin(int partition, Content sent) {
    content = sent;
    if (reach != Reach.SINKS) {
      local.count(partition, sent, reach);
    } else {
      // Its kernel has been counted once already.
      local.expectWrites(partition, reach);
    }
  }

  /**
   * Sends the values of one of a group's routes, which begin at this position. It may change them,
   * unless there is only one, which other routes may need too.
   */
  void send(long group, Route route, long[] values, int from, TaskThread thread) {
    int owner = placement.ownerOf(route.partition());
    long id = Route.id(group, route.number(), route.toSinks());
    int count = route.values();
    if (owner == worker) {
      local.count(route.partition(), content, reach);
      local.merge(route.partition(), id, values, from, count);
      return;
    }
    boolean inSeries = count > 1 && content != Content.UPDATES && local.addsChanges();
    boolean areChanges = inSeries && content == Content.CHANGES && reach != Reach.SINKS;
    Optional<Predictor.History> history =
        areChanges ? local.histories.toSend(owner, route, id) : Optional.empty();
    int earlier = history.map(Predictor.History::messages).orElse(0);
    Optional<Predictor> predictor = history.map(each -> Predictor.subtract(values, from, each));
    Optional<ExpGolomb> code =
        areChanges || (inSeries && savesEnough(values, from, count))
            ? ExpGolomb.prepare(values, from, count)
            : Optional.empty();
    int maxBytes = code.isPresent() ? code.get().bytes() : BitPacking.maxBytes(count);
    ByteBuffer message = thread.message(owner, prefix.length + MAX_HEADER_BYTES + maxBytes);
    message
        .put(prefix)
        .putInt(route.partition())
        .putLong(id)
        .put((byte) Inbound.CONTENTS.indexOf(content))
        .put((byte) Reach.BY_NUMBER.indexOf(reach))
        .putInt(local.histories.isReserved() ? worker : -1)
        .put((byte) (predictor.isPresent() ? 1 : 0));
    predictor.ifPresent(each -> each.write(message.put((byte) earlier)));
    Coding coding = code.isPresent() ? Coding.GOLOMB : Coding.PACKED;
    if (code.isEmpty() && areChanges) {
      coding = Coding.PACKED_SIGNED;
      Coding.makeUnsigned(values, from, count);
    }
    message.put((byte) Coding.ALL.indexOf(coding)).putChar((char) count);
    int start = message.arrayOffset() + message.position();
    int end = start + maxBytes;
    if (code.isPresent()) {
      code.get().write(values, from, message.array(), start);
    } else {
      end = BitPacking.pack(values, from, count, message.array(), start);
    }
    message.position(end - message.arrayOffset());
    thread.send();
  }

  /**
   * Whether whole values go in {@link Coding#GOLOMB}, which also drops the zeros that rounded
   * values end in.
   */
  private boolean savesEnough(long[] values, int from, int count) {
    long union = 0;
    for (int i = from; i < from + Math.min(count, SAMPLED_VALUES); i++) {
      union |= values[i];
    }
    return union % 2 == 0 || placement.machines().size() > MOST_WORKERS_WITH_CHEAP_BYTES;
  }
}
