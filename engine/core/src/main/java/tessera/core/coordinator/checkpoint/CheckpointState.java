package tessera.core.coordinator.checkpoint;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.CheckpointDirectory;
import tessera.core.checkpoint.Manifest;
import tessera.core.task.Scope;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochMessage.CheckpointFileReport;
import tessera.protocol.JobSpec;
import tessera.protocol.Wire;

/**
 * The checkpoint protocol: the leader's state for one job. At most one checkpoint is in flight.
 * Runs on the event loop.
 *
 * <pre>
 * idle --begin--> saving --every replica is durable--> recording --the manifest is written--> idle
 *                   `--the epoch ends--> idle
 * </pre>
 *
 * <ol>
 *   <li>{@link #begin}: at a barrier, {@code CheckpointCoordinator} sends {@code Save} down the
 *       command tree. No message is in flight at a barrier, so the frozen tables are a consistent
 *       cut.
 *   <li>Each worker pins a snapshot of its partitions, and rounds continue. Its {@link
 *       tessera.core.checkpoint.CheckpointParticipant} writes the snapshots as one file to several
 *       disks. {@code FilesDurable} reports are combined on their way up the tree.
 *   <li>{@link #filesDurable}: the reports give the next {@link Manifest}, which also holds the
 *       program's history. One fenced write puts it in the metadata store. That write is the commit
 *       point.
 *   <li>{@link #committed}: only now are clients told. The next directives let workers delete older
 *       files, except those that {@link #neededFrom} lists.
 * </ol>
 *
 * <p>Recording can outlast an epoch, because a write cannot be withdrawn. No epoch starts
 * meanwhile, so a recovery never restores one checkpoint while another replaces it. {@code
 * verification/faults/model/checkpoint.pml} checks these rules.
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
  private Optional<Manifest> recorded;

  /** In the order of their writes. A relocation's may overlap a checkpoint's. */
  private final Deque<Manifest> recording = new ArrayDeque<>();

  /** What the present epoch is reading, which a relocation must not take away. */
  private Optional<Manifest> restoring = Optional.empty();

  /** What backups are copying, by a token for each. */
  private final Map<Object, Manifest> pinned = new LinkedHashMap<>();

  private Optional<Begun> saving = Optional.empty();
  private Manifest base = Manifest.EMPTY;

  /** The files that each holder must keep. A cache, computed lazily so as not to delay a commit. */
  private @Nullable Map<String, List<CheckpointFileName>> needed;

  private long deletableBefore;
  private long begunNanos;
  private long lastTookNanos;
  private int factor = USUAL_FACTOR;

  public CheckpointState(int every, Optional<Manifest> recorded) {
    this.every = every;
    this.recorded = recorded;
    deletableBefore = recorded.map(manifest -> manifest.id() + 1).orElse(0L);
  }

  /**
   * The last committed checkpoint. {@code JobMetadata.checkpoint} is ahead of it during a write.
   */
  public Optional<Manifest> recorded() {
    return recorded;
  }

  /** Keeps the files of the recorded checkpoint until the returned action is run. */
  public Runnable pinRecorded() {
    Object token = new Object();
    recorded.ifPresent(manifest -> pinned.put(token, manifest));
    return () -> {
      pinned.remove(token);
      needed = null;
    };
  }

  public boolean isRecording() {
    return !recording.isEmpty();
  }

  public boolean isIdle() {
    return saving.isEmpty() && recording.isEmpty();
  }

  /** Abandons the checkpoint in flight: nothing from before {@code stamp} will now be recorded. */
  public void epochEnded(long stamp) {
    saving = Optional.empty();
    base = Manifest.EMPTY;
    deletableBefore = stamp;
    endRestore();
  }

  /** An epoch begins, which will restore the recorded checkpoint. */
  public void beginRestore() {
    restoring = recorded;
  }

  /**
   * Whether checkpoint files have been relocated since the present epoch was told where they are.
   */
  public boolean isRestoreOutdated() {
    return restoring.isPresent() && (isRecording() || !restoring.equals(recorded));
  }

  private void endRestore() {
    restoring = Optional.empty();
    needed = null;
  }

  /** What the next checkpoint builds on. */
  public Manifest base() {
    return base;
  }

  /** Rounds start, from what was restored: the automatic interval counts from now. */
  public void resumed(Optional<Manifest> restored, long nowNanos) {
    base = restored.map(Manifest::lastingPart).orElse(Manifest.EMPTY);
    begunNanos = nowNanos;
    factor = restored.isPresent() ? FACTOR_AFTER_RECOVERY : USUAL_FACTOR;
    endRestore();
  }

  /**
   * Whether the job's interval calls for a checkpoint at a barrier that has just been reached.
   *
   * @param numbered whether the barrier ended a round, rather than a pass that has no number
   */
  public boolean isDue(long round, boolean numbered, long nowNanos) {
    if (every != JobSpec.AUTOMATIC) {
      return every != JobSpec.NEVER && numbered && round % every == 0;
    }
    long interval = Math.clamp(factor * lastTookNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    return nowNanos - begunNanos >= interval;
  }

  public void begin(long id, long round, byte[] history, long nowNanos) {
    saving = Optional.of(new Begun(id, round, history));
    begunNanos = nowNanos;
  }

  /** Every copy is durable: returns the manifest to record. */
  public Manifest filesDurable(EpochMessage.FilesDurable durable) {
    Begun cut = saving.filter(each -> each.id == durable.checkpoint()).orElseThrow();
    saving = Optional.empty();
    List<CheckpointFileReport> reports =
        durable.reports().stream()
            .map(each -> Wire.decode(CheckpointFileReport.class, each))
            .toList();
    base = base.next(cut.id, cut.round, cut.history, reports);
    recording.add(base);
    needed = null;
    return base;
  }

  /** The manifest is in the metadata store. Returns the time since the barrier. */
  public long committed(long nowNanos) {
    recorded = Optional.of(recording.remove());
    deletableBefore = Math.max(deletableBefore, recorded.orElseThrow().id() + 1);
    lastTookNanos = nowNanos - begunNanos;
    factor = Math.min(2 * factor, USUAL_FACTOR);
    needed = null;
    return lastTookNanos;
  }

  /** Re-replication has copied some files. Returns the manifest to record. */
  public Manifest relocate(List<Manifest.Relocation> relocations) {
    Manifest latest = recording.isEmpty() ? recorded.orElseThrow() : recording.getLast();
    recording.add(latest.relocated(relocations));
    base = base.relocated(relocations);
    needed = null;
    return recording.getLast();
  }

  /** The metadata store has that manifest. */
  public void relocationCommitted() {
    recorded = Optional.of(recording.remove());
    needed = null;
  }

  /**
   * Lets workers delete unlisted files older than the stamp, except those of the checkpoint in
   * flight.
   */
  public void allowDeletingBefore(long stamp) {
    deletableBefore = Math.max(deletableBefore, saving.map(Begun::id).orElse(stamp));
  }

  /** The metadata store no longer has a checkpoint. */
  public void erased() {
    recorded = Optional.empty();
    needed = null;
  }

  /** Files of checkpoints before this one may be deleted, unless {@link #neededFrom} lists them. */
  public long deletableBefore() {
    return deletableBefore;
  }

  /** The checkpoint files that a worker must keep. */
  public List<CheckpointFileName> neededFrom(String holder) {
    if (needed == null) {
      needed = checkpointFilesByHolder();
    }
    return needed.getOrDefault(holder, List.of());
  }

  /** Work for a task that removes what is no longer needed from shared storage. */
  public Scope.Body sweepOf(CheckpointDirectory shared) {
    long before = deletableBefore;
    List<CheckpointFileName> keep = neededFrom(Manifest.CheckpointFile.SHARED);
    return () -> shared.sweep(before, keep);
  }

  private Map<String, List<CheckpointFileName>> checkpointFilesByHolder() {
    Map<String, List<CheckpointFileName>> byHolder = new HashMap<>();
    Stream.of(recorded.stream(), recording.stream(), restoring.stream(), pinned.values().stream())
        .flatMap(manifests -> manifests)
        .flatMap(manifest -> manifest.checkpointFiles().stream())
        .distinct()
        .forEach(
            checkpointFile -> {
              for (String holder : checkpointFile.places()) {
                byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(checkpointFile.name());
              }
            });
    return byHolder;
  }
}
