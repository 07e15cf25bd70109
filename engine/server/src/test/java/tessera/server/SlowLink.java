package tessera.server;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import tessera.net.cluster.Address;

/** Forwards connections to an address, at two megabytes a second each way at most. */
final class SlowLink implements AutoCloseable {
  private static final int BYTES = 20_000;
  private static final Duration PERIOD = Duration.ofMillis(10);

  private final ServerSocket server = new ServerSocket();
  private final Address target;

  SlowLink(Address target) throws IOException {
    this.target = target;
    server.bind(new InetSocketAddress(target.host(), 0));
    Thread.startVirtualThread(this::accept);
  }

  Address address() {
    return new Address(target.host(), server.getLocalPort());
  }

  private void accept() {
    try {
      while (true) {
        Socket near = server.accept();
        Thread.startVirtualThread(() -> connect(near));
      }
    } catch (IOException _) {
      // Closed.
    }
  }

  private void connect(Socket near) {
    try (near;
        Socket far = new Socket()) {
      far.setReceiveBufferSize(4 * BYTES);
      far.connect(new InetSocketAddress(target.host(), target.port()));
      Thread.startVirtualThread(() -> copy(near, far));
      copy(far, near);
    } catch (IOException _) {
      // Nobody listens there yet.
    }
  }

  private static void copy(Socket from, Socket to) {
    byte[] bytes = new byte[BYTES];
    try (to) {
      InputStream in = from.getInputStream();
      for (int length = in.read(bytes); length >= 0; length = in.read(bytes)) {
        to.getOutputStream().write(bytes, 0, length);
        Thread.sleep(PERIOD.multipliedBy(length).dividedBy(BYTES));
      }
    } catch (IOException | InterruptedException _) {
      // The connection is over.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
