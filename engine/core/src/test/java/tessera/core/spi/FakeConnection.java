package tessera.core.spi;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Message;
import tessera.protocol.spi.Network;

/** Keeps the messages that are sent on it. */
public final class FakeConnection implements Network.Connection {
  private final List<Message> sent = new ArrayList<>();

  /** What has been sent since the last call. */
  public List<Message> takeSent() {
    List<Message> taken = List.copyOf(sent);
    sent.clear();
    return taken;
  }

  @Override
  public Optional<Identity> peer() {
    return Optional.of(Identity.ANY_NODE);
  }

  @Override
  public void send(ByteBuffer head, ByteBuffer body) {
    sent.add(Frames.decode(head).message());
  }

  @Override
  public void close() {}
}
