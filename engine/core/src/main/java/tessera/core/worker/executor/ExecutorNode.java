package tessera.core.worker.executor;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.input.WatchedDisk;
import tessera.core.jar.ExecutorJar;
import tessera.core.metadata.Term;
import tessera.core.process.ChildEndpoint;
import tessera.core.rpc.Peers;
import tessera.core.spi.Environment;
import tessera.core.spi.ParentChannel;
import tessera.core.store.WorkerStore;
import tessera.core.worker.epoch.CachedInputs;
import tessera.core.worker.epoch.WorkerEpoch;
import tessera.protocol.Activity;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.Failure;
import tessera.protocol.Health;
import tessera.protocol.Message;
import tessera.protocol.Payload;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.protocol.spi.Network.Connection;

/**
 * An executor. It takes part in the epochs of the job that its worker has assigned to it, and
 * reports its progress to the worker. Runs on the event loop.
 *
 * <p>Bulk data never passes through the worker: executors have a port of their own, talk to each
 * other and to the leader directly, and read and write checkpoint files in the worker's state
 * directory. Only the worker removes those files.
 */
public final class ExecutorNode implements ChildEndpoint.Role {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorNode.class);

  /**
   * What an executor is told when its process starts.
   *
   * @param stateDirectory its worker's
   * @param controllers every controller's address
   */
  public record Settings(String stateDirectory, List<String> controllers, long heapBytes) {}

  private final Environment environment;
  private final Settings settings;
  private final ChildEndpoint worker;
  private final Peers peers;

  private final WorkerStore store;
  private final ExecutorJar jar;
  private final WatchedDisk disk;
  private @Nullable Job job;
  private long term;
  private Runnable onEpoch = () -> {};

  public ExecutorNode(Environment environment, ParentChannel parent, Settings settings) {
    this.settings = settings;
    worker = new ChildEndpoint(environment.scheduler(), parent, this);
    peers = new Peers(environment.scheduler(), environment.network(), new Listener());

    jar = new ExecutorJar(environment.scheduler(), peers.requests, settings.controllers);
    disk = new WatchedDisk(environment.disk());
    this.environment = environment.withJars(_ -> jar.await()).withDisk(disk);
    store = new WorkerStore(environment, peers.requests, settings.stateDirectory());
  }

  /** Sets what runs just before each epoch begins here. */
  public void onEpoch(Runnable action) {
    onEpoch = action;
  }

  public void start() {
    peers.listen();
    worker.start();
  }

  @Override
  public void received(byte[] message) {
    switch (Wire.decode(ExecutorMessage.class, message)) {
      case ExecutorMessage.Assign assign -> {
        job = new Job(assign);
        report();
      }
      case ExecutorMessage.Directed directed -> {
        term = directed.term();
        if (job != null) {
          job.directed(directed);
        }
      }
    }
  }

  @Override
  public CompletableFuture<?> reset() {
    Job last = job;
    job = null;
    jar.reset();
    return last == null ? CompletableFuture.completedFuture(true) : last.close();
  }

  @Override
  public void tick() {
    peers.tick(settings.controllers);
    peers.requests.tick();
    epoch().ifPresent(WorkerEpoch::tick);
    var hung = disk.tick();
    if (hung.isPresent() && job != null && job.current != null) {
      job.failed(Failure.of(hung.get()));
    }
    report();
  }

  private Optional<WorkerEpoch> epoch() {
    return job == null ? Optional.empty() : Optional.ofNullable(job.current);
  }

  private void report() {
    if (job != null) {
      worker.send(
          Wire.encode(
              ExecutorMessage.Report.class, new ExecutorMessage.Report(job.self, job.progress())));
    }
  }

  private void received(Connection from, Message.Envelope envelope, Payload payload) {
    Job current = job;
    if (current == null || envelope.job() != current.assign.job()) {
      return;
    }
    if (envelope.body().orElse(null) instanceof EpochMessage.Begin(EpochPlan plan, _)) {
      int self = plan.members().indexOf(current.assign.worker());
      // The plan is for an earlier process at this address, or from a deposed leader.
      if (self < 0
          || !plan.executors().get(self).equals(current.self)
          || Term.of(envelope.epoch()) < term) {
        return;
      }
      onEpoch.run();
      jar.begin(plan, envelope.epoch(), self);
      current.begin(plan, envelope.epoch(), self);
    }
    epoch().ifPresent(epoch -> epoch.received(from, envelope, payload));
  }

  private final class Listener implements Peers.Listener {
    @Override
    public void received(Connection from, Message message, Payload payload) {
      switch (message) {
        case Message.Envelope envelope -> ExecutorNode.this.received(from, envelope, payload);

        case Message.ClientRequest(long id, Request.ReadJar read) ->
            Peers.reply(from, new Message.ClientReply(id, jar.answer(read)));
        case Message.ClientRequest(long id, Request.ReadRange read) -> store.serve(from, id, read);
        default -> LOG.debug("an executor has no use for a {}", message.getClass().getSimpleName());
      }
    }

    @Override
    public void lost(String address, boolean refused) {
      epoch().ifPresent(epoch -> epoch.lost(address));
    }
  }

  /** One job in its executor, through its epochs. */
  private final class Job {
    final ExecutorMessage.Assign assign;
    final EpochPlan.Executor self;
    private String name = "";
    private long epoch;

    private @Nullable WorkerEpoch current;
    private CompletableFuture<Optional<CachedInputs>> cached =
        CompletableFuture.completedFuture(Optional.empty());
    private CompletableFuture<?> tasksEnded = cached.thenRun(() -> {});
    private Optional<Failure> failure = Optional.empty();

    Job(ExecutorMessage.Assign assign) {
      this.assign = assign;
      self =
          new EpochPlan.Executor(assign.id(), environment.network().address(), settings.heapBytes);
    }

    /** Leaves the present epoch for a higher one. */
    void begin(EpochPlan plan, long nextEpoch, int rank) {
      if (nextEpoch <= epoch) {
        return;
      }
      leave();
      name = plan.spec().name();
      LOG.info(
          "{}: epoch {} with {} workers", name, Long.toHexString(nextEpoch), plan.members().size());
      epoch = nextEpoch;

      failure = failure.filter(Failure::isViolation);
      current = new WorkerEpoch(environment, peers, store, plan, epoch, rank, cached, this::failed);
    }

    /** Stops work that the leader has given up, and frees the job's memory if it is not wanted. */
    void directed(ExecutorMessage.Directed directive) {
      environment.files().avoid(directive.slowHosts());
      if (directive.epoch() > epoch) {
        leave();
        if (!directive.member()) {
          releaseInputs();
        }
      }
    }

    /** Stops for good. The future completes once the job's last task has ended. */
    CompletableFuture<?> close() {
      leave();
      releaseInputs();
      return tasksEnded;
    }

    /** Deleting large files takes time, so it is done on a task. */
    private void releaseInputs() {
      CompletableFuture<?> unused =
          cached.thenAccept(
              kept ->
                  kept.ifPresent(
                      inputs -> environment.scheduler().start("release", inputs::release)));
      tasksEnded = CompletableFuture.allOf(tasksEnded, unused);
      cached = CompletableFuture.completedFuture(Optional.empty());
    }

    private void leave() {
      if (current != null) {
        cached = current.close();
        tasksEnded = CompletableFuture.allOf(tasksEnded, cached);
        current = null;
      }
    }

    Message.JobProgress progress() {
      return current != null && failure.isEmpty()
          ? current.progress()
          : new Message.JobProgress(
              assign.job(),
              epoch,
              0,
              Activity.of("stopped"),
              List.of(),
              Health.UNKNOWN,
              Map.of(),
              0,
              List.of(),
              List.of(),
              "",
              0,
              0,
              failure);
    }

    private void failed(Failure cause) {
      LOG.warn("{}: {}\n{}", name, cause.message(), cause.stack());
      if (failure.isEmpty() || cause.isViolation()) {
        failure = Optional.of(cause);
      }
      leave();
      report();
    }
  }
}
