package tessera.server.ensemble;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps other programs off the port that ZooKeeper binds only when it leads. A member that found it
 * taken would win every election, and fail to lead each time. Connections to a reserved port are
 * refused, as if it were free.
 */
final class PortReservation {
  private static final Logger LOG = LoggerFactory.getLogger(PortReservation.class);
  private static final Duration RETRY_PERIOD = Duration.ofMillis(500);
  private static final int RETRIES_PER_WARNING = 60;
  private static final Duration LISTENER_PERIOD = Duration.ofMillis(20);
  private static final int RETRIES_AFTER_LISTENER = 500;

  private final InetSocketAddress address;
  private @Nullable Socket holder;

  PortReservation(InetSocketAddress address) {
    this.address = address;
  }

  /** Does nothing if the port is reserved already. */
  synchronized void reserve() throws IOException {
    if (holder != null) {
      return;
    }
    Socket socket = new Socket();
    try {
      // Connections of an earlier term must not stand in the way, but no later listener may share.
      socket.setReuseAddress(true);
      socket.bind(address);
      socket.setReuseAddress(false);
      holder = socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** A listener that was just closed keeps the port until its thread has woken from accepting. */
  void reserveAfterListener() throws IOException, InterruptedException {
    for (int retry = 0; retry < RETRIES_AFTER_LISTENER; retry++) {
      try {
        reserve();
        return;
      } catch (IOException _) {
        Thread.sleep(LISTENER_PERIOD);
      }
    }
    reserve();
  }

  void awaitReserved() throws InterruptedException {
    for (int retry = 0; ; retry++) {
      try {
        reserve();
        return;
      } catch (IOException e) {
        if (retry % RETRIES_PER_WARNING == 0) {
          LOG.warn(
              "this controller takes no part in elections until it can bind port {}: {}",
              address.getPort(),
              e.getMessage());
        }
        Thread.sleep(RETRY_PERIOD);
      }
    }
  }

  synchronized void release() {
    try (Socket _ = holder) {
      holder = null;
    } catch (IOException e) {
      LOG.debug("cannot close the reservation of port {}", address.getPort(), e);
    }
  }
}
