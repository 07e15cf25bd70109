package tessera.server;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import tessera.net.cluster.ClusterDirectory;

/**
 * The cluster's {@code store} setting, which {@code cluster up} may change while a controller runs.
 * A thread of its own reads it, because the directory may be on a file system that hangs.
 */
final class DefaultStore implements Supplier<String> {
  private static final Duration PERIOD = Duration.ofMillis(200);

  private volatile String location = "";

  static DefaultStore follow(ClusterDirectory cluster) {
    DefaultStore store = new DefaultStore();
    store.location = cluster.store();
    Thread.ofPlatform().daemon().name("follow-store").start(() -> store.reread(cluster));
    return store;
  }

  private void reread(ClusterDirectory cluster) {
    while (true) {
      LockSupport.parkNanos(PERIOD.toNanos());
      cluster.rereadStore().ifPresent(found -> location = found);
    }
  }

  @Override
  public String get() {
    return location;
  }
}
