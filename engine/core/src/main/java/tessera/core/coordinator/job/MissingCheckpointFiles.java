package tessera.core.coordinator.job;

import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.coordinator.checkpoint.CheckpointState;
import tessera.core.health.FailureDetector;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.store.Manifest;
import tessera.core.store.SegmentSearch;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;

/**
 * Decides what a job does when part of its checkpoint is unreachable. A job that has acknowledged
 * outside updates waits indefinitely. Any other soon recomputes from its input. Runs on the event
 * loop.
 */
final class MissingCheckpointFiles {
  private static final Logger LOG = LoggerFactory.getLogger(MissingCheckpointFiles.class);

  /** How long a batch job waits for a checkpoint's holders before it recomputes instead. */
  private static final int TIMEOUT_TICKS = 12 * Ticks.PER_SECOND;

  private final FailureDetector failureDetector;
  private final TickClock clock;
  private final Term term;
  private final JobMetadata metadata;
  private final CheckpointState checkpoints;
  private final Downtime downtime;
  private long missedSinceTick = -1;
  private boolean holdersWereAbsent;

  MissingCheckpointFiles(
      FailureDetector failureDetector,
      TickClock clock,
      Term term,
      JobMetadata metadata,
      CheckpointState checkpoints,
      Downtime downtime) {
    this.failureDetector = failureDetector;
    this.clock = clock;
    this.term = term;
    this.metadata = metadata;
    this.checkpoints = checkpoints;
    this.downtime = downtime;
  }

  /** How a serving job stops when a checkpoint file is lost for good. */
  static Failure irreplaceable(String why) {
    String message =
        "the checkpoint cannot be restored, because "
            + why
            + ". It holds acknowledged updates, so the job stops; put a copy back and resume it, or cancel it";
    return new Failure(Failure.Kind.ERROR, message, "");
  }

  /** Emits an event for each missing or corrupt copy that the restore skipped. */
  void noteBadCopies(RestorePlan.Result result) {
    for (SegmentSearch.BadCopy copy : result.bad()) {
      metadata.events.add(
          "bad_copy", Field.of("file", copy.file().fileName()), Field.of("holder", copy.holder()));
    }
  }

  /** Whom the next epoch must wait for, if anyone. Discards the checkpoint after the timeout. */
  Optional<String> awaitHoldersOrDiscard() {
    Optional<Manifest.SavedFile> missing =
        metadata
            .checkpoint
            .get()
            .flatMap(manifest -> RestorePlan.outOfReach(manifest, failureDetector.names()));
    if (missing.isEmpty()) {
      if (holdersWereAbsent) {
        resetTimeout();
      }
      return Optional.empty();
    }
    holdersWereAbsent = true;
    List<String> absent =
        missing.get().holders().stream()
            .filter(holder -> !failureDetector.names().contains(holder))
            .toList();
    return keepWaitingOrDiscard("none of " + absent + " is answering")
        ? Optional.of("waiting for " + absent + ", which hold part of its checkpoint")
        : Optional.empty();
  }

  /** Returns whether to go on waiting. If not, it has discarded the checkpoint. */
  boolean keepWaitingOrDiscard(String why) {
    long now = clock.now();
    missedSinceTick = missedSinceTick < 0 ? now : missedSinceTick;
    if (metadata.job().serves() || now - missedSinceTick < TIMEOUT_TICKS) {
      return true;
    }
    discardCheckpoint(why);
    return false;
  }

  /** Erases the checkpoint, so that the next epoch starts from the input. */
  void discardCheckpoint(String why) {
    String message =
        "the checkpoint cannot be restored, because " + why + "; recomputing from the input";
    LOG.warn("{}: {}", metadata.spec().name(), message);
    metadata.events.add("checkpoint_lost", Field.of("message", message));
    downtime.blame(message);
    Term.Changes changes = new Term.Changes();
    metadata.checkpoint.clear(changes);
    term.write(metadata.events.flush(changes), checkpoints::erased);
  }

  /** Makes the next wait for missing files a full one. */
  void resetTimeout() {
    holdersWereAbsent = false;
    missedSinceTick = -1;
  }
}
