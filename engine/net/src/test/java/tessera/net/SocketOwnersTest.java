package tessera.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a system without {@code /proc}. */
class SocketOwnersTest {
  @TempDir Path work;

  @Test
  void lsofTellsTheServersOwnUserFromOthersAndWhomItDoesNotShowIsUnknown() throws IOException {
    Path lsof =
        Files.writeString(
            work.resolve("lsof"),
            """
            #!/bin/sh
            echo 'p10
            u501
            n127.0.0.1:7300->127.0.0.1:5001
            n127.0.0.1:7300->127.0.0.1:5002
            n127.0.0.1:7300->127.0.0.1:5003
            p11
            u501
            n127.0.0.1:5001->127.0.0.1:7300
            p12
            u502
            n127.0.0.1:5002->127.0.0.1:7300'
            """);
    Files.setPosixFilePermissions(lsof, PosixFilePermissions.fromString("rwx------"));
    SocketOwners owners = new SocketOwners(work, lsof.toString());

    assertThat(owners.strangerAt(at(5001), at(7300))).isEmpty();
    assertThat(owners.strangerAt(at(5002), at(7300))).contains("502");
    assertThatIOException().isThrownBy(() -> owners.strangerAt(at(5003), at(7300)));
  }

  private static InetSocketAddress at(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
