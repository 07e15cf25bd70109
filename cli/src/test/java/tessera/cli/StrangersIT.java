package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Client;
import tessera.client.TableClient;
import tessera.net.cluster.FreePorts;
import tessera.protocol.Status;

/**
 * At every port, a peer without credentials has a deadline and a bound on bytes, and holds up
 * nobody. The ports are those that the kernel lists for the cluster's processes, so a new one is
 * tested too.
 */
class StrangersIT {
  private static final String LISTENING = "0A";

  /** The start of a TLS record of 16 KiB, and in it that of a hello of 16 MiB. */
  private static final byte[] HELLO = {0x16, 3, 1, 0x40, 0, 1, -1, -1, -1};

  @TempDir Path work;

  @Test
  void noPortKeepsAStrangerOrLetsItHoldUpAClient() throws Exception {
    assumeTrue(Files.exists(Path.of("/proc/net/tcp")), "needs Linux");
    try (TestCluster cluster = new TestCluster(work, 1, 3)) {
      int frontier = FreePorts.take(1).getFirst();
      Path certificate = work.resolve("certificate.pem");
      Path key = work.resolve("key.pem");
      FrontierIT.selfSign(certificate, key);
      List<Object> tls =
          List.of("--tls-certificate", certificate, "--tls-key", key, "--tls-clients", certificate);
      cluster.start("run", "frontier", "--port", frontier, tls, "--detach").succeeds();
      cluster.start("run", "counters", "--name", "counters", "--detach").succeeds();
      TableClient counts = cluster.client().table("counters", "counts");
      Client.await(counts.update(1, 1));
      Set<Integer> ports = portsOf(cluster.client().status());
      // Each controller has at least four, and a worker, an executor and a gateway one each.
      assertThat(ports).contains(frontier).hasSizeGreaterThanOrEqualTo(3 * 4 + 3);

      List<CompletableFuture<Void>> dribbles = new ArrayList<>();
      for (int port : ports) {
        dribbles.add(CompletableFuture.runAsync(() -> dribble(port), Thread::startVirtualThread));
      }
      // A new process, which has to make a connection of its own.
      cluster.start("table", "update", "counters", "counts", 1, 1).succeeds();
      eventually().until(() -> dribbles.stream().allMatch(CompletableFuture::isDone));

      byte[] record = Arrays.copyOf(HELLO, 5 + (1 << 14));
      byte[] requestLine = "a".repeat(1 << 14).getBytes(StandardCharsets.US_ASCII);
      for (int port : ports) {
        assertThat(bytesTaken(port, record)).as("TLS at %d", port).isLessThan(1 << 20);
        assertThat(bytesTaken(port, requestLine)).as("text at %d", port).isLessThan(1 << 20);
      }
      assertThat(Client.await(counts.get(1))).isEqualTo(OptionalLong.of(2));
    }
  }

  private static Set<Integer> portsOf(Status status) throws IOException {
    List<ProcessHandle> processes =
        Stream.concat(
                status.controllers().stream().map(Status.ControllerInfo::pid),
                status.workers().stream().map(Status.Worker::pid))
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .flatMap(node -> Stream.concat(Stream.of(node), node.descendants()))
            .toList();
    Set<String> open = new HashSet<>();
    for (ProcessHandle process : processes) {
      try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
        descriptors.forEach(descriptor -> open.add(targetOf(descriptor)));
      } catch (IOException _) {
        // An idle child has ended.
      }
    }
    Set<Integer> ports = new TreeSet<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] fields = line.strip().split(" +", -1);
        if (fields[3].equals(LISTENING) && open.contains("socket:[" + fields[9] + "]")) {
          ports.add(Integer.parseInt(fields[1].substring(fields[1].indexOf(':') + 1), 16));
        }
      }
    }
    return ports;
  }

  private static String targetOf(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException _) {
      return "closed";
    }
  }

  /** Sends a record too slowly ever to end it, and returns once the connection is closed. */
  private static void dribble(int port) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(300);
      socket.getOutputStream().write(HELLO, 0, 5);
      while (staysOpenAfter(new byte[1], socket)) {}
    } catch (IOException _) {
      // A follower refuses connections at its replication port.
    }
  }

  private static long bytesTaken(int port, byte[] chunk) {
    long sent = 0;
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(100);
      while (sent < 1 << 20 && staysOpenAfter(chunk, socket)) {
        sent += chunk.length;
      }
    } catch (IOException _) {
      // Refused.
    }
    return sent;
  }

  private static boolean staysOpenAfter(byte[] bytes, Socket socket) {
    try {
      socket.getOutputStream().write(bytes);
      return socket.getInputStream().read(new byte[1 << 12]) >= 0;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }
}
