package tessera.core.store;

import java.util.Collection;
import java.util.Map;
import java.util.function.Predicate;
import tessera.protocol.Member;

/**
 * The disks that hold saved files, at one instant. Part of the snapshot that {@link Safety} judges.
 *
 * @param byHolder by the names that manifests use. One that is not here is {@link Disk#LOST}
 * @param replicationFactor how many disks must have an acknowledged update; see {@link Membership}
 * @param recentWorkers the same number, if the workers that have long been silent were drained
 * @param standIns how many controllers could take a new copy in place of a worker
 */
record Disks(Map<String, Disk> byHolder, int replicationFactor, int recentWorkers, int standIns) {
  /** Whose disk it is. */
  enum Kind {
    WORKER,
    /** It takes copies of a serving job's or a result's new files, while too few workers can. */
    CONTROLLER
  }

  /** What the leader hears of it. */
  enum State {
    READABLE,
    /** Its process answers, and cannot read it. */
    UNREADABLE,
    /** Its process is silent, and may only be restarting. */
    AWAY,
    /** Its process has been silent for long. Nothing says that the disk is gone. */
    LOST
  }

  /** How far a worker has got with a drain, or with its notice. */
  enum Departure {
    NONE,
    REQUESTED,
    /** It has been told that others have all its files, and a later verdict may not reach it. */
    MAY_EXIT,
    /** Its drain has ended, so its disk may be erased at any time. */
    RELEASED
  }

  /** One disk. {@code drained} tells a drain from notice, after which the worker may return. */
  record Disk(Kind kind, State state, Departure departure, boolean drained) {
    static final Disk AWAY = new Disk(Kind.WORKER, State.AWAY, Departure.NONE, false);
    static final Disk LOST = new Disk(Kind.WORKER, State.LOST, Departure.NONE, false);

    boolean isLive() {
      return state == State.READABLE || state == State.UNREADABLE;
    }

    boolean isLeaving() {
      return departure != Departure.NONE;
    }

    boolean mayExit() {
      return departure == Departure.MAY_EXIT || departure == Departure.RELEASED;
    }
  }

  Disk of(String holder) {
    return byHolder.getOrDefault(holder, Disk.LOST);
  }

  /** How many live workers are not drained. Like all counts here, it stops at three. */
  int workers() {
    return count(disk -> disk.kind == Kind.WORKER && !disk.drained);
  }

  /** How many of them have not given notice either. */
  int workersAfterNotices() {
    return count(disk -> disk.kind == Kind.WORKER && !disk.isLeaving());
  }

  /** How many copies the workers are to hold, once those that are away have returned. */
  int expectedWorkers() {
    return Math.max(recentWorkers, Math.max(1, workers()));
  }

  /** Whether one of these disks will still be there, if all go that have been allowed to. */
  boolean anyRemains(Collection<Member> holders) {
    return !holders.stream().map(each -> of(each.name())).allMatch(Disk::mayExit);
  }

  private int count(Predicate<Disk> counts) {
    return (int)
        byHolder.values().stream()
            .filter(disk -> disk.isLive() && counts.test(disk))
            .limit(ReplicaSet.COPIES)
            .count();
  }
}
