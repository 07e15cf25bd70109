package tessera.engine.node.worker;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.checkpoint.PieceStore;
import tessera.engine.exchange.Tree;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.round.Holdings;
import tessera.engine.round.WorkerEpoch;
import tessera.engine.step.Activity;
import tessera.engine.transport.Peers;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Health;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;

/** One job on one worker, through its epochs. Lives on the loop. */
final class WorkerJob {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerJob.class);

  private final Ports ports;
  private final Peers peers;
  private final PieceStore store;
  private final long id;
  private final Runnable onFailure;
  private String name = "";
  private long epoch;
  private boolean root;
  private @Nullable WorkerEpoch current;
  private CompletableFuture<Optional<Holdings>> holdings =
      CompletableFuture.completedFuture(Optional.empty());
  private CompletableFuture<?> tasksEnded = holdings.thenRun(() -> {});
  private Optional<Failure> failure = Optional.empty();

  WorkerJob(Ports ports, Peers peers, PieceStore store, long id, Runnable onFailure) {
    this.ports = ports;
    this.peers = peers;
    this.store = store;
    this.id = id;
    this.onFailure = onFailure;
  }

  /**
   * Leaves the present epoch for a higher one.
   *
   * @param crowded whether another job {@link #lingers}, and so may be to blame for a full heap
   */
  void begin(Plan plan, long nextEpoch, int self, boolean crowded) {
    if (nextEpoch <= epoch) {
      return;
    }
    leave();
    name = plan.spec().name();
    LOG.info(
        "{}: epoch {} with {} workers", name, Long.toHexString(nextEpoch), plan.members().size());
    epoch = nextEpoch;
    root = self == Tree.ROOT;
    failure = failure.filter(WorkerJob::isViolation);
    current =
        new WorkerEpoch(
            ports,
            peers,
            store,
            plan,
            epoch,
            self,
            holdings,
            cause -> failed(crowded ? excused(cause) : cause));
  }

  /** Whether this is the worker that the controller sends the epoch's orders to. */
  boolean isRoot() {
    return current != null && root;
  }

  /** Whether it has left its epoch, but a kernel, which nothing can stop, is still running. */
  boolean lingers() {
    return current == null && !tasksEnded.isDone();
  }

  /** Stops work that the leader has given up, and frees the job's memory if it is not wanted. */
  void directed(Message.JobDirective directive) {
    ports.files().avoid(directive.slowHosts());
    if (directive.epoch() > epoch) {
      leave();
      if (!directive.member()) {
        holdings = CompletableFuture.completedFuture(Optional.empty());
      }
    }
  }

  void leave() {
    if (current != null) {
      holdings = current.close();
      tasksEnded = holdings.thenRun(() -> {});
      current = null;
    }
  }

  void received(Connection from, Message.Envelope envelope, Payload payload) {
    if (current != null) {
      current.received(from, envelope, payload);
    }
  }

  void lost(String address) {
    if (current != null) {
      current.lost(address);
    }
  }

  void tick() {
    if (current != null) {
      current.tick();
    }
  }

  Message.JobProgress progress() {
    return current != null && failure.isEmpty()
        ? current.progress()
        : new Message.JobProgress(
            id,
            epoch,
            0,
            Activity.of("stopped"),
            List.of(),
            Health.UNKNOWN,
            Map.of(),
            List.of(),
            List.of(),
            "",
            failure);
  }

  private void failed(Failure cause) {
    LOG.warn("{}: {}\n{}", name, cause.message(), cause.stack());
    if (failure.isEmpty() || isViolation(cause)) {
      failure = Optional.of(cause);
    }
    leave();
    onFailure.run();
  }

  private static Failure excused(Failure cause) {
    return cause.kind() == Failure.Kind.MEMORY
        ? new Failure(
            Failure.Kind.STORAGE,
            cause.message() + ", beside the kernels of a job that has stopped",
            cause.stack())
        : cause;
  }

  private static boolean isViolation(Failure failure) {
    return failure.kind() == Failure.Kind.VIOLATION;
  }
}
