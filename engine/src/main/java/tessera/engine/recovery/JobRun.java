package tessera.engine.recovery;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.assignment.Assignment;
import tessera.engine.checkpoint.Checkpoints;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.checkpoint.Restoration;
import tessera.engine.membership.Stragglers;
import tessera.engine.output.Publication;
import tessera.engine.port.Network.Connection;
import tessera.engine.program.Calls;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Failure;
import tessera.engine.wire.JobState;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;
import tessera.engine.wire.Status;

/**
 * One job on the leader, from when it is submitted, resumed or inherited until it stops.
 *
 * <pre>
 * between epochs --enough workers--> setting up --restored--> running --returned--> concluding
 *       ^------------ a death, a broken path, a move -------------'                     |
 *                     (a bug, bad input or a cancel concludes from any state)        stopped
 * </pre>
 *
 * <p>Every epoch starts from the recorded checkpoint, so a fault in the middle of a recovery is
 * just another fault. Lives on the loop.
 */
public final class JobRun {
  private static final Logger LOG = LoggerFactory.getLogger(JobRun.class);

  private final Cluster cluster;
  private final JobRecord record;
  private final Calls calls = new Calls();
  private final Stragglers stragglers = new Stragglers();
  private final Starvations starvations = new Starvations();
  private final Saving saving;
  private final Downtime downtime;
  private final MissingPieces missingPieces;
  private final Backoff backoff;
  private final StorageFailures storageFailures;
  private final long firstStamp;
  private @Nullable Epoch epoch;
  private @Nullable Conclusion conclusion;
  private JobState state = JobState.WAITING;
  private String waitingFor = "";
  private boolean begun;
  private long endedBefore;
  private long round;

  /** The cause is why the job is not running already, should it have run before. */
  public JobRun(Cluster cluster, JobRecord record, String cause) {
    this.cluster = cluster;
    this.record = record;
    saving = new Saving(cluster, record, calls, this::checkpointRecorded);
    downtime = new Downtime(cluster.ports().scheduler(), record);
    missingPieces = new MissingPieces(cluster, record, saving.checkpoints(), downtime);
    backoff = new Backoff(cluster.roster());
    storageFailures = new StorageFailures(cluster);
    firstStamp = cluster.term().nextStamp();
    endedBefore = firstStamp;
    saving.epochEnded(endedBefore);
    round =
        record
            .events
            .last(event -> event.kind().equals("round"))
            .flatMap(event -> event.get("round"))
            .map(Long::parseLong)
            .orElse(0L);
    if (record.ending.get().isPresent()) {
      state = record.ending.get().get().state();
    } else if (record.owners.get().isPresent()) {
      downtime.blame(cause);
    }
  }

  public JobRecord record() {
    return record;
  }

  /** A final state is shown only once it is recorded. */
  public JobState state() {
    return state;
  }

  /** Whether the job's last events are held back until they are recorded. */
  public boolean isStopping() {
    return conclusion != null && conclusion.isStopping();
  }

  /** A staging directory that was given up is never used again: its removal may come late. */
  public long stagingOnResume() {
    return record.job().staging() + (Conclusion.needsStaging(record) ? 0 : 1);
  }

  public void tick() {
    if (epoch != null) {
      epoch.tick();
      storageFailures.due().ifPresent(this::fail);
    } else {
      advance();
    }
  }

  public void received(Connection from, Message.Envelope envelope) {
    if (epoch != null) {
      epoch.received(from, envelope);
    }
  }

  public void lost(String address) {
    if (epoch != null) {
      epoch.lost(address);
    }
  }

  /** A worker's failure counts if it is of this epoch, or is of a kind that outlasts its own. */
  public void reported(Member worker, long failedEpoch, Failure failure) {
    if ((epoch != null && epoch.stamp == failedEpoch)
        || failure.kind() == Failure.Kind.VIOLATION
        || (failure.kind() == Failure.Kind.MEMORY && failedEpoch > firstStamp)) {
      if (!storageFailures.gather(worker, failure)) {
        fail(failure);
      }
    }
  }

  /** A worker has started afresh for lack of memory. A job that serves keeps trying. */
  public void starved(String worker) {
    if (begun
        && !record.job().serves()
        && starvations.add(worker, epoch != null ? epoch.round() : round)) {
      String message =
          "round %d: %s ran out of memory twice, too completely to say where (OutOfMemoryError)"
              .formatted(starvations.furthestRound() + 1, worker);
      fail(new Failure(Failure.Kind.MEMORY, message, ""));
    }
  }

  public void call(Request.Call call, Consumer<Reply> client) {
    if (state.stopped() || conclusion != null) {
      client.accept(notRunning());
    } else if (!record.job().serves()) {
      client.accept(Reply.badInput(call.job() + " takes no outside reads or updates"));
    } else {
      calls.add(call, client);
    }
  }

  /** Stops the job, unless it is too late for that. A failed job gives up its checkpoint. */
  public void cancel() {
    if (conclusion == null && (!state.stopped() || state == JobState.FAILED)) {
      conclude().stop(JobState.CANCELLED, Optional.empty());
    }
  }

  /** The leader's term is over. */
  public void close() {
    endEpoch();
    if (conclusion != null) {
      conclusion.close();
    }
    calls.refuseAll(new Reply.NotLeader());
  }

  /** Whether the job still has partitions or checkpoint copies on a worker. */
  public boolean needs(Member worker) {
    boolean owns = epoch != null ? epoch.has(worker) : !state.stopped() && wasMember(worker);
    return owns || (!state.stopped() && !saving.checkpoints().neededFrom(worker.name()).isEmpty());
  }

  public int partitionsOf(Member worker) {
    return epoch == null ? 0 : epoch.partitionsOf(worker);
  }

  /** What a worker must keep of this job; nothing once it is done or cancelled. */
  public Optional<Message.JobDirective> directiveFor(Member worker) {
    if (state.stopped() && state != JobState.FAILED) {
      return Optional.empty();
    }
    boolean member = epoch != null ? epoch.has(worker) : conclusion == null && !state.stopped();
    Checkpoints checkpoints = saving.checkpoints();
    return Optional.of(
        new Message.JobDirective(
            record.id,
            endedBefore,
            member,
            checkpoints.settled(),
            checkpoints.neededFrom(worker.name())));
  }

  public Status.Job status() {
    List<Status.Tally> events = isStopping() ? List.of() : record.events.tallies();
    return epoch == null
        ? status(waitingFor, List.of(), events)
        : status(epoch.saveProblem(), epoch.waitingFor(), events);
  }

  /** The status without events, or what takes a look at every worker. */
  public Status.Job summary() {
    return status(waitingFor, List.of(), List.of());
  }

  private Status.Job status(
      String detail, List<Status.Waiting> awaited, List<Status.Tally> events) {
    Optional<Failure> failure =
        state.stopped() ? record.ending.get().flatMap(JobRecord.Ending::failure) : Optional.empty();
    return new Status.Job(
        record.spec().name(),
        record.id,
        record.spec().code(),
        state,
        epoch != null ? epoch.round() : round,
        saving.checkpoints().recorded().map(Manifest::round).orElse(0L),
        failure.map(Failure::message).orElse(detail),
        awaited,
        events);
  }

  /** Between epochs: begins the next one if it can. */
  private void advance() {
    if (epoch != null
        || conclusion != null
        || state.stopped()
        || saving.checkpoints().isRecording()) {
      return;
    }
    if (record.publication.get().isPresent()) {
      state = JobState.RUNNING;
      conclude().publish(record.publication.get().get());
      return;
    }
    List<Member> members = cluster.exclusions().eligible();
    Optional<String> lack =
        Readiness.lack(record, cluster.roster(), members.size(), !begun).or(missingPieces::awaited);
    if (lack.isPresent()) {
      state = JobState.WAITING;
      if (!lack.get().equals(waitingFor)) {
        record.events.add("waiting", Field.of("message", lack.get()));
      }
      waitingFor = lack.get();
    } else if (backoff.isOver()) {
      begin(members);
    }
  }

  private void begin(List<Member> eligible) {
    Term.Changes changes = new Term.Changes();
    List<Member> members =
        cluster.seating().seat(eligible, record.owners.get().map(JobRecord.Owners::members));
    record.owners.set(Assignment.of(record, members, downtime.isMove(), stragglers::pace), changes);
    cluster.term().write(changes, () -> {});
    state = downtime.isOn() ? JobState.RECOVERING : JobState.RUNNING;
    waitingFor = "";
    begun = true;
    epoch = new Epoch(cluster, record, saving, calls, stragglers, new EpochOutcome());
    endedBefore = epoch.stamp;
    epoch.start();
  }

  private void interrupt(String cause, boolean fault) {
    endEpoch();
    state = JobState.RECOVERING;
    downtime.interrupted(cause, fault);
    advance();
  }

  private void endEpoch() {
    if (epoch != null) {
      round = epoch.round();
      storageFailures.leaveOutCulprits(epoch.plan.members().size());
      epoch.close();
      epoch = null;
      endedBefore = cluster.term().nextStamp();
      saving.epochEnded(endedBefore);
    }
  }

  private void fail(Failure failure) {
    if (conclusion != null || state.stopped()) {
      return;
    }
    if (failure.kind() == Failure.Kind.STORAGE
        && epoch != null
        && backoff.retryStorage(epoch.round())) {
      interrupt(failure.message(), true);
      return;
    }
    LOG.warn("{}: failed: {}", record.spec().name(), failure.message());
    conclude().stop(JobState.FAILED, Optional.of(failure));
  }

  private Conclusion conclude() {
    endEpoch();
    calls.refuseAll(notRunning());
    waitingFor = "";
    conclusion =
        new Conclusion(
            cluster,
            record,
            () -> {
              conclusion = null;
              state = record.ending.get().orElseThrow().state();
            });
    return conclusion;
  }

  private void checkpointRecorded() {
    if (epoch != null) {
      epoch.moveIfSaved();
    } else {
      advance();
    }
  }

  private boolean wasMember(Member worker) {
    return record.owners.get().filter(owners -> owners.members().contains(worker)).isPresent();
  }

  private Reply notRunning() {
    return new Reply.Refused(
        new Failure(Failure.Kind.ERROR, record.spec().name() + " is not running", ""));
  }

  private final class EpochOutcome implements Epoch.Outcome {
    @Override
    public void restored(Restoration.Result result) {
      for (Restoration.BadCopy copy : result.bad()) {
        record.events.add(
            "bad_copy",
            Field.of("piece", copy.piece().fileName()),
            Field.of("holder", copy.holder()));
      }
      if (!result.lost().isEmpty()) {
        lose(
            "every copy of piece "
                + result.lost().getFirst().fileName()
                + " is missing or corrupt");
      } else if (!result.unavailable().isEmpty()) {
        String why =
            "no good copy of piece "
                + result.unavailable().getFirst().fileName()
                + " is within reach";
        endEpoch();
        backoff.pause(missingPieces.keepWaiting(why) ? 2 * Ticks.PER_SECOND : 0);
        interrupt(why, true);
      } else {
        resume();
      }
    }

    @Override
    public void broken(String cause) {
      interrupt(cause, true);
    }

    @Override
    public void outgrown(String cause) {
      interrupt(cause, false);
    }

    @Override
    public void failed(Failure failure) {
      fail(failure);
    }

    @Override
    public void finished(Optional<Publication> publication) {
      Conclusion end = conclude();
      publication.ifPresentOrElse(end::publish, () -> end.stop(JobState.DONE, Optional.empty()));
    }

    private void lose(String why) {
      if (record.job().serves()) {
        String message =
            "the checkpoint cannot be restored, because "
                + why
                + ". It holds acknowledged updates, so the job stops; put a copy back and resume it, or cancel it";
        fail(new Failure(Failure.Kind.ERROR, message, ""));
      } else {
        endEpoch();
        missingPieces.giveUp(why);
        advance();
      }
    }

    private void resume() {
      downtime.ended();
      missingPieces.found();
      state = JobState.RUNNING;
    }
  }
}
