package tessera.frontier.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class LocalUsersTest {
  @TempDir Path work;

  @Test
  void anotherUserIsServedOnlyOnceListed() throws Exception {
    LocalUsers users = new LocalUsers(work.resolve("frontier-users"), work);
    FrontierServer.Gate gate =
        (crawler, gateway) -> {
          copySocketsAsThoseOf("54321");
          return users.refusal(crawler, gateway);
        };
    try (Stubs stubs = new Stubs(new FakeFrontier(1), gate, FrontierServer.Limits.DEFAULT)) {
      assertThatThrownBy(stubs::get).hasMessageContainingAll("PERMISSION_DENIED", "the line 54321");

      Files.writeString(users.listed(), "5432\n54321\n");

      stubs.put(Stubs.discovered("http://a/"));
      assertThat(stubs.get()).containsExactly("http://a/");
    }
  }

  @Test
  void ownSocketIsAdmittedButAClosedOneIsNotTakenForRoots() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var gateway = (InetSocketAddress) server.getLocalSocketAddress();
      InetSocketAddress crawler;
      try (Socket socket = SocketChannel.open(StandardProtocolFamily.INET).socket()) {
        socket.connect(gateway);
        crawler = (InetSocketAddress) socket.getLocalSocketAddress();
        assertThat(LocalUsers.of(work).refusal(crawler, gateway)).isEmpty();
      }
      assertThatThrownBy(() -> LocalUsers.of(work).refusal(crawler, gateway))
          .hasMessageContaining("no user");
    }
  }

  @Test
  void withoutProcAnUnknownUserIsNotAdmitted() {
    var nobody = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    LocalUsers users = new LocalUsers(work.resolve("frontier-users"), work);
    assertThatThrownBy(() -> users.refusal(nobody, nobody)).isInstanceOf(IOException.class);
  }

  /** Reads each table several times, because a reading may leave out a line. */
  private void copySocketsAsThoseOf(String user) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (int reading = 0; reading < 5; reading++) {
      for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
        lines.append(Files.exists(table) ? Files.readString(table) : "");
      }
    }
    Files.writeString(
        Files.createDirectories(work.resolve("net")).resolve("tcp"),
        lines.toString().replaceAll("(?m)^( *(?:\\S+ +){7})\\d+", "$1 " + user));
  }
}
