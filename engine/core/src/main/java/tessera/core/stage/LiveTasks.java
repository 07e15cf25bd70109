package tessera.core.stage;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.core.step.Aborted;
import tessera.core.step.TaskThread;
import tessera.core.task.Scope;

/**
 * The tasks that are running on one worker, and that the end of their epoch does not abort.
 *
 * <pre>
 * awaited by a thread of its step --the epoch ends--&gt; left over
 * left over --it finishes--&gt; its result is kept, and a later step reports it
 * left over --it asks another worker, fails, hangs or is stopped--&gt; forgotten, and run anew
 * </pre>
 *
 * <p>A task that is left over still counts as a thread, since it has a thread's memory.
 */
final class LiveTasks {
  /** A task that is silent for so long may be reading from the machine that ended its epoch. */
  private static final long HUNG_NANOS = 2_000_000_000;

  private static final Duration POLL = Duration.ofMillis(5);

  /** One run of a task. */
  static final class Live {
    private final long stage;
    private final Backlog.Entry entry;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private volatile TaskThread.Detached detached = () -> {};
    private volatile @Nullable Throwable thrown;
    private volatile boolean leftOver;
    private volatile boolean stopped;
    private volatile long checkedNanos;

    Live(long stage, Backlog.Entry entry) {
      this.stage = stage;
      this.entry = entry;
    }

    /** Throws {@link Aborted} if it is to stop. */
    void check(long nowNanos) {
      checkedNanos = nowNanos;
      if (stopped) {
        throw new Aborted();
      }
    }

    private boolean hasTaskOf(Live other) {
      return stage == other.stage && entry.task() == other.entry.task();
    }
  }

  private final List<Live> running = new ArrayList<>();

  /** Those that were running when this epoch began. */
  private volatile List<Live> inherited = List.of();

  /** At the start of an epoch, before the results are listed. */
  synchronized List<Command.Begun> survey(int worker) {
    inherited = List.copyOf(running);
    return inherited.stream()
        .map(each -> new Command.Begun(each.stage, each.entry.task(), worker))
        .toList();
  }

  /** Waits for an earlier epoch's run of the same task, and says whether that made the result. */
  boolean awaitEarlier(Live next, TaskThread thread) {
    for (Live earlier : inherited) {
      if (earlier.hasTaskOf(next)) {
        while (!earlier.ended.isDone()) {
          pause(thread);
        }
        return earlier.thrown == null
            && Arrays.equals(earlier.entry.argument(), next.entry.argument());
      }
    }
    return false;
  }

  /** Runs a task once fewer than so many are running, and waits for it while the epoch lasts. */
  void run(Live live, int width, TaskThread thread, Scope.Body body) throws IOException {
    while (!admit(live, width)) {
      pause(thread);
    }
    live.checkedNanos = thread.nowNanos();
    live.detached = thread.detach(() -> runDetached(live, body));
    try {
      thread.awaitDetached(live.ended);
    } finally {
      live.leftOver = true;
    }
    Scope.rethrow(live.thrown);
  }

  /** Between steps: returns when no task is running. */
  void stopAll() {
    stop(_ -> true);
  }

  private void runDetached(Live live, Scope.Body body) {
    try {
      body.run();
    } catch (Throwable thrown) {
      live.thrown = thrown;
    }
    synchronized (this) {
      running.remove(live);
    }
    live.ended.complete(true);
  }

  private synchronized boolean admit(Live live, int width) {
    return running.size() < width && running.add(live);
  }

  private void pause(TaskThread thread) {
    stop(each -> each.leftOver && thread.nowNanos() - each.checkedNanos > HUNG_NANOS);
    thread.sleep(POLL);
    thread.checkAborted();
  }

  private void stop(Predicate<Live> which) {
    List<Live> chosen = those(which);
    chosen.forEach(each -> each.stopped = true);
    chosen.forEach(each -> each.detached.stop());
  }

  private synchronized List<Live> those(Predicate<Live> which) {
    return running.stream().filter(which).toList();
  }
}
