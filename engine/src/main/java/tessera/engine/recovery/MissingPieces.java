package tessera.engine.recovery;

import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.checkpoint.Checkpoints;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.checkpoint.Restoration;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Failure;

/**
 * What a job does when part of its checkpoint is out of reach: one that has acknowledged outside
 * updates waits for as long as it takes, and any other soon recomputes. Lives on the loop.
 */
final class MissingPieces {
  private static final Logger LOG = LoggerFactory.getLogger(MissingPieces.class);

  /** How long a batch job waits for a checkpoint's holders before it recomputes instead. */
  private static final int PATIENCE_TICKS = 12 * Ticks.PER_SECOND;

  private final Cluster cluster;
  private final JobRecord record;
  private final Checkpoints checkpoints;
  private final Downtime downtime;
  private long missedSinceTick = -1;

  MissingPieces(Cluster cluster, JobRecord record, Checkpoints checkpoints, Downtime downtime) {
    this.cluster = cluster;
    this.record = record;
    this.checkpoints = checkpoints;
    this.downtime = downtime;
  }

  /** How a job that serves stops when a piece is lost for good. */
  static Failure irreplaceable(String why) {
    String message =
        "the checkpoint cannot be restored, because "
            + why
            + ". It holds acknowledged updates, so the job stops; put a copy back and resume it, or cancel it";
    return new Failure(Failure.Kind.ERROR, message, "");
  }

  /** Tells the job's watchers of the copies that were passed over. */
  void noteBadCopies(Restoration.Result result) {
    for (Restoration.BadCopy copy : result.bad()) {
      record.events.add(
          "bad_copy",
          Field.of("piece", copy.piece().fileName()),
          Field.of("holder", copy.holder()));
    }
  }

  /** Whom the next epoch must wait for, if anyone. */
  Optional<String> awaited() {
    Optional<Manifest.Piece> missing =
        record
            .checkpoint
            .get()
            .flatMap(manifest -> Restoration.outOfReach(manifest, cluster.roster().names()));
    if (missing.isEmpty()) {
      return Optional.empty();
    }
    List<String> absent =
        missing.get().holders().stream()
            .filter(holder -> !cluster.roster().names().contains(holder))
            .toList();
    return keepWaiting("none of " + absent + " is answering")
        ? Optional.of("waiting for any of " + absent + ", which hold part of its checkpoint")
        : Optional.empty();
  }

  /** Returns whether to go on waiting. What can be recomputed is not waited for long. */
  boolean keepWaiting(String why) {
    long now = cluster.roster().now();
    missedSinceTick = missedSinceTick < 0 ? now : missedSinceTick;
    if (record.job().serves() || now - missedSinceTick < PATIENCE_TICKS) {
      return true;
    }
    giveUp(why);
    return false;
  }

  /** Erases the checkpoint, so that the next epoch starts from the input. */
  void giveUp(String why) {
    String message =
        "the checkpoint cannot be restored, because " + why + "; recomputing from the input";
    LOG.warn("{}: {}", record.spec().name(), message);
    record.events.add("checkpoint_lost", Field.of("message", message));
    downtime.blame(message);
    Term.Changes changes = new Term.Changes();
    record.checkpoint.clear(changes);
    cluster.term().write(record.events.flush(changes), checkpoints::erased);
  }

  /** The tables are restored, so a later loss gets the full patience again. */
  void found() {
    missedSinceTick = -1;
  }
}
