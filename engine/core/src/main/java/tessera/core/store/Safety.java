package tessera.core.store;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.store.FileCopies.Presence;
import tessera.protocol.Member;
import tessera.protocol.Message.HandOver;

/**
 * Decides what may be confirmed, which worker may leave, and what is given up. It is a pure
 * function of a snapshot that a {@link Census} takes: the {@link Disks}, what a dataset holds, and
 * the {@link FileCopies} of its files. No other class says how many copies are enough.
 *
 * <ul>
 *   <li><b>Confirming.</b> A manifest may be recorded once each of its files has the copies that it
 *       needs, since the files that it replaces are then deleted. An update is acknowledged once
 *       the lost copies have been replaced too, or once the store has it.
 *   <li><b>Leaving.</b> A worker may leave once no job runs on it and no file is kept on it. Notice
 *       is a drain with a deadline, so such a worker is also told whether it has an only copy.
 *   <li><b>Giving up.</b> A file is given up only once every holder has looked for it in vain.
 * </ul>
 */
public final class Safety {
  /** What the loss of a dataset would cost, which decides how long it waits for copies. */
  public enum Content {
    /** A batch job's checkpoint. It gets a copy on each live worker, and waits for no other. */
    RECOMPUTABLE,
    /**
     * A published table, a kept graph or a restored backup. It waits for a worker that is away, but
     * not for one that stays away, since a batch job must end. See {@link #standInsOffered}.
     */
    RESULT,
    /** A serving job's tables. They wait for their copies however long that takes. */
    UPDATES
  }

  /** How much of a dataset its store has. */
  enum Stored {
    NO_STORE,
    /** Less than clients have been told, or nothing is known. */
    TOO_LITTLE,
    /** All that clients have been told. */
    CONFIRMED,
    ALL
  }

  /**
   * What is known of a dataset, apart from its files.
   *
   * @param hadAllCopies whether it ever had three, after which it never makes do with one
   * @param writers the workers of its job's epoch, if it has one
   */
  record Data(Content content, boolean hadAllCopies, List<Member> writers, Stored stored) {
    /** Files that have no owner yet. */
    static final Data STAGED = new Data(Content.RESULT, false, List.of(), Stored.NO_STORE);
  }

  /**
   * A worker that is being drained, or has given notice.
   *
   * @param hasDeadline whether it goes at the end of its grace, whatever it is told
   * @param isLastHolder see {@link #lastHolders}
   */
  record Leaver(boolean hasDeadline, boolean runsAJob, boolean holdsFiles, boolean isLastHolder) {}

  private final Disks disks;
  private final Data data;
  private final int workers;
  private final int workersAfterNotices;

  /** The copies that it would need if it had no history, and no job. */
  private final int required;

  Safety(Disks disks, Data data) {
    this.disks = disks;
    this.data = data;
    workers = disks.workers();
    workersAfterNotices = disks.workersAfterNotices();
    boolean storeCounts = data.stored == Stored.CONFIRMED || data.stored == Stored.ALL;

    int byContent =
        switch (data.content) {
          case RECOMPUTABLE -> 1;
          case RESULT -> disks.expectedWorkers();
          case UPDATES -> Math.max(1, disks.replicationFactor() - (storeCounts ? 1 : 0));
        };
    required = Math.max(workers, byContent);
  }

  /**
   * How many copies each file needs on disks. It does not matter which workers run the job, or
   * whose disks work: rather than save with fewer copies, the job waits.
   */
  int needed() {
    return Math.max(required, least());
  }

  /** How many copies a repair aims at. */
  int wanted() {
    return workers;
  }

  /** How many copies of a new file must go to controllers, for want of workers. */
  int standInsNeeded() {
    return data.content == Content.UPDATES ? Math.max(0, required - workers) : 0;
  }

  /**
   * How many controllers are asked for a copy of a result's new file, in place of lost workers.
   * Unlike updates, it does without those that cannot take one.
   */
  int standInsOffered() {
    return isResultShortOfWorkers() && needed() <= workers
        ? Math.min(disks.standIns(), disks.replicationFactor() - workers)
        : 0;
  }

  /** Whether it is a result that only disks hold, and silence has left too few workers for it. */
  boolean isResultShortOfWorkers() {
    return data.content == Content.RESULT
        && data.stored == Stored.NO_STORE
        && workers < disks.replicationFactor();
  }

  /** Even after a drain, a file has a copy on each of its job's workers. */
  private int least() {
    return Math.max(data.hadAllCopies ? 2 : 1, Math.min(ReplicaSet.COPIES, data.writers.size()));
  }

  /** Whether there are disks for the copies of a new file, so that updates need not wait. */
  public boolean hasEnoughDisks() {
    return workers + (data.content == Content.UPDATES ? disks.standIns() : 0) >= required;
  }

  /**
   * Whether a manifest that names the file may be recorded. A file that is recorded already may
   * have a silent holder, since {@link Repair} replaces that copy meanwhile.
   *
   * @param isNew whether no manifest that is recorded, or is being recorded, names it
   */
  boolean mayRecord(FileCopies file, boolean isNew) {
    if (file.file().isShared()) {
      return file.shared() == FileCopies.Shared.PRESENT;
    } else if (isNew && data.content != Content.RECOMPUTABLE) {
      return file.readable() >= needed() && (file.outlivesExits() || !isOnlyOnDisks());
    }
    return file.notBad() >= needed() && file.readable() >= Math.min(2, needed());
  }

  /** Whether a new file on these disks could be recorded. */
  boolean mayWriteTo(List<Member> holders) {
    return holders.size() >= needed() && (disks.anyRemains(holders) || !isOnlyOnDisks());
  }

  private boolean isOnlyOnDisks() {
    return data.content != Content.RECOMPUTABLE && data.stored == Stored.NO_STORE;
  }

  /**
   * Whether a repair may replace the file by one on these disks. It never gives up a copy that is
   * needed, a silent holder's included, and it makes fewer than are needed only if that is a gain.
   */
  boolean mayMoveTo(FileCopies file, List<Member> holders) {
    int usual = data.content == Content.RECOMPUTABLE ? disks.expectedWorkers() : required;
    int kept = Math.min(usual, data.content == Content.UPDATES ? file.notBad() : file.held());
    // A drained worker's copy is kept until the repair is recorded, so it still protects the file.
    int gain = file.readable() <= 1 ? Math.min(2, least()) : least();
    int enough = holders.size() > file.sound() ? gain : Math.max(usual, least());
    return holders.size() >= Math.max(kept, enough) && disks.anyRemains(holders);
  }

  /**
   * Whether the updates in a recorded manifest may be acknowledged. They cannot be read again
   * without the job's jar.
   */
  boolean mayAcknowledge(Stream<FileCopies> files, boolean storeHasThem, boolean jarIsSafe) {
    if (!jarIsSafe) {
      return false;
    } else if (data.stored != Stored.NO_STORE) {
      return storeHasThem;
    }
    return files.allMatch(
        file -> file.file().isShared() || (hasAllCopies(file) && file.outlivesExits()));
  }

  /**
   * A silent holder's copy counts only while no worker can take its place. If its disk is gone,
   * that is one of the two that may be lost.
   */
  private boolean hasAllCopies(FileCopies file) {
    return file.readable() >= required
        || (file.notBad() >= required
            && file.count(copy -> copy.isReadable() && copy.disk().kind() == Disks.Kind.WORKER)
                >= Math.max(workers, 2));
  }

  /** Whether workers that stay could take over copies from holders that have given notice. */
  boolean awaitsHandOver(FileCopies file) {
    return file.remaining() < Math.min(file.sound(), workersAfterNotices);
  }

  /**
   * The holders of files of which neither the store nor a disk that stays is known to have a copy.
   *
   * @param seen what the store was seen to have since the notice
   */
  Stream<String> lastHolders(Stream<FileCopies> files, Stored seen) {
    if (seen == Stored.ALL) {
      return Stream.empty();
    }
    // A busy serving job's workers are always ahead of the store, but by nothing that is confirmed.
    Set<String> ahead =
        seen == Stored.CONFIRMED && data.content != Content.RECOMPUTABLE
            ? data.writers.stream().map(Member::name).collect(Collectors.toSet())
            : Set.of();
    return files
        .filter(
            file ->
                file.count(copy -> copy.presence() == Presence.PRESENT && !copy.disk().isLeaving())
                    == 0)
        // A copy that was not found may come back, as with a mount, so the last ones are kept.
        .flatMap(
            file -> file.holdersWhere(copy -> copy.presence() != Presence.ABSENT || file.isLost()))
        .filter(holder -> !ahead.contains(holder));
  }

  /**
   * What a leaver is told. If too few workers stay for all the copies, a drain waits. A worker with
   * a deadline cannot, so it keeps its files, and goes once each worker that stays has a copy.
   *
   * @param handedOver whether no file {@linkplain #awaitsHandOver awaits a hand-over}
   */
  static HandOver mayLeave(Leaver leaver, boolean tooFewStay, boolean handedOver) {
    if (leaver.isLastHolder) {
      return HandOver.PENDING;
    }
    boolean keepsFiles = leaver.hasDeadline && tooFewStay;
    boolean done = !leaver.runsAJob && (keepsFiles ? handedOver : !leaver.holdsFiles);
    return done ? HandOver.RELEASED : HandOver.COPIED;
  }

  /**
   * Whether the drain of a worker that has long been silent may end, as far as this file goes.
   * Nothing can be moved off it, so the live workers must have all the copies that they can hold.
   */
  boolean mayDoWithout(String lostHolder, FileCopies file) {
    return !file.file().holders().contains(lostHolder) || file.readable() >= Math.max(1, workers);
  }

  /** Whether a drain waits for a file that is known to be gone from every disk. */
  boolean mayGiveUp(FileCopies file) {
    return file.count(copy -> copy.presence() != Presence.ABSENT) == 0
        && file.copies().stream().anyMatch(copy -> copy.disk().drained());
  }
}
