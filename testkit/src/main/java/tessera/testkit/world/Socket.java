package tessera.testkit.world;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.protocol.Identity;
import tessera.protocol.spi.Network;

/**
 * One end of a connection, with the frames on their way to the other. As in TCP, a cut path holds
 * frames up rather than losing them, so they can arrive very late, until the sender gives up.
 */
public final class Socket implements Network.Connection {
  private static final long FIRST_RETRY = 200 * EventQueue.MILLISECOND;
  private static final long LAST_RETRY = 7 * EventQueue.SECOND;

  private final World world;
  private final SimulatedProcess process;
  private final Machine remote;
  private final Network.Receiver receiver;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private @Nullable Socket peer;
  private boolean open = true;
  private boolean silent;
  private boolean dialled;
  private boolean awaitsAnswer = true;
  private boolean carrying;
  private long retryNanos = FIRST_RETRY;

  /** A frame, or without bytes the news that this end has closed. */
  private record InFlight(long arrival, byte @Nullable [] bytes) {}

  Socket(World world, SimulatedProcess process, Machine remote, Network.Receiver receiver) {
    this.world = world;
    this.process = process;
    this.remote = remote;
    this.receiver = receiver;
  }

  static void join(Socket caller, Socket called) {
    caller.dialled = true;
    caller.peer = called;
    called.peer = caller;
    called.awaitsAnswer = false;
    caller.carry();
  }

  @Override
  public Optional<Identity> peer() {
    return Optional.of(Identity.ANY_NODE);
  }

  @Override
  public void send(ByteBuffer head, ByteBuffer body) {
    if (!open) {
      return;
    }
    byte[] bytes = new byte[head.remaining() + body.remaining()];
    if (bytes.length > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("a frame of " + bytes.length + " bytes is too large");
    }
    head.get(head.position(), bytes, 0, head.remaining());
    body.get(body.position(), bytes, head.remaining(), body.remaining());
    for (Observer observer : world.observers) {
      observer.sent(process.machine(), remote, ByteBuffer.wrap(bytes));
    }
    dispatch(bytes);
  }

  @Override
  public void close() {
    if (open) {
      awaitsAnswer = false;
      vanish();
      dispatch(null);
    }
  }

  /** Closes this end and loses some of what it sent, telling the other end nothing. */
  void vanish() {
    if (!inFlight.isEmpty() && world.random().oneIn(2)) {
      world.reach("a closed connection lost frames");
      for (int lost = 1 + world.random().below(inFlight.size()); lost > 0; lost--) {
        inFlight.removeLast();
      }
    }
    drop();
  }

  /** Whether this end made the connection. */
  public boolean wasDialled() {
    return dialled;
  }

  /** From now on whatever either end sends is lost, and neither is told. */
  public void silence() {
    silent = true;
    if (peer != null) {
      peer.silent = true;
    }
  }

  void drop() {
    if (open) {
      open = false;
      process.network().forget(this);
      process.after(world.random().around(world.latencies().loop()), this::reportClosed);
    }
  }

  private void reportClosed() {
    if (awaitsAnswer) {
      world.observers.forEach(observer -> observer.unanswered(process, remote));
    }
    receiver.closed(this);
  }

  private void dispatch(byte @Nullable [] bytes) {
    long usual = world.latencies().network() + process.machine().lagNanos + remote.lagNanos;
    int length = bytes == null ? 0 : bytes.length;
    long queued = Math.max(process.machine().transmit(length), remote.transmit(length));
    long delay = process.machine().delayNanosTo(remote) + world.random().around(usual);
    inFlight.add(new InFlight(world.eventQueue().now() + queued + delay, bytes));
    carry();
  }

  private void carry() {
    Socket to = peer;
    if (!carrying && to != null && !inFlight.isEmpty()) {
      carrying = true;
      long wait = inFlight.element().arrival - world.eventQueue().now();
      world.eventQueue().after(wait, () -> arrive(to));
    }
  }

  private void arrive(Socket to) {
    if (silent) {
      inFlight.clear();
      carrying = false;
    } else if (!world.carries(process.machine(), remote)) {
      retry(to);
    } else if (!to.open) {
      // The other machine knows nothing of this connection any more, and says so if it can.
      inFlight.clear();
      carrying = false;
      if (to.inFlight.isEmpty() && world.carries(remote, process.machine())) {
        drop();
      }
    } else if (to.process.running()) {
      retryNanos = FIRST_RETRY;
      deliver(to);
    } else {
      to.process.whenRunning(() -> arrive(to));
    }
  }

  private void retry(Socket to) {
    if (retryNanos > LAST_RETRY) {
      inFlight.clear();
      drop();
    } else {
      world.eventQueue().after(retryNanos, () -> arrive(to));
      retryNanos *= 2;
    }
  }

  private void deliver(Socket to) {
    InFlight frame = inFlight.poll();
    carrying = false;
    if (frame != null && frame.bytes == null) {
      to.drop();
    } else if (frame != null) {
      to.awaitsAnswer = false;
      for (Observer observer : world.observers) {
        observer.arrived(process.machine(), remote, ByteBuffer.wrap(frame.bytes));
      }
      to.receiver.received(to, ByteBuffer.wrap(frame.bytes));
      // A frame is valid only during the call.
      Arrays.fill(frame.bytes, (byte) 0x55);
    }
    carry();
  }
}
