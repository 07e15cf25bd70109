package tessera.server.warmup;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.protocol.Identity;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Network.Receiver;
import tessera.protocol.spi.Scheduler;

/** Connects nodes that share one event loop. It opens no socket. Runs on that loop. */
final class MemoryNetwork {
  private final Scheduler scheduler;
  private final Map<String, Receiver> listeners = new HashMap<>();

  MemoryNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The network as the node at this address sees it. */
  Network at(String own) {
    return new Network() {
      @Override
      public String address() {
        return own;
      }

      @Override
      public void accept(Receiver receiver) {
        listeners.put(own, receiver);
      }

      @Override
      public Connection connect(String address, Receiver receiver) {
        End near = new End(receiver);
        Receiver listener = listeners.get(address);
        if (listener == null) {
          near.close();
        } else {
          End far = new End(listener);
          near.other = far;
          far.other = near;
        }
        return near;
      }
    };
  }

  private final class End implements Network.Connection {
    private final Receiver receiver;
    private volatile @Nullable End other;
    private boolean closed;

    End(Receiver receiver) {
      this.receiver = receiver;
    }

    @Override
    public Optional<Identity> peer() {
      return Optional.of(Identity.ANY_NODE);
    }

    @Override
    public void send(ByteBuffer head, ByteBuffer body) {
      End far = other;
      if (far != null) {
        ByteBuffer frame = ByteBuffer.allocate(head.remaining() + body.remaining());
        frame.put(head.duplicate()).put(body.duplicate()).flip();
        scheduler.post(() -> far.deliver(frame));
      }
    }

    private void deliver(ByteBuffer frame) {
      if (!closed) {
        receiver.received(this, frame);
      }
    }

    @Override
    public void close() {
      scheduler.post(this::end);
    }

    private void end() {
      if (!closed) {
        closed = true;
        receiver.closed(this);
        Optional.ofNullable(other).ifPresent(End::close);
      }
    }
  }
}
