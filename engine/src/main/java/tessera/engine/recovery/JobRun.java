package tessera.engine.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.catalog.Catalog;
import tessera.engine.checkpoint.Checkpoints;
import tessera.engine.checkpoint.Holders;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.checkpoint.Rereplication;
import tessera.engine.output.Lease;
import tessera.engine.output.Publication;
import tessera.engine.port.Network.Connection;
import tessera.engine.program.Calls;
import tessera.engine.record.JobRecord;
import tessera.engine.record.Term;
import tessera.engine.wire.Failure;
import tessera.engine.wire.JobState;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.PieceName;
import tessera.engine.wire.Processes;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;
import tessera.engine.wire.Status;

/**
 * One job on the leader, from when it is submitted, resumed or inherited until it stops. This is
 * what clients and workers see of it. Lives on the loop.
 *
 * <pre>
 * under way --the program returns--> publishing --> stopping --recorded and tidy--> stopped
 *     `-------a bug, bad input or a cancel-------------^ ^------a failed job is cancelled--'
 * </pre>
 *
 * <p>While it is under way, {@link Recovery} runs its epochs. Publishing and stopping are its
 * {@link Conclusion}. A failed job that is resumed gets a new run.
 */
public final class JobRun {
  private static final Logger LOG = LoggerFactory.getLogger(JobRun.class);

  private final Cluster cluster;
  private final JobRecord record;
  private final Calls calls = new Calls();
  private final Recovery recovery;
  private final Optional<Lease> lease;
  private final Rereplication rereplication;
  private @Nullable Conclusion conclusion;

  /** The job's ending, but only once the record is known to have it. */
  private Optional<JobRecord.Ending> ended;

  /** The cause is why the job is not running already, should it have run before. */
  public JobRun(Cluster cluster, JobRecord record, String cause) {
    this.cluster = cluster;
    this.record = record;
    ended = record.ending.get();
    recovery = new Recovery(cluster, record, calls, cause, new RecoveryOutcome());
    rereplication =
        new Rereplication(
            new SavedData(), cluster.roster(), cluster.exclusions(), cluster.term()::nextStamp);
    boolean staging =
        ended.isEmpty() && !record.job().output().isEmpty() && record.publication.get().isEmpty();
    lease = staging ? Optional.of(startLease()) : Optional.empty();
  }

  private Lease startLease() {
    return Lease.start(
        cluster.ports().scheduler(),
        cluster.ports().files(),
        Conclusion.output(cluster, record),
        cluster.term().nextStamp(),
        recovery::failed);
  }

  /** Looks after the job's checkpoint in every state from which the job may run again. */
  public Rereplication rereplication() {
    return rereplication;
  }

  public JobRecord record() {
    return record;
  }

  public String name() {
    return record.spec().name();
  }

  /** A final state is shown only once it is recorded. */
  public JobState state() {
    return ended.map(JobRecord.Ending::state).orElse(recovery.state());
  }

  /** Why the job failed, if it has stopped for that. */
  public Optional<Failure> failure() {
    return ended.flatMap(JobRecord.Ending::failure);
  }

  /** Whether the job's last events are held back until they are recorded. */
  public boolean isStopping() {
    return conclusion != null && conclusion.isStopping();
  }

  /** Whether it has stopped, and is not on its way from failed to cancelled. */
  public boolean isAtRest() {
    return ended.isPresent() && !isStopping();
  }

  /** Whether going on with the job would need files that it has staged. */
  public boolean needsStaging() {
    return Conclusion.needsStaging(record);
  }

  public void tick() {
    recovery.tick();
    rereplication.tick();
  }

  public void received(Connection from, Message.Envelope envelope) {
    recovery.epoch().ifPresent(epoch -> epoch.received(from, envelope));
  }

  public void lost(String address) {
    recovery.epoch().ifPresent(epoch -> epoch.lost(address));
  }

  /** A worker's heartbeat says that its part of an epoch failed. */
  public void reported(Member worker, long failedEpoch, Failure failure) {
    recovery.reported(worker, failedEpoch, failure);
  }

  /** A worker has said something of its executors, which the next epoch may be waiting for. */
  public void executorsChanged() {
    if (recovery.epoch().isEmpty()) {
      recovery.tick();
    }
  }

  /** The executor that every worker is to have for this job, if any. */
  public Optional<Processes.Request> executorRequest() {
    return recovery.executorRequest().filter(_ -> ended.isEmpty());
  }

  public void call(Request.Call call, Consumer<Reply> client) {
    if (recovery.isOver()) {
      client.accept(notRunning());
    } else if (!record.job().serves()) {
      client.accept(Reply.badInput(call.job() + " takes no outside reads or updates"));
    } else {
      calls.add(call, client);
    }
  }

  /** Stops the job, unless it is too late for that. A failed job gives up its checkpoint. */
  public void cancel() {
    if (conclusion == null && mayRunAgain()) {
      conclude().stop(JobState.CANCELLED, Optional.empty());
    }
  }

  /**
   * Adds to a write the erasing of this job, which has stopped, and returns what to run once that
   * is done. If it failed, its checkpoint in shared storage goes too: nobody could free that later.
   */
  public Runnable erase(Term.Changes changes) {
    record.erase(changes);
    Optional<String> pieces = Conclusion.sharedPieces(cluster, record);
    return state() == JobState.FAILED && pieces.isPresent()
        ? cluster.leftovers().list(changes, List.of(pieces.get()), () -> {})
        : () -> {};
  }

  /** The leader's term is over. */
  public void close() {
    recovery.end();
    lease.ifPresent(Lease::close);
    if (conclusion != null) {
      conclusion.close();
    }
    calls.refuseAll(new Reply.NotLeader());
  }

  /** Whether the job still has partitions or checkpoint copies on a worker. */
  public boolean needs(Member worker) {
    boolean member = recovery.epoch().filter(epoch -> epoch.has(worker)).isPresent();
    return member || (mayRunAgain() && !recovery.checkpoints().neededFrom(worker.name()).isEmpty());
  }

  public int partitionsOf(Member worker) {
    return recovery.epoch().map(epoch -> epoch.partitionsOf(worker)).orElse(0);
  }

  /** What a worker must keep of this job; nothing once it is done or cancelled. */
  public Optional<Message.JobDirective> directiveFor(Member worker) {
    if (!mayRunAgain()) {
      return Optional.empty();
    }
    // Between epochs every worker keeps what it has loaded, since the next one may want it.
    boolean member = recovery.epoch().map(epoch -> epoch.has(worker)).orElse(!recovery.isOver());
    Checkpoints checkpoints = recovery.checkpoints();
    List<PieceName> keep = new ArrayList<>(checkpoints.neededFrom(worker.name()));
    keep.addAll(rereplication.unfinishedOn(worker));
    return Optional.of(
        new Message.JobDirective(
            record.id,
            recovery.endedBefore(),
            member,
            checkpoints.settled(),
            keep,
            cluster.slowMachines().slowHosts()));
  }

  public Status.Job status() {
    Optional<Epoch> epoch = recovery.epoch();
    return status(
        epoch.map(Epoch::delay).orElse(recovery.waitingFor()),
        epoch.map(Epoch::waitingFor).orElse(List.of()),
        isStopping() ? List.of() : record.events.tallies());
  }

  /** The status without events, and without anything that takes a look at every worker. */
  public Status.Job summary() {
    return status(recovery.waitingFor(), List.of(), List.of());
  }

  private Status.Job status(
      String detail, List<Status.Waiting> awaited, List<Status.Tally> events) {
    return new Status.Job(
        name(),
        record.id,
        record.spec().code(),
        state(),
        recovery.round(),
        recovery.checkpoints().recorded().map(Manifest::round).orElse(0L),
        failure().map(Failure::message).orElse(detail),
        awaited,
        events);
  }

  private boolean mayRunAgain() {
    return ended.isEmpty() || state() == JobState.FAILED;
  }

  private Conclusion conclude() {
    recovery.end();
    lease.ifPresent(Lease::close);
    calls.refuseAll(notRunning());
    conclusion =
        new Conclusion(
            cluster,
            record,
            () -> {
              conclusion = null;
              ended = record.ending.get();
            });
    return conclusion;
  }

  private Reply notRunning() {
    return new Reply.Refused(new Failure(Failure.Kind.ERROR, name() + " is not running", ""));
  }

  private final class SavedData implements Rereplication.Dataset {
    @Override
    public long id() {
      return record.id;
    }

    /**
     * A batch job's epoch saves everything again as soon as it is set up. A job that is being
     * resumed gets a new run, which must find the record as it is.
     */
    @Override
    public Optional<Manifest> manifest() {
      boolean resuming = ended.isPresent() && record.ending.get().isEmpty();
      boolean savesItself = recovery.epoch().isPresent() && !record.job().serves();
      return resuming || savesItself || !record.spec().savesOnWorkers()
          ? Optional.empty()
          : record.checkpoint.get();
    }

    @Override
    public Optional<List<Member>> writers() {
      return recovery.epoch().map(epoch -> epoch.plan.members());
    }

    @Override
    public int leastCopies() {
      int members = writers().map(List::size).orElse(0);
      return Math.max(Readiness.leastWorkers(record), Math.min(Holders.COPIES, members));
    }

    /** Tests make this small, so that small segments are copied in parts too. */
    @Override
    public int partBytes() {
      return Math.max(64, cluster.tuning().inFlightBytes());
    }

    @Override
    public void relocate(List<Manifest.Relocation> relocations) {
      recovery.saving().relocate(relocations);
    }

    @Override
    public void discardAbandoned() {
      recovery.checkpoints().settle(cluster.term().nextStamp());
    }
  }

  private final class RecoveryOutcome implements Recovery.Outcome {
    @Override
    public void finished(Optional<Publication> publication) {
      Optional<Catalog.Draft> table = recovery.epoch().flatMap(epoch -> epoch.tables.takeDraft());
      conclude().finish(publication, table);
    }

    @Override
    public void failed(Failure failure) {
      LOG.warn("{}: failed: {}", name(), failure.message());
      conclude().stop(JobState.FAILED, Optional.of(failure));
    }
  }
}
