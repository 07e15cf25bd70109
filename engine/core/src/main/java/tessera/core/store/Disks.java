package tessera.core.store;

import java.util.Collection;
import java.util.Map;
import java.util.function.Predicate;
import tessera.protocol.Member;

/**
 * The disks that hold saved files, at one instant. Part of the snapshot that {@link Safety} judges.
 *
 * @param byHolder by the names that manifests use. One that is not here is {@link Disk#LOST}
 * @param replicationFactor how many disks must have what is confirmed; see {@link Membership}
 * @param standIns how many controllers could take a new copy in place of a worker
 */
record Disks(Map<String, Disk> byHolder, int replicationFactor, int standIns) {
  /** Whose disk it is. */
  enum Kind {
    WORKER,
    /** It takes copies of what cannot be computed again, while too few workers can. */
    CONTROLLER
  }

  /** What the leader hears of it. */
  enum State {
    SOUND,
    /** It can be read, but has lately refused a copy, or taken too long over one. */
    UNWRITABLE,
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
    static final Disk GIVEN_UP = new Disk(Kind.WORKER, State.LOST, Departure.REQUESTED, true);

    boolean isLive() {
      return state != State.AWAY && state != State.LOST;
    }

    boolean isStayingWorker() {
      return kind == Kind.WORKER && !drained;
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
    return count(Disk::isLive);
  }

  /** How many of them take writes. */
  int writableWorkers() {
    return count(disk -> disk.state == State.SOUND);
  }

  /** How many of them have not given notice. */
  int workersAfterNotices() {
    return count(disk -> disk.isLive() && !disk.isLeaving());
  }

  /** How many copies the workers are to hold, once those that are away have returned. */
  int expectedWorkers() {
    int recent = Math.min(replicationFactor, count(disk -> disk.state != State.LOST));
    return Math.max(recent, Math.max(1, workers()));
  }

  /** Whether one of these disks will still be there, if all go that have been allowed to. */
  boolean anyRemains(Collection<Member> holders) {
    return !holders.stream().map(each -> of(each.name())).allMatch(Disk::mayExit);
  }

  private int count(Predicate<Disk> counts) {
    return (int)
        byHolder.values().stream()
            .filter(disk -> disk.isStayingWorker() && counts.test(disk))
            .limit(ReplicaSet.COPIES)
            .count();
  }
}
