package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.net.ClusterKey;
import tessera.net.ClusterTrust;
import tessera.net.LoopScheduler;
import tessera.net.Tls;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.Credentials;
import tessera.protocol.Role;

@Timeout(60)
@Tag("slow")
class QuorumTlsTest {
  @TempDir Path work;

  @Test
  void revokedNodeLosesItsSocketAndCannotResumeItsSession() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.createLocal(work.resolve("cluster"), 1, "");
    cluster.grant("stolen", Role.NODE, Duration.ofDays(1), work.resolve("stolen"));
    Credentials stolen = ClusterDirectory.open(work.resolve("stolen")).credentials();
    SSLContext thief = contextOf(stolen);
    QuorumTls tls = new QuorumTls(cluster.credentials());
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var factory = tls.newContext().getServerSocketFactory();
    try (LoopScheduler scheduler = new LoopScheduler(Throwable::printStackTrace);
        SSLServerSocket server = (SSLServerSocket) factory.createServerSocket(0, 5, loopback)) {
      server.setNeedClientAuth(true);
      Thread.startVirtualThread(() -> echo(server));
      tls.watch(scheduler);
      // The socket that is reset has a context of its own: a reset would spoil this session.
      try (Socket earlier =
          thief.getSocketFactory().createSocket(loopback, server.getLocalPort())) {
        assertThat(echoes(earlier)).isTrue();
      }
      try (Socket first =
          contextOf(stolen).getSocketFactory().createSocket(loopback, server.getLocalPort())) {
        assertThat(echoes(first)).isTrue();
        cluster.credentials().revoked().addAll(List.of(stolen.identity().serial()));
        assertThat(readOrEnd(first)).isEqualTo(-1);
      }
      try (Socket second = thief.getSocketFactory().createSocket(loopback, server.getLocalPort())) {
        assertThat(echoes(second)).isFalse();
      }
    }
  }

  private static SSLContext contextOf(Credentials own) throws Exception {
    SSLContext context = SSLContext.getInstance(Tls.PROTOCOL);
    context.init(
        new KeyManager[] {new ClusterKey(own)},
        new TrustManager[] {ClusterTrust.ofNodes(own)},
        null);
    return context;
  }

  private static void echo(SSLServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.getInputStream().transferTo(socket.getOutputStream());
      } catch (IOException _) {
        // Refused, or closed.
      }
    }
  }

  private static boolean echoes(Socket socket) {
    try {
      socket.getOutputStream().write(7);
    } catch (IOException _) {
      return false;
    }
    return readOrEnd(socket) == 7;
  }

  private static int readOrEnd(Socket socket) {
    try {
      return socket.getInputStream().read();
    } catch (IOException _) {
      return -1;
    }
  }
}
