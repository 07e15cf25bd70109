package tessera.core.coordinator.checkpoint;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import tessera.core.store.Dataset;
import tessera.core.store.Manifest;
import tessera.core.store.TopUp;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochMessage.SavedFileReport;
import tessera.protocol.JobSpec;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;

/**
 * The checkpoint protocol: the leader's state for one job. At most one checkpoint is in flight.
 * Runs on the event loop.
 *
 * <pre>
 * idle --begin--> saving --the workers' files are durable--> topping up --every file is safe--> recording
 *  ^ ^              `--the epoch ends--> idle &lt;--the epoch ends--'  |                               |
 *  | `----------------refused: an earlier file is not safe----------'                               |
 *  `--------------------------------------------------------------the manifest is written-----------'
 * </pre>
 *
 * <ol>
 *   <li>{@link #begin}: at a barrier, {@code CheckpointCoordinator} sends {@code Save} down the
 *       command tree. No message is in flight at a barrier, so the frozen tables are a consistent
 *       cut.
 *   <li>Each worker pins a snapshot of its partitions. Its {@link
 *       tessera.core.checkpoint.CheckpointParticipant} writes the snapshots as one file to several
 *       disks. The next round may wait for the processors meanwhile, but not for the disks. {@code
 *       FilesDurable} reports are combined on their way up the tree.
 *   <li>{@link #filesDurable}: the reports give the next {@link Manifest}, which also holds the
 *       program's history. A {@link TopUp} makes the copies that the workers could not make.
 *   <li>{@link #advance}: one fenced write puts it in the metadata store. That write is the commit
 *       point.
 *   <li>{@link #committed}: only now are clients told. The next directives let workers delete older
 *       files, by the rule of the job's {@link Dataset}.
 * </ol>
 *
 * <p>A checkpoint also names files of earlier ones, which may meanwhile have been lost or have too
 * few copies. A serving job's members look for them while the new files are written, and the leader
 * does so in shared storage. A checkpoint that needs such a file is refused. The epoch goes on,
 * since its memory may be all that has the data: the next checkpoint builds on the refused one, and
 * writes the unsafe part again.
 *
 * <p>Recording can outlast an epoch, because a write cannot be withdrawn. No epoch starts
 * meanwhile, so a recovery never restores one checkpoint while another replaces it, or while it is
 * being erased. {@code verification/faults/model/checkpoint.pml} checks these rules.
 */
public final class CheckpointState {
  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMinutes(5).toNanos();

  /**
   * The automatic interval, in checkpoint durations: saving takes 4% of the time, within the limits
   * above.
   */
  private static final int USUAL_FACTOR = 25;

  /**
   * The factor just after a recovery; it doubles with each checkpoint. Otherwise a job whose faults
   * came more often than the usual interval would never make progress.
   */
  private static final int FACTOR_AFTER_RECOVERY = 2;

  private record Begun(long id, long round, byte[] history) {}

  private final int every;
  private final Dataset dataset;

  /** What the present epoch is reading. It is pinned, so that a repair does not take it away. */
  private Optional<Manifest> restoring = Optional.empty();

  private Runnable unpinRestoring = () -> {};
  private boolean isReadInPlace;

  /**
   * Whether storage has failed since the last restore, which may have been in a file that it
   * opened.
   */
  private boolean restoresEveryByte;

  private final Set<SavedFileName> doubted = new HashSet<>();
  private Optional<Begun> saving = Optional.empty();
  private boolean recording;
  private Optional<TopUp> topUp = Optional.empty();
  private Runnable unpinBase = () -> {};
  private Manifest base = Manifest.EMPTY;
  private long begunNanos;
  private long lastTookNanos;
  private int factor = USUAL_FACTOR;
  private boolean nextRoundIsDue;

  public CheckpointState(int every, Dataset dataset) {
    this.every = every;
    this.dataset = dataset;
  }

  public boolean isIdle() {
    return saving.isEmpty() && !recording;
  }

  /** Why the copies of the checkpoint in flight are delayed, if they are. */
  public Optional<String> topUpProblem() {
    return topUp.flatMap(TopUp::problem);
  }

  /** Abandons the checkpoint in flight, unless it is being recorded. */
  public void epochEnded() {
    doubted.clear();
    endTopUp();
    unpinBase.run();
    saving = Optional.empty();
    base = Manifest.EMPTY;
    dataset.endWrite();
    restoring = Optional.empty();
    isReadInPlace = false;
    unpinRestoring.run();
  }

  /** An epoch begins. Returns the checkpoint that gives it its round, its history and its files. */
  public Optional<Manifest> beginRestore() {
    restoring = dataset.recorded();
    unpinRestoring = dataset.pin(restoring.orElse(Manifest.EMPTY));
    return restoring;
  }

  /** What that epoch is to restore. */
  public Manifest restoring() {
    return restoring.orElse(Manifest.EMPTY);
  }

  /**
   * Whether checkpoint files have been relocated since the present epoch was told where they are.
   */
  public boolean isRestoreOutdated() {
    return restoring.isPresent()
        && (dataset.isRecording() || !restoring.equals(dataset.recorded()));
  }

  /** How long the latest checkpoint took. */
  public long lastTookNanos() {
    return lastTookNanos;
  }

  /** What the next checkpoint builds on. */
  public Manifest base() {
    return base;
  }

  /** Whether workers may only open sorted runs, and read them in place until they have a copy. */
  public boolean mayOpenRuns() {
    return !restoresEveryByte;
  }

  /** Only a restore of every byte tells whether a file is lost, and which of its copies are bad. */
  public void storageFailed() {
    restoresEveryByte = true;
  }

  /**
   * Rounds start, from what was restored: the automatic interval counts from now.
   *
   * @param opened whether workers read its files in place. It then stays pinned until they report
   *     with a checkpoint that they no longer do
   */
  public void resumed(Optional<Manifest> restored, boolean opened, long nowNanos) {
    base = restored.map(Manifest::lastingPart).orElse(Manifest.EMPTY);
    begunNanos = nowNanos;
    factor = restored.isPresent() ? FACTOR_AFTER_RECOVERY : USUAL_FACTOR;
    restoresEveryByte = false;
    restoring = Optional.empty();
    isReadInPlace = opened;
    if (!opened) {
      unpinRestoring.run();
    }
  }

  /**
   * The job has recovered from a fault. Its next round is saved whatever the interval, so that it
   * advances however soon the next fault comes.
   */
  public void saveNextRound() {
    nextRoundIsDue = true;
  }

  /**
   * Whether the last round is saved, beside the output, so that a fault in that repeats no round.
   */
  public boolean savesLastRound() {
    return every != JobSpec.NEVER;
  }

  /**
   * Whether the job's interval calls for a checkpoint at a barrier that has just been reached.
   *
   * @param numbered whether the barrier ended a round, rather than a pass that has no number
   */
  public boolean isDue(long round, boolean numbered, long nowNanos) {
    if (every == JobSpec.NEVER) {
      return false;
    } else if (numbered && nextRoundIsDue) {
      return true;
    } else if (every != JobSpec.AUTOMATIC) {
      return numbered && round % every == 0;
    }
    long interval = Math.clamp(factor * lastTookNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    return nowNanos - begunNanos >= interval;
  }

  /** Whether a checkpoint is due only to learn if the restored one is still read in place. */
  public boolean isDueForOpenedRuns(long nowNanos) {
    return isReadInPlace && isIdle() && nowNanos - begunNanos >= MIN_INTERVAL_NANOS;
  }

  /** Returns the checkpoint's id. */
  public long begin(long round, byte[] history, long nowNanos) {
    long id = dataset.beginWrite();
    saving = Optional.of(new Begun(id, round, history));
    begunNanos = nowNanos;
    nextRoundIsDue &= round == base.round();
    return id;
  }

  /** Whether the checkpoint in flight has no disk for a copy, or one has refused it. */
  public boolean lacksADisk() {
    return topUp.filter(TopUp::isRefused).isPresent();
  }

  public boolean isSaving() {
    return saving.isPresent();
  }

  /** A holder could not say whether it has the file, so no checkpoint is to build on it. */
  public void doubt(SavedFileName file) {
    doubted.add(file);
  }

  /** Tells which files a checkpoint may build on. */
  public Predicate<Manifest.SavedFile> safeFiles() {
    return dataset.safeFiles().and(file -> !doubted.contains(file.name()));
  }

  /** The workers have written their files. */
  public void filesDurable(EpochMessage.FilesDurable durable) {
    Begun cut = saving.filter(each -> each.id == durable.checkpoint()).orElseThrow();
    List<SavedFileReport> reports =
        durable.reports().stream().map(each -> Wire.decode(SavedFileReport.class, each)).toList();
    base = base.next(cut.id, cut.round, cut.history, reports);
    pinBase();
    if (!durable.readsInPlace()) {
      isReadInPlace = false;
      unpinRestoring.run();
    }
    dataset.endWrite();
    topUp = Optional.of(dataset.topUp(base));
  }

  /** How a checkpoint stands after {@link #advance}. */
  public enum Progress {
    UNCHANGED,
    REFUSED,
    /** The caller must write {@link #base} to the metadata store. */
    RECORDING
  }

  /** Goes on with the top-up, if there is one. */
  public Progress advance() {
    Optional<List<Manifest.Relocation>> copied = topUp.flatMap(TopUp::advance);
    if (copied.isEmpty() && topUp.filter(TopUp::hasFailed).isEmpty()) {
      return Progress.UNCHANGED;
    }
    if (copied.filter(each -> !each.isEmpty()).isPresent()) {
      base = base.relocated(copied.get());
      pinBase();
    }
    endTopUp();
    saving = Optional.empty();
    if (!base.files().stream().allMatch(safeFiles())) {
      return Progress.REFUSED;
    }
    recording = true;
    doubted.clear();
    base = dataset.withSpareCopies(base);
    dataset.record(base);
    unpinBase.run();
    return Progress.RECORDING;
  }

  /** Keeps the files that the workers' chains are in, although no recorded manifest names them. */
  private void pinBase() {
    unpinBase.run();
    unpinBase = dataset.pin(base);
  }

  private void endTopUp() {
    topUp.ifPresent(TopUp::close);
    topUp = Optional.empty();
  }

  /** The manifest is in the metadata store. Returns the time since the barrier. */
  public long committed(long nowNanos) {
    recording = false;
    dataset.committed();
    lastTookNanos = nowNanos - begunNanos;
    factor = Math.min(2 * factor, USUAL_FACTOR);
    return lastTookNanos;
  }

  /** Repair has copied some files. Returns the manifest to record. */
  public Manifest relocate(List<Manifest.Relocation> relocations) {
    Manifest relocated = dataset.latest().orElseThrow().relocated(relocations);
    dataset.record(relocated);
    base = base.relocated(relocations);
    return relocated;
  }
}
