package tessera.server.ensemble;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * The connections to one of ZooKeeper's ports whose peers have yet to show a certificate. ZooKeeper
 * limits only each read, so a byte a second would keep one for ever. The JDK bounds what each can
 * make this process hold, at 32 KiB for a message of the handshake. Safe for any thread.
 */
final class Handshakes {
  static final int MOST = 512;
  static final Duration DEADLINE = Duration.ofSeconds(10);

  private record Begun(InetAddress from, long nanos) {}

  private final LongSupplier clock;

  /** Oldest first. */
  private final Map<Socket, Begun> open = new LinkedHashMap<>();

  Handshakes(LongSupplier clock) {
    this.clock = clock;
  }

  /** If there are too many, the address that has most loses its oldest. */
  synchronized void begin(Socket socket) {
    open.put(socket, new Begun(socket.getInetAddress(), clock.getAsLong()));
    if (open.size() > MOST) {
      Map<InetAddress, Integer> counts = new HashMap<>();
      open.values().forEach(each -> counts.merge(each.from, 1, Integer::sum));
      int most = counts.values().stream().mapToInt(count -> count).max().orElseThrow();
      open.entrySet().stream()
          .filter(each -> counts.getOrDefault(each.getValue().from, 0) == most)
          .map(Map.Entry::getKey)
          .findFirst()
          .ifPresent(this::drop);
    }
  }

  /** The peer is a node, or has gone. */
  synchronized void end(Socket socket) {
    open.remove(socket);
  }

  synchronized void dropOverdue() {
    long now = clock.getAsLong();
    List<Socket> overdue =
        open.entrySet().stream()
            .filter(each -> now - each.getValue().nanos > DEADLINE.toNanos())
            .map(Map.Entry::getKey)
            .toList();
    overdue.forEach(this::drop);
  }

  synchronized void dropAll() {
    List.copyOf(open.keySet()).forEach(this::drop);
  }

  private void drop(Socket socket) {
    open.remove(socket);
    Thread.startVirtualThread(() -> close(socket));
  }

  private static void close(Socket socket) {
    try (socket) {
      // Or closing would wait for a write that the peer does not read.
      socket.setSoLinger(true, 0);
    } catch (IOException e) {
      LoggerFactory.getLogger(Handshakes.class).debug("cannot close a socket: {}", e.toString());
    } catch (NullPointerException _) {
      // ZooKeeper's socket has no delegate for an instant, while it changes over to TLS.
      Thread.startVirtualThread(() -> close(socket));
    }
  }
}
