package tessera.server.ensemble;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.server.util.ZxidUtils;
import tessera.core.spi.MetadataStore.Copies;

/**
 * Makes a committed write wait until three disks have it, or every member that is up. ZooKeeper
 * itself stops counting at a majority, which is three only of five members. The members that are
 * awaited are like Kafka's in-sync replicas: one joins them by acknowledging a write, and leaves
 * when its connection ends or it is too slow. Even then it is awaited until its lease is over; see
 * {@link WriteLeases}. Safe for any thread.
 */
final class Acknowledgements {
  /** ZooKeeper gives a follower up a little sooner. It never gives up the leader's own disk. */
  static final Duration PATIENCE =
      Duration.ofMillis(ZooKeeperSettings.TICK_MILLIS * (ZooKeeperSettings.SILENCE_TICKS + 5));

  private final long[] logged;
  private final BitSet awaited = new BitSet();
  private BitSet holders = new BitSet();
  private final Map<Integer, Long> leaseEndNanos = new HashMap<>();

  /** The last transaction that was awaited. */
  private long latest;

  private long departures;
  private boolean insisting;

  Acknowledgements(int members) {
    logged = new long[members];
  }

  /** The member has forced its log up to this transaction. */
  synchronized void logged(int member, long zxid) {
    logged[member] = Math.max(logged[member], zxid);
    // One that joins first acknowledges the epoch, and may still be catching up then.
    if (ZxidUtils.getCounterFromZxid(zxid) != 0) {
      awaited.set(member);
    }
    notifyAll();
  }

  synchronized void disconnected(int member) {
    awaited.clear(member);
    notifyAll();
  }

  /**
   * Promises a member that for a while no write counts as done without it. A leader refuses if it
   * lacks one already.
   */
  synchronized boolean lease(int member, boolean leading) {
    if (leading) {
      if (logged[member] < latest) {
        return false;
      }
      holders.set(member);
    }
    leaseEndNanos.put(member, System.nanoTime() + WriteLeases.LENGTH.toNanos());
    return true;
  }

  /** The member's process has ended, and has taken its lease with it. */
  synchronized void ended(int member) {
    leaseEndNanos.remove(member);
    notifyAll();
  }

  /** From now on no write is done before three disks have it, whoever leaves. */
  synchronized void insistOnThree() {
    insisting = true;
  }

  /** Waits until a committed transaction may count as done. If it still may not, returns false. */
  synchronized boolean await(long zxid, Duration patience) throws InterruptedException {
    latest = zxid;
    long deadline = System.nanoTime() + patience.toNanos();
    while (holdersOf(zxid).cardinality() < Copies.ENOUGH
        && (insisting || awaited.stream().anyMatch(member -> logged[member] < zxid))) {
      long nanos = deadline - System.nanoTime();
      if (nanos <= 0 && insisting) {
        return false;
      } else if (nanos <= 0) {
        awaited.and(holdersOf(zxid));
      } else {
        TimeUnit.NANOSECONDS.timedWait(this, nanos);
      }
    }
    for (long nanos = leaseNanosLeft(zxid); nanos > 0; nanos = leaseNanosLeft(zxid)) {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    }
    if (insisting && holdersOf(zxid).cardinality() < Copies.ENOUGH) {
      return false;
    }
    BitSet now = holdersOf(zxid);
    departures += holders.stream().allMatch(now::get) ? 0 : 1;
    holders = now;
    return true;
  }

  /** As of the last transaction that was awaited. A single member hears no acknowledgements. */
  synchronized Copies copies() {
    return new Copies(Math.max(1, holders.cardinality()), logged.length, departures);
  }

  private long leaseNanosLeft(long zxid) {
    return leaseEndNanos.entrySet().stream()
        .filter(lease -> logged[lease.getKey()] < zxid)
        .mapToLong(lease -> lease.getValue() - System.nanoTime())
        .max()
        .orElse(0);
  }

  private BitSet holdersOf(long zxid) {
    BitSet members = new BitSet();
    for (int member = 0; member < logged.length; member++) {
      members.set(member, logged[member] >= zxid);
    }
    return members;
  }
}
