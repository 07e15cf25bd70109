package tessera.interop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * Passes HTTP on to a local port, and lets a test hold up a request that would change something.
 */
final class Gate {
  static volatile Runnable beforeChange = () -> {};

  private Gate() {}

  /** Returns the port that it listens on. */
  static int open(int serverPort) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    ServerSocket listener = new ServerSocket(0, 200, loopback);
    inBackground(
        () -> {
          while (true) {
            Socket client = listener.accept();
            Socket server = new Socket(loopback, serverPort);
            inBackground(() -> pass(client, server));
            inBackground(() -> pass(server, client));
          }
        });
    return listener.getLocalPort();
  }

  private static void pass(Socket from, Socket to) throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      byte[] bytes = new byte[64 << 10];
      for (int count; (count = in.read(bytes)) > 0; ) {
        String start = new String(bytes, 0, Math.min(count, 20), ISO_8859_1);
        if (start.matches("(?s)(PUT|POST|DELETE) /.*")) {
          beforeChange.run();
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    }
  }

  private interface Work {
    void run() throws IOException;
  }

  private static void inBackground(Work work) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                work.run();
              } catch (IOException _) {
                // One end has hung up.
              }
            });
  }
}
