package tessera.server.ensemble;

import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tessera.net.Tls;

/** What ZooKeeper reads only from system properties; hence one embedded member to a process. */
public final class ZooKeeperSettings {
  static final int TICK_MILLIS = 100;

  /** A member that is silent for this long is given up. Most of a takeover is this wait. */
  static final int SILENCE_TICKS = 20;

  /** For each step of forming a quorum. Sending a snapshot may take longer, if it advances. */
  static final int CATCH_UP_TICKS = 50;

  /** The slowest disk that is waited for, while it takes a snapshot. */
  static final int SNAPSHOT_BYTES_PER_TICK = 400 << 10;

  /** How much of a log is allocated at a time. */
  static final int LOG_STEP_KIB = 1024;

  private static volatile @Nullable QuorumTls tls;

  private ZooKeeperSettings() {}

  static void apply(QuorumTls quorumTls) {
    tls = quorumTls;
    set("admin.enableServer", "false");
    set("ssl.quorum.context.supplier.class", Context.class.getName());
    set("ssl.quorum.enabledProtocols", Tls.PROTOCOL);
    set("ssl.quorum.clientAuth", "need");
    // A peer is known by its certificate, which names no host.
    set("ssl.quorum.hostnameVerification", "false");
    // Catching up from the leader's log loses writes when that log has a gap; see DataDirectory.
    set("forceSnapshotSync", "true");
    set("preAllocSize", String.valueOf(LOG_STEP_KIB));
    // A few logs of this size are kept, and a job that serves writes a manifest many times a
    // second.
    set("snapSizeLimitInKb", "16384");
    set("cnxTimeout", "2000");
    set("fastleader.maxNotificationInterval", "800");
    set("leaderConnectDelayDuringRetryMs", "50");
    // Closing TLS to a paused peer blocks, and would hold up the election that replaces it.
    set("learner.closeSocketAsync", "true");
    set("leader.closeSocketAsync", "true");
  }

  private static void set(String name, String value) {
    System.setProperty("zookeeper." + name, value);
  }

  /** ZooKeeper makes this by its name. */
  public static final class Context implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return Objects.requireNonNull(tls).newContext();
    }
  }
}
