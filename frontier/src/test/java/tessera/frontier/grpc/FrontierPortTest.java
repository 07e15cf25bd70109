package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import tessera.net.cluster.FreePorts;

class FrontierPortTest {
  private final InetSocketAddress address =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.take(1).getFirst());

  FrontierPortTest() throws IOException {}

  /** Or {@code run --detach} would return before the gateway listens. */
  @Test
  void checkingThatThePortIsFreeNeverMakesItLookOpen() throws Exception {
    FutureTask<Boolean> checks =
        new FutureTask<>(
            () -> {
              for (int i = 0; i < 20_000; i++) {
                FrontierPort.checkFree(address);
              }
              return true;
            });
    Thread.ofPlatform().start(checks);
    while (!checks.isDone()) {
      assertThatThrownBy(() -> new Socket(address.getAddress(), address.getPort()).close())
          .isInstanceOf(ConnectException.class);
    }
    checks.get();
  }

  @Test
  void portThatAServerHasIsNotFree() throws IOException {
    try (ServerSocket _ = new ServerSocket(address.getPort())) {
      assertThatThrownBy(() -> FrontierPort.checkFree(address))
          .hasMessageContaining("cannot listen");
    }
  }
}
