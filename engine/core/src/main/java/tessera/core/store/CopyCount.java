package tessera.core.store;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.store.Manifest.SavedFile;
import tessera.core.task.Ticks;
import tessera.protocol.Member;
import tessera.protocol.SavedFileName;

/**
 * The rule for counting copies: how many a file needs, and which of them count. Checkpoints,
 * published tables and repairs all ask here. Runs on the event loop.
 *
 * <ul>
 *   <li>A file <em>needs</em> three copies, or one on every worker of a smaller {@link Membership}.
 *       It does not matter which workers run the job, whose disks work, or who can be reached just
 *       now: rather than save with fewer copies, a job waits.
 *   <li>What can be computed again does not wait for a worker that is absent. It gets a copy on
 *       every live worker, up to three, and the rest from {@link Repair}.
 *   <li>A copy is <em>bad</em> once its holder has failed to read it, and while the holder cannot
 *       read its disk at all.
 *   <li>A copy is <em>readable</em> if its holder is alive and it is not bad.
 *   <li>What cannot be undone needs more than that: see {@link Presence}.
 *   <li>A file is <em>safe</em>, so that something may be confirmed on top of it, if it has the
 *       copies that it needs without the bad ones, and two of them are readable. An absent worker's
 *       disk has not been lost, and {@link Repair} replaces its copies meanwhile.
 * </ul>
 */
final class CopyCount {
  /** After a restart of everything, workers get this long to find the controller again. */
  private static final int STARTUP_TICKS = 8 * Ticks.PER_SECOND;

  private final Store store;
  private final Set<Member> unreadableDisks = new HashSet<>();

  CopyCount(Store store) {
    this.store = store;
  }

  /** Returns whether that is news. */
  boolean setUnreadable(Member worker, boolean unreadable) {
    return unreadable ? unreadableDisks.add(worker) : unreadableDisks.remove(worker);
  }

  void forgetDeadWorkers() {
    unreadableDisks.removeIf(worker -> !store.failureDetector.isAlive(worker));
  }

  /** How many copies a file needs. A worker counts from its first heartbeat. */
  int needed() {
    return Math.max(store.membership.copies(), possible());
  }

  /** How many the live workers could hold. */
  int possible() {
    Stream<Member> staying = store.failureDetector.workers().stream().filter(store::isStaying);
    return Math.clamp(staying.limit(ReplicaSet.COPIES).count(), 1, ReplicaSet.COPIES);
  }

  /** How many the workers that are not leaving could hold, which may be none. */
  int possibleAfterNotices() {
    return (int)
        store.failureDetector.workers().stream()
            .filter(worker -> !store.health.isLeaving(worker))
            .limit(ReplicaSet.COPIES)
            .count();
  }

  private boolean isStartingUp() {
    return store.clock.now() < STARTUP_TICKS;
  }

  /** Whether a new copy on the worker's disk would count. */
  boolean canHold(Member worker) {
    return !unreadableDisks.contains(worker);
  }

  /** Whether a new file on these workers would outlive those that have been excused. */
  boolean outlivesExcused(List<Member> targets) {
    return !targets.stream().allMatch(store.health::isExcused);
  }

  /** Whether a new copy is likely to reach the worker's disk. */
  boolean isGoodTarget(Member worker) {
    return !store.health.shouldStorageAvoid(worker);
  }

  /**
   * What is known of one copy. A worker may take its disk away only if another copy is present, and
   * data is given up only if every copy is absent.
   */
  enum Presence {
    /** Its holder's process has written it, or has compared it with its checksums. */
    PRESENT,
    /** Its holder has looked for it, and not found it whole. */
    ABSENT,
    /** Its holder is away, cannot read its disk, or has not looked since it started. */
    UNKNOWN
  }

  /** What a dataset knows of single copies. */
  interface Findings {
    boolean isBad(Member holder, SavedFileName file);

    Presence presence(Member holder, SavedFileName file);

    boolean isMissingFromSharedStorage(SavedFileName file);
  }

  /** Counts one dataset's copies, with the workers as they are at one instant. */
  final class Census {
    private final Findings findings;
    private final Map<String, Member> live =
        store.failureDetector.workers().stream()
            .collect(Collectors.toMap(Member::name, worker -> worker));

    private final int possibleAfterNotices = possibleAfterNotices();

    Census(Findings findings) {
      this.findings = findings;
    }

    List<Member> liveHolders(SavedFile file) {
      return file.holders().stream().filter(live::containsKey).map(live::get).toList();
    }

    /** Whether the live holders should have enough to read the file, bad copies included. */
    boolean isWithinReach(SavedFile file) {
      return file.copiesAmong(live.keySet()) > 0;
    }

    int readable(SavedFile file) {
      return file.copiesWhere(holder -> live.containsKey(holder) && !isBad(holder, file));
    }

    /** What to tell a user. A controller that has just started has not heard from every holder. */
    int reported(SavedFile file) {
      return isStartingUp() ? notBad(file) : readable(file);
    }

    private int notBad(SavedFile file) {
      return file.copiesWhere(holder -> !isBad(holder, file));
    }

    /** The copies that a repair must not give up: those of absent members count too. */
    int held(SavedFile file) {
      return file.copiesWhere(
          holder ->
              (live.containsKey(holder) || store.membership.has(holder)) && !isBad(holder, file));
    }

    /** The readable copies on workers that are not being drained. */
    int sound(SavedFile file) {
      return readableWithout(store.health::isDrained, file);
    }

    /** The readable copies that will be left once the workers that have given notice are gone. */
    int remaining(SavedFile file) {
      return readableWithout(store.health::isLeaving, file);
    }

    boolean restsOnExcused(SavedFile file) {
      return readableWithout(store.health::isExcused, file) == 0;
    }

    /** Whether workers that stay could take over copies from holders that have given notice. */
    boolean awaitsHandOver(SavedFile file) {
      return remaining(file) < Math.min(sound(file), possibleAfterNotices);
    }

    /** Whether a copy is present on workers that are not leaving. */
    boolean outlivesLeavers(SavedFile file) {
      return file.copiesWhere(
              holder ->
                  presence(holder, file) == Presence.PRESENT
                      && !store.health.isLeaving(Objects.requireNonNull(live.get(holder))))
          > 0;
    }

    /** A copy that was not found may come back, as with a mount, so the last ones are kept. */
    boolean mayBeNeeded(String holder, SavedFile file) {
      return presence(holder, file) != Presence.ABSENT || readable(file) == 0;
    }

    boolean isDestroyed(SavedFile file) {
      return file.copiesWhere(holder -> presence(holder, file) != Presence.ABSENT) == 0;
    }

    Presence presence(String holder, SavedFile file) {
      Member worker = live.get(holder);
      return worker == null || unreadableDisks.contains(worker)
          ? Presence.UNKNOWN
          : findings.presence(worker, file.name());
    }

    private int readableWithout(Predicate<Member> leaves, SavedFile file) {
      return file.copiesWhere(
          holder -> {
            Member worker = live.get(holder);
            return worker != null && !leaves.test(worker) && !isBad(holder, file);
          });
    }

    /** Whether nothing can be read, so that no repair is possible. */
    boolean isLost(SavedFile file) {
      return file.holders().isEmpty()
          ? findings.isMissingFromSharedStorage(file.name())
          : readable(file) == 0;
    }

    boolean isSafe(SavedFile file, int needed) {
      return file.holders().isEmpty()
          ? !isLost(file) && !store.isForeign(file)
          : notBad(file) >= needed && readable(file) >= Math.min(2, needed);
    }

    private boolean isBad(String holder, SavedFile file) {
      Member worker = live.get(holder);
      return worker != null
          && (unreadableDisks.contains(worker) || findings.isBad(worker, file.name()));
    }
  }
}
