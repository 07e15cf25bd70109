package tessera.node.ensemble;

import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import tessera.node.cluster.Credentials;
import tessera.node.net.ClusterKey;
import tessera.node.net.ClusterTrust;
import tessera.node.net.Tls;

/** What ZooKeeper reads only from system properties; hence one embedded member to a process. */
public final class ZooKeeperSettings {
  static final int TICK_MILLIS = 100;

  /** A member that is silent for this long is given up. Most of a takeover is this wait. */
  static final int SILENCE_TICKS = 20;

  static final int CATCH_UP_TICKS = 50;

  private static volatile @Nullable Credentials credentials;

  private ZooKeeperSettings() {}

  static void apply(Credentials clusterCredentials) {
    credentials = clusterCredentials;
    set("admin.enableServer", "false");
    set("ssl.quorum.context.supplier.class", Context.class.getName());
    set("ssl.quorum.enabledProtocols", Tls.PROTOCOL);
    set("ssl.quorum.clientAuth", "need");
    // A peer is known by the cluster's certificate, which names no host.
    set("ssl.quorum.hostnameVerification", "false");
    // Catching up from the leader's log loses writes when that log has a gap; see DataDirectory.
    set("forceSnapshotSync", "true");
    set("preAllocSize", "1024");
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

  private static Credentials credentials() {
    return Objects.requireNonNull(credentials);
  }

  /** ZooKeeper makes this by its name. */
  public static final class Context implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      try {
        SSLContext context = SSLContext.getInstance(Tls.PROTOCOL);
        context.init(
            new KeyManager[] {new ClusterKey(credentials())},
            new TrustManager[] {new ClusterTrust(credentials())},
            null);
        return context;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("this JDK has no " + Tls.PROTOCOL, e);
      }
    }
  }
}
