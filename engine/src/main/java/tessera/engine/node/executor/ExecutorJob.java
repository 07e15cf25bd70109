package tessera.engine.node.executor;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.checkpoint.PieceStore;
import tessera.engine.port.Network.Connection;
import tessera.engine.port.Ports;
import tessera.engine.round.Holdings;
import tessera.engine.round.WorkerEpoch;
import tessera.engine.step.Activity;
import tessera.engine.transport.Forwarder;
import tessera.engine.transport.Peers;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Health;
import tessera.engine.wire.Message;
import tessera.engine.wire.Payload;
import tessera.engine.wire.Plan;

/** One job in its executor, through its epochs. Lives on the loop. */
final class ExecutorJob {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutorJob.class);

  private final Ports ports;
  private final Peers peers;
  private final Forwarder requests;
  private final PieceStore store;
  private final long id;
  private final Runnable onFailure;
  private String name = "";
  private long epoch;

  private @Nullable WorkerEpoch current;
  private CompletableFuture<Optional<Holdings>> holdings =
      CompletableFuture.completedFuture(Optional.empty());
  private CompletableFuture<?> tasksEnded = holdings.thenRun(() -> {});
  private Optional<Failure> failure = Optional.empty();

  ExecutorJob(
      Ports ports, Peers peers, Forwarder requests, PieceStore store, long id, Runnable onFailure) {
    this.ports = ports;
    this.peers = peers;
    this.requests = requests;
    this.store = store;
    this.id = id;
    this.onFailure = onFailure;
  }

  /** Leaves the present epoch for a higher one. */
  void begin(Plan plan, long nextEpoch, int self) {
    if (nextEpoch <= epoch) {
      return;
    }
    leave();
    name = plan.spec().name();
    LOG.info(
        "{}: epoch {} with {} workers", name, Long.toHexString(nextEpoch), plan.members().size());
    epoch = nextEpoch;

    failure = failure.filter(Failure::isViolation);
    current =
        new WorkerEpoch(ports, peers, requests, store, plan, epoch, self, holdings, this::failed);
  }

  /** Stops work that the leader has given up, and frees the job's memory if it is not wanted. */
  void directed(ExecutorMessage.Directed directive) {
    ports.files().avoid(directive.slowHosts());
    if (directive.epoch() > epoch) {
      leave();
      if (!directive.member()) {
        holdings = CompletableFuture.completedFuture(Optional.empty());
      }
    }
  }

  /** Stops for good. The future completes once the job's last task has ended. */
  CompletableFuture<?> close() {
    leave();
    return tasksEnded;
  }

  private void leave() {
    if (current != null) {
      holdings = current.close();
      tasksEnded = CompletableFuture.allOf(tasksEnded, holdings);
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
    if (failure.isEmpty() || cause.isViolation()) {
      failure = Optional.of(cause);
    }
    leave();
    onFailure.run();
  }
}
