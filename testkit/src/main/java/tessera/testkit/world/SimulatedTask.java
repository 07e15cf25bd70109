package tessera.testkit.world;

import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.protocol.spi.Scheduler;

/** A task that gives way to the rest of the world whenever it waits, computes or uses a file. */
final class SimulatedTask implements Scheduler.Task {
  private final World world;
  private final SimulatedProcess process;
  private final String name;
  private final Coroutine coroutine;
  private @Nullable Throwable escaped;
  private boolean interrupted;
  private boolean blocked;

  /** How often the task has been resumed, which tells a wake-up that an interrupt overtook. */
  private long turn;

  SimulatedTask(World world, SimulatedProcess process, String name, Runnable body) {
    this.world = world;
    this.process = process;
    this.name = name;
    coroutine = Coroutine.of(() -> run(body));
    world.unfinished.add(this);
    wakeSoon();
  }

  Machine machine() {
    return process.machine();
  }

  private void run(Runnable body) {
    try {
      if (machine().delayNanosOf(name) > 0 && !interrupted) {
        blocked = true;
        sleep(machine().delayNanosOf(name));
        blocked = false;
      }
      body.run();
    } catch (Throwable thrown) {
      escaped = thrown;
    }
    world.unfinished.remove(this);
  }

  private void wakeSoon() {
    awaitProcessor(world.random().around(world.latencies().task()), turn);
  }

  /** A long wait goes by in seconds, so that it ends once the machine is no longer slow. */
  private void awaitProcessor(long usual, long expectedTurn) {
    if (turn != expectedTurn) {
      return;
    }
    long nanos = machine().slowed(usual);
    if (nanos > usual) {
      // The task is ready to run, and waits for the processor.
      process.computing(1);
      world.eventQueue().after(Math.min(nanos, EventQueue.SECOND), () -> process.computing(-1));
    }
    if (nanos > EventQueue.SECOND) {
      long rest = usual - EventQueue.SECOND / machine().slowed(1);
      process.after(EventQueue.SECOND, () -> awaitProcessor(rest, expectedTurn));
    } else {
      wakeAfter(nanos);
    }
  }

  private void wakeAfter(long nanos) {
    long expected = turn;
    process.after(nanos, () -> resume(expected));
  }

  private void resume(long expectedTurn) {
    if (turn != expectedTurn) {
      return;
    }
    turn++;
    world.running = this;
    coroutine.resume();
    world.running = null;
    if (escaped != null) {
      throw new IllegalStateException("the task " + name + " on " + machine() + " threw", escaped);
    }
  }

  void sleep(long nanos) {
    wakeAfter(nanos);
    coroutine.suspend();
  }

  /** Spends time on the processor, more of it on a slow machine. */
  void compute(long nanos) {
    process.computing(1);
    sleep(machine().slowed(nanos));
    process.computing(-1);
  }

  /** Spends time on the machine's own disk. */
  void blockOnDisk(long nanos) throws InterruptedIOException {
    process.awaitingDisk(1);
    try {
      block(nanos);
    } finally {
      process.awaitingDisk(-1);
    }
  }

  void await(CompletableFuture<?> future) {
    if (!future.isDone()) {
      var _ = future.whenComplete((_, _) -> wakeSoon());
      coroutine.suspend();
    }
  }

  /** Spends time in I/O. As on a real thread, an interrupt also fails all I/O that comes later. */
  void block(long nanos) throws InterruptedIOException {
    if (!interrupted) {
      blocked = true;
      sleep(nanos);
      blocked = false;
    }
    if (interrupted) {
      world.reach("a task was interrupted in I/O");
      throw new InterruptedIOException(name + " was interrupted");
    }
  }

  @Override
  public void interrupt() {
    interrupted = true;
    if (blocked) {
      wakeSoon();
    }
  }

  void discard() {
    world.running = this;
    coroutine.discard();
  }
}
