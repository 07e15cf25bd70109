package tessera.core.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.checkpoint.Manifest;
import tessera.core.checkpoint.ReplicaSet;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.checkpoint.CheckpointState;
import tessera.core.coordinator.checkpoint.Rereplication;
import tessera.core.driver.program.Calls;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.output.Lease;
import tessera.core.output.Publication;
import tessera.core.task.Ticks;
import tessera.protocol.CheckpointFileName;
import tessera.protocol.Failure;
import tessera.protocol.JobState;
import tessera.protocol.Member;
import tessera.protocol.Message;
import tessera.protocol.Processes;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;
import tessera.protocol.spi.Network.Connection;

/**
 * One job on the leader, from when it is submitted, resumed or inherited until it stops. This is
 * what clients and workers see of it. Runs on the event loop.
 *
 * <pre>
 * under way --the program returns--> publishing --> stopping --recorded and tidy--> stopped
 *     `-------a bug, bad input or a cancel-------------^ ^------a failed job is cancelled--'
 * </pre>
 *
 * <p>While it is under way, {@link EpochSupervisor} runs its epochs. Publishing and stopping are
 * its {@link JobCompletion}. A failed job that is resumed gets a new run.
 */
public final class JobRun {
  private static final Logger LOG = LoggerFactory.getLogger(JobRun.class);

  /** Workers repeat their reports of missing files more often than this. */
  private static final int REPAIR_TICKS = 10 * Ticks.PER_SECOND;

  private final LeaderContext cluster;
  private final JobMetadata metadata;
  private final Calls calls = new Calls();
  private final EpochSupervisor supervisor;
  private final Optional<Lease> lease;
  private final Rereplication rereplication;
  private @Nullable JobCompletion completion;
  private long repairUntilTick;

  /** The job's ending, but only once the metadata store is known to have it. */
  private Optional<JobMetadata.Ending> ended;

  /** The cause says what interrupted the job, if it has run before. */
  public JobRun(LeaderContext cluster, JobMetadata metadata, String cause) {
    this.cluster = cluster;
    this.metadata = metadata;
    ended = metadata.ending.get();
    supervisor = new EpochSupervisor(cluster, metadata, calls, cause, new SupervisorOutcome());
    rereplication =
        new Rereplication(
            new SavedData(),
            cluster.failureDetector(),
            cluster.health(),
            cluster.term()::nextStamp);
    boolean staging =
        ended.isEmpty()
            && !metadata.job().output().isEmpty()
            && metadata.publication.get().isEmpty();
    lease = staging ? Optional.of(startLease()) : Optional.empty();
  }

  private Lease startLease() {
    return Lease.start(
        cluster.environment().scheduler(),
        cluster.environment().files(),
        JobCompletion.output(cluster, metadata),
        cluster.term().nextStamp(),
        supervisor::failed);
  }

  /** Keeps the job's checkpoint replicated in every state from which the job may run again. */
  public Rereplication rereplication() {
    return rereplication;
  }

  /** Takes a worker's report on a checkpoint file, which may be another job's. */
  public void received(Member worker, Message.ReplicaReport report) {
    if (report.outcome() != Message.ReplicaReport.Outcome.MISSING) {
      rereplication.received(worker, report);
      return;
    }
    CheckpointFileName.parse(report.problem())
        .filter(supervisor.checkpoints().neededFrom(worker.name())::contains)
        .ifPresent(
            missing -> {
              repairUntilTick = cluster.clock().now() + REPAIR_TICKS;
              rereplication.checkAgain(worker, missing);
            });
  }

  public CheckpointState checkpoints() {
    return supervisor.checkpoints();
  }

  /** Whether it takes outside updates, or has failed and would if it were resumed. */
  public boolean canServe() {
    return metadata.job().serves()
        && metadata.ending.get().filter(ending -> ending.state() != JobState.FAILED).isEmpty();
  }

  public JobMetadata metadata() {
    return metadata;
  }

  public String name() {
    return metadata.spec().name();
  }

  /** A final state is shown only once it is recorded. */
  public JobState state() {
    return ended.map(JobMetadata.Ending::state).orElse(supervisor.state());
  }

  /** Why the job failed, if it has stopped for that. */
  public Optional<Failure> failure() {
    return ended.flatMap(JobMetadata.Ending::failure);
  }

  /** Whether the job's last events are held back until they are recorded. */
  public boolean isStopping() {
    return completion != null && completion.isStopping();
  }

  /** Whether it has stopped, and is not on its way from failed to cancelled. */
  public boolean hasStopped() {
    return ended.isPresent() && !isStopping();
  }

  /** Whether going on with the job would need files that it has staged. */
  public boolean needsStaging() {
    return JobCompletion.needsStaging(metadata);
  }

  public void tick() {
    supervisor.tick();
    rereplication.tick();
  }

  public void received(Connection from, Message.Envelope envelope) {
    supervisor.epoch().ifPresent(epoch -> epoch.received(from, envelope));
  }

  public void lost(String address) {
    supervisor.epoch().ifPresent(epoch -> epoch.lost(address));
  }

  /** A worker's heartbeat says that its part of an epoch failed. */
  public void reported(Member worker, long failedEpoch, Failure failure) {
    supervisor.reported(worker, failedEpoch, failure);
  }

  /** A worker has said something of its executors, which the next epoch may be waiting for. */
  public void executorsChanged() {
    if (supervisor.epoch().isEmpty()) {
      supervisor.tick();
    }
  }

  /** The executor that every worker is to have for this job, if any. */
  public Optional<Processes.Request> executorRequest() {
    return supervisor.executorRequest().filter(_ -> ended.isEmpty());
  }

  public void call(Request.Call call, Consumer<Reply> client) {
    if (supervisor.isOver()) {
      client.accept(notRunning());
    } else if (!metadata.job().serves()) {
      client.accept(Reply.badInput(call.job() + " takes no outside reads or updates"));
    } else {
      calls.add(call, client);
    }
  }

  /** Stops the job, unless it is too late for that. A failed job gives up its checkpoint. */
  public void cancel() {
    if (completion == null && mayRunAgain()) {
      beginCompletion().stop(JobState.CANCELLED, Optional.empty());
    }
  }

  /**
   * Adds to a write the erasing of this job, which has stopped, and returns what to run once that
   * is done. If it failed, its checkpoint in shared storage goes too: nobody could free that later.
   */
  public Runnable erase(Term.Changes changes) {
    metadata.erase(changes);
    Optional<String> checkpointFiles = JobCompletion.sharedCheckpointFiles(cluster, metadata);
    return state() == JobState.FAILED && checkpointFiles.isPresent()
        ? cluster.storageCleanup().list(changes, List.of(checkpointFiles.get()), () -> {})
        : () -> {};
  }

  /** The leader's term is over. */
  public void close() {
    supervisor.end();
    lease.ifPresent(Lease::close);
    if (completion != null) {
      completion.close();
    }
    calls.refuseAll(new Reply.NotLeader());
  }

  /** Whether the job still has partitions or checkpoint copies on a worker. */
  public boolean needs(Member worker) {
    boolean member = supervisor.epoch().filter(epoch -> epoch.has(worker)).isPresent();
    return member
        || (mayRunAgain() && !supervisor.checkpoints().neededFrom(worker.name()).isEmpty());
  }

  public int partitionsOf(Member worker) {
    return supervisor.epoch().map(epoch -> epoch.partitionsOf(worker)).orElse(0);
  }

  /** What a worker must keep of this job; nothing once it is done or cancelled. */
  public Optional<Message.JobDirective> directiveFor(Member worker) {
    if (!mayRunAgain()) {
      return Optional.empty();
    }
    // Between epochs every worker keeps what it has loaded, since the next one may want it.
    boolean member =
        supervisor.epoch().map(epoch -> epoch.has(worker)).orElse(!supervisor.isOver());
    CheckpointState checkpoints = supervisor.checkpoints();
    List<CheckpointFileName> keep = new ArrayList<>(checkpoints.neededFrom(worker.name()));
    keep.addAll(rereplication.unfinishedOn(worker));
    return Optional.of(
        new Message.JobDirective(
            metadata.id,
            supervisor.endedBefore(),
            member,
            checkpoints.deletableBefore(),
            keep,
            supervisor.slowHosts()));
  }

  public Status.Job status() {
    Optional<Epoch> epoch = supervisor.epoch();
    return status(
        epoch.map(Epoch::delay).orElse(supervisor.waitingFor()),
        openStep(),
        epoch.map(Epoch::waitingFor).orElse(List.of()),
        isStopping() ? List.of() : metadata.events.counts());
  }

  /** The status without events, and without anything that takes a look at every worker. */
  public Status.Job summary() {
    return status(supervisor.waitingFor(), Optional.empty(), List.of(), List.of());
  }

  public Optional<Status.OpenStep> openStep() {
    return supervisor.epoch().flatMap(Epoch::openStep);
  }

  private Status.Job status(
      String detail,
      Optional<Status.OpenStep> step,
      List<Status.Waiting> awaited,
      List<Status.EventCount> events) {
    return new Status.Job(
        name(),
        metadata.id,
        metadata.spec().code(),
        state(),
        supervisor.round(),
        supervisor.checkpoints().recorded().map(Manifest::round).orElse(0L),
        failure().map(Failure::message).orElse(detail),
        metadata.events.elapsedNanos() / 1_000_000,
        step,
        awaited,
        events);
  }

  private boolean mayRunAgain() {
    return ended.isEmpty() || state() == JobState.FAILED;
  }

  private JobCompletion beginCompletion() {
    supervisor.end();
    lease.ifPresent(Lease::close);
    calls.refuseAll(notRunning());
    completion =
        new JobCompletion(
            cluster,
            metadata,
            () -> {
              completion = null;
              ended = metadata.ending.get();
            });
    return completion;
  }

  private Reply notRunning() {
    return new Reply.Refused(new Failure(Failure.Kind.ERROR, name() + " is not running", ""));
  }

  private final class SavedData implements Rereplication.Dataset {
    @Override
    public long id() {
      return metadata.id;
    }

    /**
     * A batch job's epoch saves everything again by itself, and needs help only if files vanish
     * while it runs. A job that is being resumed gets a new run, which must find the metadata store
     * as it is.
     */
    @Override
    public Optional<Manifest> manifest() {
      boolean resuming = ended.isPresent() && metadata.ending.get().isEmpty();
      boolean savesItself =
          supervisor.epoch().isPresent()
              && !metadata.job().serves()
              && cluster.clock().now() >= repairUntilTick;
      return resuming || savesItself || !metadata.spec().savesOnWorkers()
          ? Optional.empty()
          : metadata.checkpoint.get();
    }

    @Override
    public Optional<List<Member>> writers() {
      return supervisor.epoch().map(epoch -> epoch.plan.members());
    }

    @Override
    public int leastCopies() {
      int members = writers().map(List::size).orElse(0);
      return Math.max(Readiness.leastWorkers(metadata), Math.min(ReplicaSet.COPIES, members));
    }

    /** Tests make this small, so that small segments are copied in parts too. */
    @Override
    public int partBytes() {
      return Math.max(64, cluster.shuffleSettings().inFlightBytes());
    }

    @Override
    public void relocate(List<Manifest.Relocation> relocations) {
      supervisor.checkpointCoordinator().relocate(relocations);
    }

    @Override
    public void discardAbandoned() {
      supervisor.checkpoints().allowDeletingBefore(cluster.term().nextStamp());
    }
  }

  private final class SupervisorOutcome implements EpochSupervisor.Outcome {
    @Override
    public void finished(Optional<Publication> publication) {
      Optional<Catalog.StagedVersion> table =
          supervisor.epoch().flatMap(epoch -> epoch.tables.takeStagedVersion());
      beginCompletion().finish(publication, table);
    }

    @Override
    public void failed(Failure failure) {
      LOG.warn("{}: failed: {}", name(), failure.message());
      beginCompletion().stop(JobState.FAILED, Optional.of(failure));
    }
  }
}
