package tessera.core.rpc;

import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.core.task.Ticks;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.Message.Envelope;
import tessera.protocol.Payload;
import tessera.protocol.spi.Network.Connection;

/**
 * One node's reliable streams to the other members of one epoch. Runs on the event loop.
 *
 * <p>A message is kept until it is acknowledged, and sent again when its connection is lost. The
 * receiver takes only the next number in sequence, so each is delivered once and in order. A stream
 * that makes no progress has its path repaired, and if that does not help is reported as
 * unreachable; only the leader can give up on it, by ending the epoch. The numbers make a change of
 * path safe.
 */
public final class Streams {

  /** Longer than the silence that evicts a worker, so that a death is not taken for a bad path. */
  private static final int UNREACHABLE_TICKS = 6 * Ticks.PER_SECOND;

  /** Many spare paths may fail at once, and their relays then have much to catch up on. */
  private static final int SPARE_UNREACHABLE_TICKS = 20 * Ticks.PER_SECOND;

  /**
   * On a grid, an acknowledgement waits so much longer for a message that can carry it, as in TCP.
   * Neighbours write to each other in every round, and a packet of its own costs a small machine
   * half a millisecond. See journal/decisions/small-jobs-on-wide-clusters.md.
   */
  private static final int GRID_ACKNOWLEDGEMENT_DELAY_TICKS = 5;

  /** Takes each message once. It then owns the payload. */
  @FunctionalInterface
  public interface Receiver {
    void receive(int sender, EpochMessage message, Payload payload);
  }

  private record Sent(long sequence, EpochMessage message, Payload payload) {}

  private final Peers peers;
  private final EpochPlan plan;
  private final long epoch;
  private final int self;
  private final Receiver receiver;
  private final NavigableMap<Integer, Stream> streams = new TreeMap<>();
  private final int acknowledgementDelayTicks;
  private long payloadBytes;

  public Streams(Peers peers, EpochPlan plan, long epoch, int self, Receiver receiver) {
    this.peers = peers;
    this.plan = plan;
    this.epoch = epoch;
    this.self = self;
    this.receiver = receiver;
    acknowledgementDelayTicks = plan.columns() > 1 ? GRID_ACKNOWLEDGEMENT_DELAY_TICKS : 0;
  }

  public void send(int member, EpochMessage message) {
    send(member, message, Payload.NONE);
  }

  /** Sends a message, and takes over its payload. */
  public void send(int member, EpochMessage message, Payload payload) {
    payloadBytes += payload.length();
    Stream stream = streamTo(member);
    Sent sent = new Sent(++stream.sent, message, payload);
    stream.unacknowledged.add(sent);
    if (!stream.broken) {
      stream.transmit(sent);
    }
  }

  /** Connects ahead of need, so that handshakes and detours overlap with loading. */
  public void warm(int member) {
    peers.spare.noteEssential(plan.addressOf(member));
    send(member, new EpochMessage.Greeting());
  }

  /** Those of this node, which outlive the epoch. */
  public SparePaths sparePaths() {
    return peers.spare;
  }

  /** Takes an envelope of this job. One from another epoch is dropped. */
  public void received(Connection from, Envelope envelope, Payload payload) {
    int sender = envelope.sender();
    if (envelope.epoch() != epoch || sender < EpochPlan.LEADER || sender >= plan.members().size()) {
      return;
    }
    Stream stream = streamTo(sender);
    if (stream.acknowledged(envelope.received())) {
      peers.answered(from);
    }
    if (envelope.body().isEmpty()) {
      return;
    }
    // Answered by the way it came: this node's own connection back may be the one that is dead.
    if (envelope.sequence() == stream.received + 1) {
      stream.acknowledgeOn = from;
      stream.received++;
      payloadBytes += payload.length();
      if (envelope.body().get() instanceof EpochMessage.Greeting && payload.length() == 0) {
        peers.spare.noteEssential(stream.address);
      }
      receiver.receive(sender, envelope.body().get(), payload);
    } else {
      // A retransmission. After a pause they arrive on several connections, and this one may be
      // closed by now, so the next tick acknowledges again on that of the last new message.
      stream.acknowledge(from);
      stream.sawResend = true;
    }
  }

  public void lost(String address) {
    for (Stream stream : streams.values()) {
      stream.broken |= stream.address.equals(address);
    }
  }

  public void tick() {
    streams.values().forEach(Stream::tick);
  }

  /** The names of the members that have acknowledged nothing for too long. */
  public List<String> unreachable() {
    return streams.values().stream()
        .filter(
            stream ->
                stream.stalledTicks
                    >= (peers.spare.includes(stream.address)
                        ? SPARE_UNREACHABLE_TICKS
                        : UNREACHABLE_TICKS))
        .map(stream -> plan.nameOf(stream.member))
        .toList();
  }

  /** The other workers that this node has heard from, so that no handshake delays a message. */
  public List<Integer> workers() {
    return streams.tailMap(0).values().stream()
        .filter(stream -> stream.member != self && stream.received > 0)
        .map(stream -> stream.member)
        .toList();
  }

  /** Sent and received so far. */
  public long payloadBytes() {
    return payloadBytes;
  }

  private Stream streamTo(int member) {
    return streams.computeIfAbsent(member, _ -> new Stream(member));
  }

  /** Both directions between this node and one member. */
  private final class Stream {
    final int member;
    final String address;

    // Outwards.
    final Queue<Sent> unacknowledged = new ArrayDeque<>();
    long sent;
    boolean broken;

    /** Negative while the other end may still be delaying its acknowledgement. */
    int stalledTicks = -acknowledgementDelayTicks;

    // Inwards. Every envelope that goes out tells how many have been received.
    long received;
    long told;
    int untoldTicks;
    boolean sawResend;
    @Nullable Connection acknowledgeOn;

    Stream(int member) {
      this.member = member;
      address = plan.addressOf(member);
    }

    void transmit(Sent message) {
      peers.send(
          address, envelope(message.sequence, Optional.of(message.message)), message.payload);
    }

    Envelope envelope(long sequence, Optional<EpochMessage> body) {
      told = received;
      untoldTicks = 0;
      return new Envelope(plan.job(), epoch, self, sequence, received, body);
    }

    void acknowledge(Connection connection) {
      Peers.reply(connection, envelope(0, Optional.empty()));
    }

    /** Returns whether that is news. */
    boolean acknowledged(long sequence) {
      int before = unacknowledged.size();
      while (!unacknowledged.isEmpty() && unacknowledged.element().sequence <= sequence) {
        unacknowledged.remove().payload.recycle();
        stalledTicks = -acknowledgementDelayTicks;
      }
      return unacknowledged.size() < before;
    }

    void tick() {
      boolean isDue = told < received && ++untoldTicks > acknowledgementDelayTicks;
      if (acknowledgeOn != null && (isDue || sawResend)) {
        acknowledge(acknowledgeOn);
        sawResend = false;
      }
      // The job never waits for a probe, so a late one is only a measurement.
      if (unacknowledged.stream().anyMatch(each -> !(each.message instanceof EpochMessage.Probe))
          && ++stalledTicks > 0) {
        peers.stalled(address, stalledTicks);
      }
      if (broken) {
        broken = false;
        unacknowledged.forEach(this::transmit);
      }
    }
  }
}
