package tessera.server.ensemble;

import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import tessera.net.cluster.FreePorts;

class PortReservationTest {
  @Test
  void portThatItsListenerLetsGoLateIsReservedAgain() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    int port = FreePorts.take(1).getFirst();
    PortReservation reservation = new PortReservation(new InetSocketAddress(host, port));
    FutureTask<Boolean> reserved =
        new FutureTask<>(
            () -> {
              reservation.reserveAfterListener();
              return true;
            });
    try (ServerSocket _ = new ServerSocket(port, 1, host)) {
      Thread thread = Thread.ofPlatform().start(reserved);
      await().until(() -> reserved.isDone() || thread.getState() == Thread.State.TIMED_WAITING);
    }

    reserved.get();
    reservation.release();
  }
}
