package tessera.client;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.WireException;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/** The connection to one controller, made again whenever it is needed. Runs on the event loop. */
final class ControllerConnection implements Network.Receiver {
  /** The id of a probe: a request that changes nothing, and that only a leader looks at. */
  static final long PROBE = 0;

  private static final long DEAD_NANOS = Duration.ofSeconds(4).toNanos();

  /** Gets the connection's events, on the event loop. */
  interface Listener {
    void answered(ControllerConnection connection, long id, Reply reply);

    void broke(ControllerConnection connection);

    void unintelligible(ControllerConnection connection, String reason);
  }

  private final String address;
  private final Scheduler scheduler;
  private final Network network;
  private final Listener listener;
  private Network.@Nullable Connection connection;
  private boolean probing;
  private long silentSinceNanos;

  ControllerConnection(String address, Scheduler scheduler, Network network, Listener listener) {
    this.address = address;
    this.scheduler = scheduler;
    this.network = network;
    this.listener = listener;
  }

  /** Asks whether this controller leads. A connection that ignores that for long is given up. */
  void probe() {
    if (!probing) {
      probing = true;
      silentSinceNanos = scheduler.nowNanos();
      send(Frames.head(new Message.ClientRequest(PROBE, new Request.Specify(""))));
    } else if (scheduler.nowNanos() - silentSinceNanos > DEAD_NANOS) {
      close();
    }
  }

  void send(ByteBuffer frame) {
    if (connection == null) {
      connection = network.connect(address, this);
      connection.send(Frames.head(new Message.Hello("")), ByteBuffer.allocate(0));
    }
    connection.send(frame, ByteBuffer.allocate(0));
  }

  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
      probing = false;
      listener.broke(this);
    }
  }

  @Override
  public void received(Network.Connection from, ByteBuffer frame) {
    try {
      if (Frames.decode(frame).message() instanceof Message.ClientReply answer) {
        scheduler.post(() -> answered(from, answer));
      }
    } catch (WireException e) {
      String reason = "cannot understand the controller at " + address + ": " + e.getMessage();
      scheduler.post(() -> listener.unintelligible(this, reason));
      from.close();
    }
  }

  private void answered(Network.Connection from, Message.ClientReply answer) {
    if (from.equals(connection)) {
      probing &= answer.id() != PROBE;
      silentSinceNanos = scheduler.nowNanos();
      listener.answered(this, answer.id(), answer.reply());
    }
  }

  @Override
  public void closed(Network.Connection which) {
    scheduler.post(
        () -> {
          if (which.equals(connection)) {
            close();
          }
        });
  }
}
