package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.frontier.grpc.Stubs.discovered;

import crawlercommons.urlfrontier.URLFrontierGrpc;
import crawlercommons.urlfrontier.Urlfrontier.AckMessage;
import crawlercommons.urlfrontier.Urlfrontier.QueueWithinCrawlParams;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The gateway's pings are held up on their way to a crawler, which goes on sending. */
@Timeout(120)
class UnansweredPingsTest {
  private static final int FRAME_HEADER_BYTES = 9;
  private static final int PING = 6;

  private final BlockingQueue<byte[]> heldPings = new LinkedBlockingQueue<>();

  @Test
  void deferredItemsOfAStreamShareOnePingAndAreSavedOnceItIsAnswered() throws Exception {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (Stubs gateway = new Stubs(new FakeFrontier(1));
        ServerSocket path = new ServerSocket(0, 1, host)) {
      gateway.api.deleteQueue(QueueWithinCrawlParams.newBuilder().setKey("deleted").build());
      ManagedChannel crawler =
          Grpc.newChannelBuilderForAddress(
                  host.getHostAddress(), path.getLocalPort(), InsecureChannelCredentials.create())
              .build();
      var stream = URLFrontierGrpc.newBlockingV2Stub(crawler).putURLs();
      try (Socket near = path.accept();
          Socket far = new Socket(host, gateway.server.port())) {
        Thread.startVirtualThread(() -> carry(near, far));
        Thread.startVirtualThread(() -> carryAllButPings(far, near));

        for (int i = 0; i < 20; i++) {
          stream.write(discovered("http://deleted/" + i));
          stream.write(discovered("http://other/" + i));
          assertThat(stream.read().getID()).isEqualTo("http://other/" + i);
        }
        byte[] first = heldPings.take();
        assertThat(heldPings).isEmpty();

        Thread answering = Thread.startVirtualThread(() -> passPingsOn(first, near));
        for (int i = 0; i < 20; i++) {
          assertThat(stream.read().getStatus()).isEqualTo(AckMessage.Status.OK);
        }
        answering.interrupt();
        assertThat(gateway.get()).hasSize(40);
      } finally {
        crawler.shutdownNow();
      }
    }
  }

  private static void carry(Socket from, Socket to) {
    try {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // The test is over.
    }
  }

  private void carryAllButPings(Socket from, Socket to) {
    try {
      DataInputStream frames = new DataInputStream(from.getInputStream());
      while (true) {
        int lengthAndType = frames.readInt();
        byte[] frame = new byte[FRAME_HEADER_BYTES + (lengthAndType >>> 8)];
        ByteBuffer.wrap(frame).putInt(lengthAndType);
        frames.readFully(frame, 4, frame.length - 4);
        // A ping without flags is no answer, and those of gRPC itself carry positive numbers.
        if (frame[3] == PING && frame[4] == 0 && frame[FRAME_HEADER_BYTES] < 0) {
          heldPings.add(frame);
        } else {
          write(frame, to);
        }
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private void passPingsOn(byte[] first, Socket to) {
    try {
      for (byte[] ping = first; ; ping = heldPings.take()) {
        write(ping, to);
      }
    } catch (IOException | InterruptedException _) {
      // The test is over.
    }
  }

  private synchronized void write(byte[] frame, Socket to) throws IOException {
    to.getOutputStream().write(frame);
  }
}
