package tessera.engine.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.checkpoint.Checkpoints;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.checkpoint.PieceDirectory;
import tessera.engine.checkpoint.Renewals;
import tessera.engine.program.Calls;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.round.Barrier;
import tessera.engine.task.Scope;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Member;

/**
 * Decides when one job takes a checkpoint, records it, and only then says so: to watchers, to the
 * clients whose calls it covers, and to the disks that hold older ones. Lives on the loop.
 */
final class Saving {
  private static final Logger LOG = LoggerFactory.getLogger(Saving.class);

  private final Cluster cluster;
  private final JobRecord record;
  private final Calls calls;
  private final Checkpoints checkpoints;
  private final Runnable onRecorded;
  private final Scope sweeps;

  /** Whom the latest epoch to be restored tells to save, and what they are to write again. */
  private record Savers(Barrier barrier, Renewals renewals) {}

  private Optional<Savers> savers = Optional.empty();

  /** Where the tables stand, if no round is changing them. */
  private @Nullable Cut rest;

  /** Whether a checkpoint would add something to the last one that was begun. */
  private boolean unsaved;

  /** Whether one is to be taken as soon as it can be, whatever the job's interval. */
  private boolean wanted;

  /** Whether this epoch takes no more checkpoints. */
  private boolean suspended;

  private boolean sweeping;

  Saving(Cluster cluster, JobRecord record, Calls calls, Runnable onRecorded) {
    this.cluster = cluster;
    this.record = record;
    this.calls = calls;
    this.onRecorded = onRecorded;
    checkpoints = new Checkpoints(record.spec().checkpointEvery(), record.checkpoint.get());
    sweeps =
        new Scope(
            cluster.ports().scheduler(),
            failure -> LOG.warn("sweep failed: {}", failure.message()));
    // The last leader may have recorded a checkpoint and not lived to say so.
    checkpoints
        .recorded()
        .filter(manifest -> !wasAnnounced(manifest))
        .ifPresent(manifest -> announce(manifest, 0, Optional.empty()));
  }

  Checkpoints checkpoints() {
    return checkpoints;
  }

  /** The tables are as the recorded checkpoint has them, or empty. */
  void restored(Barrier barrier, Renewals renewals) {
    savers = Optional.of(new Savers(barrier, renewals));
    Optional<Manifest> from = record.checkpoint.get();
    checkpoints.resumed(from, now());
    rest = from.map(Cut::of).orElse(Cut.START);
    // Holders may have gone with their disks, so it is saved again by those who are here now.
    unsaved = from.isPresent() && record.spec().checkpoints().isEmpty();
    wanted = unsaved;
    consider(false);
  }

  void reached(Cut cut, boolean numbered) {
    rest = cut;
    unsaved = true;
    consider(checkpoints.isDue(cut.round(), numbered, now()));
  }

  /**
   * Executors hold rows to publish. A checkpoint would lose those, so this epoch begins no more.
   */
  void suspend() {
    suspended = true;
    rest = null;
  }

  boolean isSuspended() {
    return suspended;
  }

  void leavingBarrier() {
    rest = null;
  }

  /** Asks for a checkpoint of the next barrier, or of the present one. */
  void want() {
    wanted = true;
    consider(false);
  }

  /**
   * Goes on writing an earlier epoch's pieces again, even if nothing else calls for checkpoints.
   */
  void renew() {
    if (checkpoints.isIdle() && savers.orElseThrow().renewals.unfinished(checkpoints.base())) {
      unsaved = true;
      want();
    }
  }

  /** Whether the tables are at rest and exactly as recorded, so that an epoch can end for free. */
  boolean isAllSaved() {
    return rest != null && !unsaved && checkpoints.isIdle();
  }

  /** Every piece is durable. The checkpoint is saved once the record points at them. */
  void saved(EpochMessage.Saved saved) {
    Manifest manifest = checkpoints.saved(saved);
    // Reports are gathered in the order of their arrival.
    Optional<Field> slowest =
        record
            .owners
            .get()
            .filter(_ -> !saved.reports().isEmpty())
            .map(owners -> owners.members().get(saved.lastWriter()).name())
            .map(EventFields::slowest);
    Runnable answerClients = calls.settle();
    Term.Changes changes = new Term.Changes();
    record.checkpoint.set(manifest, changes);
    cluster
        .term()
        .write(
            record.job().serves() ? changes : record.events.flush(changes),
            () -> {
              announce(manifest, checkpoints.written(now()), slowest);
              answerClients.run();
              sweepSharedStorage();
              consider(false);
              onRecorded.run();
            });
  }

  void epochEnded(long stamp) {
    checkpoints.epochEnded(stamp);
    calls.rewind();
    suspended = false;
    rest = null;
  }

  /** Records that some pieces are elsewhere. The old ones go only once that is written. */
  void relocate(List<Manifest.Relocation> relocations) {
    Term.Changes changes = new Term.Changes();
    record.checkpoint.set(checkpoints.relocate(relocations), changes);
    cluster
        .term()
        .write(
            changes,
            () -> {
              checkpoints.relocationWritten();
              checkpoints.settle(cluster.term().nextStamp());
              consider(false);
              onRecorded.run();
            });
  }

  /** Begins a checkpoint if there is a reason for one, and nothing stands in its way. */
  private void consider(boolean due) {
    if (rest != null
        && unsaved
        && checkpoints.isIdle()
        && (due || wanted || calls.needsCheckpoint())) {
      long id = cluster.term().nextStamp();
      checkpoints.begin(id, rest.round(), rest.history().encode(), now());
      calls.cut();
      Savers epoch = savers.orElseThrow();
      epoch.barrier.save(id, epoch.renewals.choose(checkpoints.base()));
      unsaved = false;
      wanted = false;
    }
  }

  /** Nothing follows a job's last event. If it is resumed, its next run makes up for this one. */
  private void announce(Manifest manifest, long nanos, Optional<Field> slowest) {
    if (record.ending.get().isPresent()) {
      return;
    }
    List<Field> fields = new ArrayList<>();
    fields.add(Field.of("round", manifest.round()));
    fields.add(Field.seconds("seconds", nanos));
    fields.add(Field.of("bytes", manifest.bytes()));
    manifest
        .survivableDiskLosses(
            record.owners.get().stream()
                .flatMap(owners -> owners.members().stream())
                .map(Member::name)
                .collect(Collectors.toSet()))
        .ifPresent(disks -> fields.add(Field.of("survives_lost_disks", disks)));
    slowest.ifPresent(fields::add);
    record.events.add("checkpoint", fields);
  }

  private boolean wasAnnounced(Manifest manifest) {
    return record
        .events
        .last(event -> event.kind().equals("checkpoint") && event.serial() > manifest.id())
        .isPresent();
  }

  private void sweepSharedStorage() {
    Optional<PieceDirectory> shared = PieceDirectory.shared(cluster.ports().files(), record.spec());
    if (shared.isPresent() && !sweeping) {
      sweeping = true;
      Scope.Body sweep = checkpoints.sweepOf(shared.get());
      sweeps.start(
          "sweep",
          () -> {
            try {
              sweep.run();
            } finally {
              sweeps.post(() -> sweeping = false);
            }
          });
    }
  }

  private long now() {
    return cluster.ports().scheduler().nowNanos();
  }
}
