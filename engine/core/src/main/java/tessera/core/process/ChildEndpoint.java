package tessera.core.process;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import tessera.core.spi.ParentChannel;
import tessera.core.task.Ticks;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * A child process's side of the protocol that {@link ProcessPool} describes. Runs on the event
 * loop.
 */
public final class ChildEndpoint {
  /** A job's last timers lead to all of its tables. */
  private static final Duration UNTIL_GARBAGE = Duration.ofSeconds(1);

  private static final int ALIVE_TICKS = 4;

  /** What the process does for a job. */
  public interface Role {
    void received(byte[] message);

    /** Drops the job, if there is one. The future completes once none of its tasks is running. */
    CompletableFuture<?> reset();

    default void tick() {}
  }

  private final Scheduler scheduler;
  private final ParentChannel parent;
  private final Role role;
  private CompletableFuture<?> tasksEnded = CompletableFuture.completedFuture(true);
  private boolean hasJob;

  /** Set by a stage of {@link #tasksEnded}, and read after it. */
  private boolean leaks;

  private int silentTicks;

  public ChildEndpoint(Scheduler scheduler, ParentChannel parent, Role role) {
    this.scheduler = scheduler;
    this.parent = parent;
    this.role = role;
  }

  public void start() {
    parent.listen(this::received);
    Ticks.every(scheduler, this::tick);
  }

  /** Sends the node a message of the role's. */
  public void send(byte[] message) {
    send(new PipeMessage.Work(message));
  }

  private void send(PipeMessage message) {
    silentTicks = 0;
    parent.send(Wire.encode(PipeMessage.class, message));
  }

  private void tick() {
    role.tick();
    if (hasJob && ++silentTicks >= ALIVE_TICKS) {
      send(new PipeMessage.Alive());
    }
  }

  private void received(byte[] bytes) {
    switch (Wire.decode(PipeMessage.class, bytes)) {
      case PipeMessage.Work work -> {
        hasJob = true;
        role.received(work.message());
      }
      case PipeMessage.Reset reset -> reset(reset);
      case PipeMessage.ReleaseMemory _ -> scheduler.shrinkHeap();
      case PipeMessage.ResetDone _, PipeMessage.Alive _ ->
          throw new IllegalStateException("a child process got a message that only it can send");
    }
  }

  private void reset(PipeMessage.Reset reset) {
    boolean hadJob = hasJob;
    hasJob = false;
    tasksEnded = CompletableFuture.allOf(tasksEnded, role.reset());
    if (hadJob && reset.checkThreads()) {
      tasksEnded =
          tasksEnded.thenCompose(_ -> parent.freeHeap()).thenAccept(freed -> leaks |= !freed);
    }
    var _ = tasksEnded.thenRun(() -> scheduler.post(() -> finish(reset, hadJob)));
  }

  private void finish(PipeMessage.Reset reset, boolean hadJob) {
    boolean clean = !leaks && (!reset.checkThreads() || !parent.hasForeignThreads());
    send(new PipeMessage.ResetDone(reset.serial(), clean));
    if (clean && hadJob) {
      scheduler.schedule(UNTIL_GARBAGE, () -> scheduler.releaseMemory(0));
    }
  }
}
