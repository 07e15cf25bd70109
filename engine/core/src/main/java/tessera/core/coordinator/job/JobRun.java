package tessera.core.coordinator.job;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.driver.program.Calls;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Term;
import tessera.core.output.Lease;
import tessera.core.output.Publication;
import tessera.core.store.Dataset;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.Manifest;
import tessera.core.store.ReplicaSet;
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

  private final LeaderContext cluster;
  private final JobMetadata metadata;
  private final Calls calls = new Calls();
  private final EpochSupervisor supervisor;
  private final Optional<Lease> lease;
  private final Dataset dataset;
  private @Nullable JobCompletion completion;

  /** The job's ending, but only once the metadata store is known to have it. */
  private Optional<JobMetadata.Ending> ended;

  /** The cause says what interrupted the job, if it has run before. */
  public JobRun(
      LeaderContext cluster,
      JobMetadata metadata,
      String cause,
      BooleanSupplier servingJobRecovers) {
    this.cluster = cluster;
    this.metadata = metadata;
    ended = metadata.ending.get();
    dataset = cluster.store().dataset(metadata.id);
    dataset.adopt(new CheckpointOwner(), metadata.checkpoint.get());
    supervisor =
        new EpochSupervisor(
            cluster, metadata, calls, cause, servingJobRecovers, new SupervisorOutcome());
    dropFilesIfOver();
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

  /** The job's checkpoint files. They are repaired in every state from which it may run again. */
  public Dataset dataset() {
    return dataset;
  }

  /** Whether it takes outside updates, or has failed and would if it were resumed. */
  public boolean canServe() {
    return metadata.job().serves()
        && metadata.ending.get().filter(ending -> ending.state() != JobState.FAILED).isEmpty();
  }

  public boolean servesAndIsRecovering() {
    return metadata.job().serves() && supervisor.isRecovering();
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
  }

  public void received(Connection from, Message.Envelope envelope) {
    supervisor.epoch().ifPresent(epoch -> epoch.barrier.received(from, envelope));
  }

  public void lost(String address) {
    supervisor.epoch().ifPresent(epoch -> epoch.barrier.lost(address));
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

  /** The executor that every worker is to have for this job, until its end is recorded. */
  public Optional<Processes.Request> executorRequest() {
    return supervisor.allocation.request().filter(_ -> ended.isEmpty());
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
   * Adds to a write the erasing of this job, which has stopped. If it failed, its checkpoint in
   * shared storage goes too: nobody could free that later.
   */
  public void erase(Term.Changes changes) {
    metadata.erase(changes);
    Optional<String> files = DatasetDirectory.sharedLocation(metadata.spec());
    if (state() == JobState.FAILED && files.isPresent()) {
      cluster.storageCleanup().list(changes, List.of(files.get()), () -> {});
    }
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

  public boolean hasMember(Member worker) {
    return supervisor.epoch().filter(epoch -> epoch.has(worker)).isPresent();
  }

  /** Why the job does without a worker on which it has failed, in words that follow its name. */
  public Optional<String> exclusionOf(Member worker) {
    return Optional.ofNullable(supervisor.excluded().get(worker))
        .map(why -> "is left out of " + name() + ": " + why);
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
    return Optional.of(
        new Message.JobDirective(
            metadata.id, supervisor.endedBefore(), member, supervisor.health.slowHosts()));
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
        dataset.recorded().map(Manifest::round).orElse(0L),
        failure()
            .map(Failure::message)
            .orElse(detail.isEmpty() ? supervisor.describeExcluded() : detail),
        metadata.events.elapsedNanos() / 1_000_000,
        step,
        awaited,
        events);
  }

  /** False only once the metadata store is known to have its end. */
  public boolean mayRunAgain() {
    return ended.isEmpty() || state() == JobState.FAILED;
  }

  private void dropFilesIfOver() {
    if (!mayRunAgain()) {
      dataset.drop();
    }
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
              dropFilesIfOver();
            });
    return completion;
  }

  private Reply notRunning() {
    return Reply.error(name() + " is not running");
  }

  private final class CheckpointOwner implements Dataset.Owner {
    @Override
    public String name() {
      return JobRun.this.name();
    }

    /** A job that is being resumed gets a new run, which must find the metadata store as it is. */
    @Override
    public boolean mayRepair() {
      boolean resuming = ended.isPresent() && metadata.ending.get().isEmpty();
      return !resuming && metadata.checkpoint.get().isPresent();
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

    @Override
    public void relocate(List<Manifest.Relocation> relocations) {
      supervisor.checkpointCoordinator.relocate(relocations);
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
