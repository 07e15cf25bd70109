package tessera.core.output;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.spi.FileStore;
import tessera.core.task.Scope;
import tessera.protocol.Failure;
import tessera.protocol.Volumes;
import tessera.protocol.spi.Scheduler;

/**
 * Shows other clusters that a claim's job is alive, until it is closed. Each renewal is an empty
 * file with a new name in the staging directory, so no clocks are compared and no data is written.
 */
public record Lease(Scope scope) {
  private static final Logger LOG = LoggerFactory.getLogger(Lease.class);
  private static final String RENEWAL = "_lease-";
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** A claim that is watched for this long without a renewal counts as abandoned. */
  static final Duration TERM = Duration.ofSeconds(10);

  /**
   * Starts renewing the lease of a claim that has not begun to publish.
   *
   * @param volumes without these the claim only seems to be gone
   * @param stamp differs from that of every other lease on this claim
   * @param onRevoked runs on the event loop if the claim is found to be gone
   */
  public static Lease start(
      Scheduler scheduler,
      OutputDirectory output,
      Volumes volumes,
      long stamp,
      Consumer<Failure> onRevoked) {
    Scope scope = new Scope(scheduler, onRevoked);
    String prefix = output.staging() + "/" + RENEWAL + Long.toHexString(stamp) + "-";
    scope.start("lease", () -> keepRenewing(scope, output, volumes, prefix));
    return new Lease(scope);
  }

  public void close() {
    scope.abort();
  }

  static List<String> renewalsAmong(List<FileStore.Entry> staged) {
    return staged.stream()
        .map(FileStore.Entry::name)
        .filter(name -> name.startsWith(RENEWAL))
        .toList();
  }

  private static void keepRenewing(
      Scope scope, OutputDirectory output, Volumes volumes, String prefix) {
    FileStore files = output.files();
    for (long renewal = 1; ; renewal++) {
      scope.sleep(PERIOD);
      try {
        if (files.describe(output.bin()).isEmpty()) {
          volumes.requireSame(output.location(), files.mounts());
          throw output.revoked();
        }
        files.write(prefix + renewal, new byte[0]);
        files.delete(prefix + (renewal - 1));
      } catch (IOException e) {
        LOG.debug("cannot renew the lease in {}: {}", output.staging(), e.toString());
      }
    }
  }
}
