package tessera.server.ensemble;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether two hosts are one machine. Controllers usually go by names, and the workers beside
 * them by numbers. Names are looked up in the background, and until then stand only for themselves.
 * Safe for any thread.
 */
final class MachineAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(MachineAddresses.class);
  private static final long REFRESH_NANOS = Duration.ofMinutes(1).toNanos();

  private final Map<String, Set<InetAddress>> known = new ConcurrentHashMap<>();
  private final Map<String, Long> askedNanos = new ConcurrentHashMap<>();

  boolean areOneMachine(String host, String other) {
    Set<InetAddress> others = addressesOf(other);
    return addressesOf(host).stream().anyMatch(others::contains) || host.equals(other);
  }

  /** What is known so far. */
  Set<InetAddress> addressesOf(String host) {
    known.computeIfAbsent(host, MachineAddresses::literal);
    long now = System.nanoTime();
    Long asked = askedNanos.get(host);
    if (asked == null || now - asked > REFRESH_NANOS) {
      askedNanos.put(host, now);
      Thread.ofPlatform().daemon().name("look-up-host").start(() -> lookUp(host));
    }
    return known.getOrDefault(host, Set.of());
  }

  private static Set<InetAddress> literal(String host) {
    try {
      return Set.of(InetAddress.ofLiteral(host));
    } catch (IllegalArgumentException _) {
      return Set.of();
    }
  }

  /** A machine's own name may give a loopback address, so each of its addresses stands for all. */
  private void lookUp(String host) {
    try {
      Set<InetAddress> found =
          Stream.of(InetAddress.getAllByName(host)).collect(Collectors.toSet());
      Set<InetAddress> own =
          NetworkInterface.networkInterfaces()
              .flatMap(NetworkInterface::inetAddresses)
              .collect(Collectors.toSet());
      boolean here =
          found.stream().anyMatch(each -> each.isLoopbackAddress() || own.contains(each));
      known.put(host, here ? own : found);
    } catch (IOException e) {
      LOG.debug("cannot look {} up: {}", host, e.toString());
    }
  }
}
