package tessera.interop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Passes HTTP on to a local port, and lets a test hold up a request that would change something.
 */
final class Gate {
  static volatile Runnable beforeChange = () -> {};

  private static final int ALL_PERMITS = 1000;

  /**
   * Unlike S3, s3proxy lists the temporary file of a write under way. So until it is answered, a
   * change holds one permit and a listing holds them all.
   */
  private static final Semaphore PERMITS = new Semaphore(ALL_PERMITS, true);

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
            AtomicInteger held = new AtomicInteger();
            inBackground(() -> pass(client, server, held));
            inBackground(() -> pass(server, client, held));
          }
        });
    return listener.getLocalPort();
  }

  private static void pass(Socket from, Socket to, AtomicInteger held) throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      byte[] bytes = new byte[64 << 10];
      for (int count; (count = in.read(bytes)) > 0; ) {
        String start = new String(bytes, 0, Math.min(count, 20), ISO_8859_1);
        if (start.matches("(?s)(PUT|POST|DELETE) /.*")) {
          beforeChange.run();
          PERMITS.acquireUninterruptibly();
          held.incrementAndGet();
        } else if (start.matches("(?s)GET /bucket/?\\?.*")) {
          PERMITS.acquireUninterruptibly(ALL_PERMITS);
          held.addAndGet(ALL_PERMITS);
        } else if (start.matches("(?s)HTTP/1.1 [2-5].*")) {
          PERMITS.release(held.getAndSet(0));
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } finally {
      PERMITS.release(held.getAndSet(0));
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
