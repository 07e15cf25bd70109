package tessera.core.store;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.core.store.Disks.Disk;
import tessera.core.store.FileCopies.Presence;
import tessera.protocol.Member;
import tessera.protocol.Message.HandOver;

/**
 * Decides what may be confirmed, which worker may leave, and what is given up. It is a pure
 * function of a snapshot that a {@link Census} takes: the {@link Disks}, what a dataset holds, and
 * the {@link FileCopies} of its files. No other class says how many copies are enough.
 *
 * <p><b>What cannot be computed again is confirmed only on three disks,</b> of which its store may
 * be one. Only an operator's drain lowers that number. A controller stands in for a worker that is
 * silent or cannot write, and without one the confirmation waits.
 *
 * <p><b>A copy counts only once its holder's present process has vouched for it.</b> To confirm,
 * that must have {@linkplain Presence#FOUND found} it. Before another copy is given up for it, it
 * must be {@linkplain Presence#INTACT intact}. Of a copy that is {@linkplain Presence#UNKNOWN
 * unknown}, the worst is assumed both ways: nothing relies on it, and it is not given up for less.
 *
 * <ul>
 *   <li><b>Confirming.</b> A manifest may be recorded once each of its new files has the copies
 *       that it needs, since the files that it replaces are then deleted. An update is acknowledged
 *       once its older files have them too, or once the store has it.
 *   <li><b>Repairing.</b> A file is replaced only by one with the copies that it needs, or with
 *       more than it had.
 *   <li><b>Leaving.</b> A worker may leave once no job runs on it and no file is kept on it. Notice
 *       is a drain with a deadline, so such a worker is also told whether it has an only copy.
 *   <li><b>Giving up.</b> A file is given up only once every holder has looked for it in vain.
 * </ul>
 */
public final class Safety {
  /** What a dataset holds. The last two need the same copies. */
  public enum Content {
    /** A batch job's checkpoint. It gets a copy on each live worker, and waits for no other. */
    RECOMPUTABLE,
    /** A published table, a kept graph or a restored backup, which is confirmed once. */
    RESULT,
    /** A serving job's tables, on top of which updates go on being confirmed. */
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
  record Data(Content content, boolean hadAllCopies, List<Member> writers, Stored stored) {}

  /**
   * A worker that is being drained, or has given notice.
   *
   * @param hasDeadline whether it goes at the end of its grace, whatever it is told
   * @param isLastHolder see {@link #lastHolders}
   */
  record Leaver(boolean hasDeadline, boolean runsAJob, boolean holdsFiles, boolean isLastHolder) {}

  private final Disks disks;
  private final Data data;
  private final boolean isIrreplaceable;
  private final int workers;
  private final int writableWorkers;
  private final int workersAfterNotices;

  /** The copies that it would need if it had no history, and no job. */
  private final int required;

  Safety(Disks disks, Data data) {
    this.disks = disks;
    this.data = data;
    isIrreplaceable = data.content != Content.RECOMPUTABLE;
    workers = disks.workers();
    writableWorkers = disks.writableWorkers();
    workersAfterNotices = disks.workersAfterNotices();
    int inStore = data.stored == Stored.CONFIRMED || data.stored == Stored.ALL ? 1 : 0;
    int promised = isIrreplaceable ? disks.replicationFactor() - inStore : 1;
    required = Math.max(Math.max(1, workers), promised);
  }

  /**
   * How many copies each file needs on disks. It does not matter which workers run the job, or
   * whose disks work: rather than save with fewer copies, the job waits.
   */
  int needed() {
    return Math.max(required, least());
  }

  /** How many copies there are disks for, which a repair aims at. */
  int wanted() {
    return Math.min(required, workers + standIns());
  }

  /** How many copies must go to controllers. Only a worker's can be read by clients. */
  int standInsNeeded() {
    return isIrreplaceable ? Math.max(0, required - Math.max(1, writableWorkers)) : 0;
  }

  /** How many of those there are controllers for. */
  int standIns() {
    return Math.min(standInsNeeded(), disks.standIns());
  }

  /** How many copies of a backup's file the workers make, before controllers make the rest. */
  static int copiesOfRestore(Disks disks) {
    var safety = new Safety(disks, new Data(Content.RESULT, false, List.of(), Stored.NO_STORE));
    return Math.max(1, safety.wanted() - safety.standIns());
  }

  boolean takesStandIns() {
    return isIrreplaceable;
  }

  /** Even after a drain, a file has a copy on each of its job's workers. */
  private int least() {
    return Math.max(data.hadAllCopies ? 2 : 1, Math.min(ReplicaSet.COPIES, data.writers.size()));
  }

  /** Whether there are disks for the copies of a new file, so that updates need not wait. */
  public boolean hasEnoughDisks() {
    return wanted() == required;
  }

  /**
   * Whether a manifest that names the file may be recorded. One that is recorded already loses
   * nothing by that, so it may have a silent holder, whose copy {@link Repair} replaces meanwhile.
   *
   * @param isNew whether no manifest that is recorded, or is being recorded, names it
   */
  boolean mayRecord(FileCopies file, boolean isNew) {
    if (file.file().isShared()) {
      return file.shared() == FileCopies.Shared.PRESENT;
    } else if (isNew && isIrreplaceable) {
      return file.count(Presence.FOUND) >= needed() && (file.outlivesExits() || !isOnlyOnDisks());
    }
    return file.count(Presence.UNKNOWN) >= needed()
        && file.readable(_ -> true) >= Math.min(2, needed());
  }

  /** Whether a new file on these disks could be recorded. */
  boolean mayWriteTo(List<Member> holders) {
    return holders.size() >= needed() && (disks.anyRemains(holders) || !isOnlyOnDisks());
  }

  private boolean isOnlyOnDisks() {
    return isIrreplaceable && data.stored == Stored.NO_STORE;
  }

  /**
   * Whether a repair should give a file on disks more copies, or give a worker a controller's. A
   * silent worker's files are many, so they go to controllers only if confirmations wait for them.
   */
  boolean lacksCopies(FileCopies file) {
    boolean isAwaited = data.content == Content.UPDATES && isOnlyOnDisks();
    return file.readable(Disk::isStayingWorker) < wanted() - standIns()
        || (file.isOnController() || isAwaited ? file.sound() : kept(file)) < wanted()
        || (file.isOnController() && standInsNeeded() == 0);
  }

  /**
   * Whether a repair may replace the file by one on these disks. Fewer than are needed must be a
   * gain, and cost no silent holder its copy unless that very one has been drained.
   */
  boolean mayMoveTo(FileCopies file, List<Member> holders) {
    int usual = isIrreplaceable ? required : disks.expectedWorkers();
    int had = isIrreplaceable ? file.count(Presence.UNKNOWN) : kept(file);
    boolean mayGain =
        holders.size() > file.sound()
            && (!isIrreplaceable || kept(file) == file.readable(_ -> true));
    // A drained worker's copy is kept until the repair is recorded, so it still protects the file.
    int gain = file.readable(_ -> true) <= 1 ? Math.min(2, least()) : least();
    int enough = mayGain ? Math.max(gain, Math.min(usual, had)) : Math.max(usual, least());
    return holders.size() >= enough && disks.anyRemains(holders);
  }

  /** The copies that a repair must make up for. A silent worker's disk has not been lost. */
  private int kept(FileCopies file) {
    return file.count(
        Presence.UNKNOWN,
        disk -> disk.state() != Disks.State.LOST || (isIrreplaceable && !disk.drained()));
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
    return files
        .filter(file -> !file.file().isShared())
        .allMatch(file -> file.count(Presence.FOUND) >= required && file.outlivesExits());
  }

  /** Whether workers that stay could take over copies from holders that have given notice. */
  boolean awaitsHandOver(FileCopies file) {
    return file.remaining() < Math.min(file.sound(), workersAfterNotices);
  }

  /** Whether they are known to have done so. */
  boolean isHandedOver(FileCopies file) {
    return intactAfterNotices(file) >= Math.min(file.sound(), workersAfterNotices);
  }

  private static int intactAfterNotices(FileCopies file) {
    return file.count(Presence.INTACT, disk -> !disk.isLeaving());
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
        seen == Stored.CONFIRMED && isIrreplaceable
            ? data.writers.stream().map(Member::name).collect(Collectors.toSet())
            : Set.of();
    return files
        .filter(file -> intactAfterNotices(file) == 0)
        // A copy that was not found may come back, as with a mount, so the last ones are kept.
        .flatMap(
            file -> file.holdersWhere(copy -> copy.presence() != Presence.ABSENT || file.isLost()))
        .filter(holder -> !ahead.contains(holder));
  }

  /**
   * What a leaver is told. If too few workers stay for all the copies, a drain waits. A worker with
   * a deadline cannot, so it keeps its files, and goes once each worker that stays has a copy.
   *
   * @param handedOver whether each file {@link #isHandedOver}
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
   * Nothing can be moved off it, so the live disks must have a copy for each live worker, of its
   * own files and of those for which a controller has stood in.
   */
  boolean mayDoWithout(String lostHolder, FileCopies file) {
    return !(file.file().holders().contains(lostHolder) || file.isOnController())
        || (file.count(Presence.INTACT, disk -> !disk.drained()) >= workers
            && file.count(Presence.INTACT, Disk::isStayingWorker) > 0);
  }

  /** Whether a drain waits for a file that is known to be gone from every disk. */
  boolean mayGiveUp(FileCopies file) {
    return file.count(copy -> copy.presence() != Presence.ABSENT) == 0
        && file.copies().stream().anyMatch(copy -> copy.disk().drained());
  }
}
