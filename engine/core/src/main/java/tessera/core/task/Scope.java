package tessera.core.task;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Aborted;
import tessera.core.step.TaskThread;
import tessera.protocol.Failure;
import tessera.protocol.spi.Scheduler;

/** Tasks that are aborted together, as an epoch's are. Safe to use from any thread. */
public final class Scope {
  /** What a task does. */
  @FunctionalInterface
  public interface Body {
    void run() throws IOException;
  }

  private final Scheduler scheduler;
  private final Consumer<Failure> onFailure;
  private final Set<Running> running = new LinkedHashSet<>();

  @SuppressWarnings("UndefinedEquals") // Identity is meant: each wait makes a future of its own.
  private final Set<CompletableFuture<?>> waits = new LinkedHashSet<>();

  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile boolean aborted;

  private static final class Running {
    volatile Scheduler.@Nullable Task task;
    volatile boolean hasEnded;
  }

  /** What a task throws goes to {@code onFailure}, on the event loop. */
  public Scope(Scheduler scheduler, Consumer<Failure> onFailure) {
    this.scheduler = scheduler;
    this.onFailure = onFailure;
  }

  public long nowNanos() {
    return scheduler.nowNanos();
  }

  /** From a task: see {@link Scheduler#renameTask}. */
  public void renameTask(String name) {
    scheduler.renameTask(name);
  }

  /** Starts a task, unless the scope has been aborted. */
  public void start(String name, Body body) {
    start(name, body, new Running());
  }

  private void start(String name, Body body, Running started) {
    synchronized (this) {
      if (aborted) {
        return;
      }
      running.add(started);
    }
    started.task = scheduler.start(name, () -> run(started, body));
  }

  /**
   * Starts a task, and gives it up if it has not ended in time: it is interrupted, and the action
   * is posted. It may still go on, since not every call heeds an interrupt.
   */
  public void startWithin(Duration limit, String name, Body body, Runnable givenUp) {
    Running started = new Running();
    start(name, body, started);
    scheduler.schedule(
        limit,
        () -> {
          Scheduler.Task task = started.task;
          if (task != null && !started.hasEnded) {
            post(givenUp);
            task.interrupt();
          }
        });
  }

  /** The same. When the task ends, even by throwing, it posts the action. */
  public void start(String name, Body body, Runnable afterwards) {
    start(
        name,
        () -> {
          try {
            body.run();
          } finally {
            post(afterwards);
          }
        });
  }

  /** Posts an action with its argument, which is thus computed on the calling task. */
  public <T> void post(Consumer<T> action, T argument) {
    post(() -> action.accept(argument));
  }

  /** Runs the action on the event loop, unless the scope has been aborted by then. */
  public void post(Runnable action) {
    scheduler.post(
        () -> {
          if (!aborted) {
            action.run();
          }
        });
  }

  /** From a task: has the loop begin something, and waits for it to complete the future. */
  public <T> T call(Consumer<CompletableFuture<T>> onLoop) {
    CompletableFuture<T> result = new CompletableFuture<>();
    post(() -> onLoop.accept(result));
    return await(result);
  }

  /** From a task: waits for the future, or throws {@link Aborted}. */
  @SuppressWarnings("UndefinedEquals") // See waits.
  public <T> T await(CompletableFuture<T> future) {
    CompletableFuture<T> wait = future.copy();
    synchronized (this) {
      checkAborted();
      waits.add(wait);
    }
    try {
      return scheduler.await(wait);
    } finally {
      synchronized (this) {
        waits.remove(wait);
      }
      checkAborted();
    }
  }

  /** From a task: lets time pass. */
  public void sleep(Duration delay) {
    CompletableFuture<Boolean> passed = new CompletableFuture<>();
    scheduler.schedule(delay, () -> passed.complete(true));
    await(passed);
  }

  public void checkAborted() {
    if (aborted) {
      throw new Aborted();
    }
  }

  /** Unwinds every task at its next wait or check. */
  public void abort() {
    List<CompletableFuture<?>> waiting;
    List<Running> tasks;
    synchronized (this) {
      if (aborted) {
        return;
      }
      aborted = true;
      waiting = List.copyOf(waits);
      tasks = List.copyOf(running);
    }
    waiting.forEach(wait -> wait.completeExceptionally(new Aborted()));
    for (Running each : tasks) {
      Scheduler.Task task = each.task;
      if (task != null) {
        task.interrupt();
      }
    }
    if (tasks.isEmpty()) {
      ended.complete(true);
    }
  }

  /** Completes, on any thread, once the scope is aborted and its last task has ended. */
  public CompletableFuture<Boolean> ended() {
    return ended;
  }

  /**
   * Reports what a task threw. After an abort only violations are reported, since the abort itself
   * causes errors.
   */
  public void fail(Throwable thrown) {
    if (thrown instanceof Aborted) {
      return;
    }
    Failure failure = Failure.of(thrown);
    scheduler.post(
        () -> {
          if (!aborted || failure.kind() == Failure.Kind.VIOLATION) {
            onFailure.accept(failure);
          }
        });
  }

  /** Throws on this task what another has thrown, if anything. */
  public static void rethrow(@Nullable Throwable caught) throws IOException {
    switch (caught) {
      case null -> {}
      case IOException thrown -> throw thrown;
      case RuntimeException thrown -> throw thrown;
      case Error thrown -> throw thrown;
      case Throwable thrown -> throw new IllegalStateException(thrown);
    }
  }

  /** Starts a task that is no part of the scope, and that must throw nothing. */
  public TaskThread.Detached detach(String name, Runnable work) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Scheduler.Task task =
        scheduler.start(
            name,
            () -> {
              work.run();
              done.complete(true);
            });
    return () -> {
      task.interrupt();
      scheduler.await(done);
    };
  }

  private void run(Running started, Body body) {
    try {
      checkAborted();
      body.run();
    } catch (Throwable thrown) {
      fail(thrown);
    } finally {
      started.hasEnded = true;
      boolean last;
      synchronized (this) {
        running.remove(started);
        last = aborted && running.isEmpty();
      }
      if (last) {
        ended.complete(true);
      }
    }
  }
}
