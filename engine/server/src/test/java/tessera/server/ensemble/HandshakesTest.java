package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  private long nanos;
  private final Handshakes handshakes = new Handshakes(() -> nanos);

  @Test
  void onlyAnUnfinishedHandshakeIsDroppedAtItsDeadline() {
    Socket node = begin("10.0.0.1");
    Socket stranger = begin("10.0.0.2");
    handshakes.end(node);

    nanos += Handshakes.DEADLINE.toNanos() + 1;
    handshakes.dropOverdue();

    await().until(stranger::isClosed);
    assertThat(node.isClosed()).isFalse();
  }

  @Test
  void aFloodFromOneAddressDisplacesOnlyItsOwnConnections() {
    Socket node = begin("10.0.0.1");
    List<Socket> flood = Stream.generate(() -> begin("10.0.0.2")).limit(2_000).toList();

    await().until(() -> flood.stream().filter(each -> !each.isClosed()).count() < Handshakes.MOST);
    assertThat(node.isClosed()).isFalse();
  }

  private Socket begin(String address) {
    Socket socket =
        new Socket() {
          @Override
          public InetAddress getInetAddress() {
            return InetAddress.ofLiteral(address);
          }
        };
    handshakes.begin(socket);
    return socket;
  }
}
