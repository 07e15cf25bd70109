package tessera.net;

import io.netty.channel.Channel;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.net.cluster.Credentials;
import tessera.protocol.Identity;
import tessera.protocol.spi.Scheduler;

/**
 * What applies to all of one network's connections: the limits on those that are not from nodes,
 * and the end of those whose certificate expires or is revoked.
 *
 * <p>Revocations spread by flooding. Each end of a new connection tells the other all that it
 * knows, and passes on whatever it learns later; only nodes are believed. So they reach every
 * process that is connected to the cluster by any path, whether or not there is a leader. One that
 * has had no such path first waits at its {@link TrustGate}.
 */
final class OpenConnections {
  private static final Logger LOG = LoggerFactory.getLogger(OpenConnections.class);

  /** Of handshakes, and again of clients. A thousand workers may start at once. */
  private static final int MAX_CONNECTIONS = 4096;

  private static final long MAX_CLIENT_BYTES = 256 << 20;
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration WARNING_GAP = Duration.ofHours(1);
  private static final long REFUSAL_REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);

  final Credentials credentials;
  final ClientInbox inbox;
  final TrustGate gate;
  final Set<FramedConnection> authenticated = ConcurrentHashMap.newKeySet();

  /** Accepted connections whose peer has yet to show a certificate. */
  volatile ConnectionLimiter handshakes = handshakesUpTo(MAX_CONNECTIONS);

  /** The connections that were handed to the HTTP API with credentials that were still good. */
  private final Map<Channel, Identity> httpClients = new ConcurrentHashMap<>();

  final ConnectionLimiter clients =
      new ConnectionLimiter(MAX_CONNECTIONS, MAX_CLIENT_BYTES, System::nanoTime);

  volatile @Nullable HttpAcceptor http;
  volatile boolean listens;

  /** Why this process is locked out, as of the last look for credentials that replace its own. */
  volatile Optional<String> refusal;

  private final Scheduler scheduler;

  private final Consumer<List<Long>> spreading = this::spread;
  private final AtomicLong nextRefusalReport = new AtomicLong(System.nanoTime());
  private volatile Instant nextWarning = Instant.MIN;
  private final AtomicBoolean reloading = new AtomicBoolean();

  private volatile boolean closed;

  OpenConnections(Scheduler scheduler, Credentials credentials) {
    this.scheduler = scheduler;
    this.credentials = credentials;
    refusal = credentials.refusal();
    inbox = new ClientInbox(scheduler);
    gate = new TrustGate(scheduler, credentials);
    credentials.revoked().addListener(spreading);
    scheduler.schedule(CHECK_PERIOD, this::check);
  }

  /** Their number is limited here, and the bytes of each by its {@link HandshakeLimit}. */
  static ConnectionLimiter handshakesUpTo(int count) {
    return new ConnectionLimiter(count, Long.MAX_VALUE, System::nanoTime);
  }

  /** A client whose credentials have lapsed already stays until it has been told so in words. */
  void addHttp(Channel channel, Identity client) {
    if (!credentials.hasLapsed(client)) {
      httpClients.put(channel, client);
      var unused = channel.closeFuture().addListener(closing -> httpClients.remove(channel));
    }
  }

  void remove(FramedConnection connection) {
    // A node on a large cluster may dial only its relays, and would then never hear a majority.
    if (authenticated.remove(connection) && authenticated.isEmpty() && !listens) {
      gate.cutOff();
    }
    handshakes.remove(connection);
    clients.remove(connection);
  }

  /** Peers dial again several times a second, so most refusals go unreported. */
  void refused(String reason) {
    long due = nextRefusalReport.get();
    long now = System.nanoTime();
    if (now - due >= 0 && nextRefusalReport.compareAndSet(due, now + REFUSAL_REPORT_NANOS)) {
      LOG.warn(
          "no connection with {}",
          credentials.refusal().map(own -> reason + "; " + own).orElse(reason));
    }
  }

  void close() {
    closed = true;
    credentials.revoked().removeListener(spreading);
  }

  private void spread(List<Long> serials) {
    authenticated.forEach(connection -> connection.announceRevoked(serials));
    closeLapsed();
    if (serials.contains(credentials.identity().serial())) {
      startReload();
    }
  }

  private void closeLapsed() {
    authenticated.forEach(FramedConnection::closeIfLapsed);
    httpClients.forEach(
        (channel, client) -> {
          if (credentials.hasLapsed(client)) {
            var unused = channel.close();
          }
        });
  }

  private void check() {
    if (closed) {
      return;
    }
    closeLapsed();
    authenticated.forEach(FramedConnection::closeIfHeldForLong);
    startReload();
    scheduler.schedule(CHECK_PERIOD, this::check);
  }

  /** On a task, because the folder may be on a shared file system that hangs. */
  private void startReload() {
    if (reloading.compareAndSet(false, true)) {
      scheduler.start("reload-credentials", this::reload);
    }
  }

  private void reload() {
    try {
      credentials.reload();
      refusal = credentials.refusal();
      Identity own = credentials.identity();
      Instant now = Instant.now();
      boolean due = own.expiresSoon(now) || refusal.isPresent();
      if (due && own.isNode() && now.isAfter(nextWarning)) {
        nextWarning = now.plus(WARNING_GAP);
        LOG.warn(refusal.orElse("the credentials in use expire at " + own.expiry()));
      }
    } catch (OutOfMemoryError e) {
      // In an executor, the job may have filled the heap. The next check tries again.
    } finally {
      reloading.set(false);
    }
  }
}
