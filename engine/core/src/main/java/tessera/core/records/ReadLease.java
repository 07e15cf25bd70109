package tessera.core.records;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.LoggerFactory;
import tessera.core.records.RecordDirectory.Owner;
import tessera.core.spi.Environment;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;

/**
 * The right to answer reads while the store is away (a lease, as in Gray and Cheriton, SOSP 1989).
 * A cluster that cannot reach its store cannot tell whether it has been replaced. So whoever takes
 * the records over waits until the lease must have ended, and each sight of the store renews it.
 *
 * <p>Standbys look too, so that one which is elected during an outage has a lease by its own steady
 * clock. Runs on the event loop.
 */
public final class ReadLease {
  /** Trades reads during an outage against the time to start from the store. */
  public static final Duration LENGTH = Duration.ofSeconds(30);

  /** With slack for clocks that run at different rates. */
  static final Duration SUCCESSORS_WAIT = LENGTH.plusSeconds(2);

  private static final int LOOK_TICKS = 5 * Ticks.PER_SECOND;

  /** {@code nanos} is when the look began. */
  private record Sight(String location, Owner owner, long nanos) {}

  /** The two clocks are read one after the other, and one is coarse. */
  private static final long JITTER_NANOS = Duration.ofMillis(500).toNanos();

  private final Environment environment;
  private final Scope scope;
  private Optional<Sight> last = Optional.empty();
  private long ticks;
  private boolean looking;
  private long dateOffsetNanos;
  private long suspendedNanos;

  public ReadLease(Environment environment) {
    this.environment = environment;
    dateOffsetNanos =
        environment.scheduler().unixMillis() * 1_000_000 - environment.scheduler().nowNanos();
    scope =
        new Scope(
            environment.scheduler(),
            failure -> LoggerFactory.getLogger(ReadLease.class).warn(failure.message()));
  }

  /**
   * The time by which leases run out, on any thread. The steady clock may stand still while the
   * machine is suspended, so whatever the date jumps ahead of it counts too.
   */
  synchronized long nowNanos() {
    long steady = environment.scheduler().nowNanos();
    long offset = environment.scheduler().unixMillis() * 1_000_000 - steady;
    suspendedNanos += offset - dateOffsetNanos > JITTER_NANOS ? offset - dateOffsetNanos : 0;
    dateOffsetNanos = offset;
    return steady + suspendedNanos;
  }

  /** Takes the cluster's store, or nothing, and the name of its records. */
  public void tick(String store, String name) {
    if (++ticks % LOOK_TICKS == 0 && !store.isEmpty() && !looking) {
      looking = true;
      var records = new RecordDirectory(environment.files(), store, name);
      scope.start("renew-read-lease", () -> look(records), () -> looking = false);
    }
  }

  /** On a task. */
  private void look(RecordDirectory records) {
    long nanos = nowNanos();
    try {
      // Without its mount, a store only seems to have no owner.
      records.owner().ifPresent(owner -> scope.post(() -> saw(records, owner, nanos)));
    } catch (IOException | RuntimeException _) {
      // The lease runs out, and the leader says what ails the store.
    }
  }

  /** A request that began at that time has found this owner. */
  void saw(RecordDirectory records, Owner owner, long nanos) {
    if (last.filter(sight -> sight.nanos - nanos > 0).isEmpty()) {
      last = Optional.of(new Sight(records.location(), owner, nanos));
    }
  }

  /** Whether the records had this owner at some time since then. */
  boolean sawSince(RecordDirectory records, Owner owner, long nanos) {
    return last.filter(sight -> sight.location.equals(records.location()))
        .filter(sight -> sight.owner.equals(owner) && sight.nanos - nanos > 0)
        .isPresent();
  }
}
