package tessera.core.shuffle;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.api.Violation;
import tessera.core.shuffle.GridChannels.OpenBatches;
import tessera.core.step.Aborted;
import tessera.core.step.TaskThread;
import tessera.core.step.TaskThreads;
import tessera.core.task.Scope;
import tessera.protocol.Failure;

/** The threads that one worker's steps run on. */
public final class StepThreads implements TaskThreads {
  /** For each thread. */
  private static final int MAX_IN_BACKGROUND = 6;

  private final Scope scope;
  private final RemoteReads remoteReads;
  private final int self;
  private final List<StepThread> threads;
  private final AtomicReference<@Nullable Throwable> firstThrown = new AtomicReference<>();
  private Consumer<ByteBuffer> local = _ -> {};
  private List<OpenBatches> batches = List.of();
  private Runnable onEndOfSending = () -> {};
  private volatile @Nullable Loop firstLoop;
  private long step;
  private boolean hasEndedSending;

  StepThreads(EpochContext context, RemoteReads remoteReads) {
    this.remoteReads = remoteReads;
    scope = context.scope();
    self = context.self();
    threads = IntStream.range(0, context.member().threads()).mapToObj(StepThread::new).toList();
    // An aborted scope starts no more tasks, so their resources are closed here.
    var _ = scope.ended().thenRun(() -> threads.forEach(StepThread::closeAbandoned));
  }

  /** Turns to the next step, whose messages for this worker go straight to {@code receiver}. */
  void begin(
      long nextStep,
      List<OpenBatches> byThread,
      Consumer<ByteBuffer> receiver,
      Runnable endSending) {
    onEndOfSending = endSending;
    step = nextStep;
    hasEndedSending = false;
    firstLoop = null;
    batches = byThread;
    local = receiver;
    for (StepThread thread : threads) {
      thread.bytesSent = 0;
      thread.waitedNanos = 0;
    }
  }

  /** The bytes of the messages that the step has so far sent to other workers. */
  public long bytesSent() {
    return threads.stream().mapToLong(thread -> thread.bytesSent).sum();
  }

  /** How much is done of the step's first loop, which is its main work. From any thread. */
  int percentDone() {
    Loop loop = firstLoop;
    return loop == null ? 0 : (int) (100 - 100L * loop.unfinished.get() / Math.max(1, loop.items));
  }

  /** The longest that any thread has spent on answers from other workers. */
  public long waitedNanos() {
    return threads.stream().mapToLong(thread -> thread.waitedNanos).max().orElse(0);
  }

  @Override
  public void endSending() {
    hasEndedSending = true;
    // A step that has sent nothing may yet end without counts.
    if (bytesSent() > 0) {
      onEndOfSending.run();
    }
  }

  @Override
  public int count() {
    return threads.size();
  }

  @Override
  public void forEach(int items, Work work) throws IOException {
    forEach(items, work, (_, _) -> {});
  }

  @Override
  public void forEach(int items, Work work, Work finish) throws IOException {
    Loop loop = new Loop(items, work, finish);
    if (firstLoop == null) {
      firstLoop = loop;
    }
    loop.run();
    threads.forEach(thread -> thread.awaitBackground(0));
    Scope.rethrow(firstThrown.getAndSet(null));
  }

  /**
   * One call of {@link #forEach}. Items are dealt to the threads in turn, so that a partition meets
   * the same core's cache in every round. A thread that has done its own takes those of others.
   *
   * <p>Waking a thread can take longer than all the work of a light round. So each thread wakes at
   * most two more, and nobody waits for a thread that has not taken an item.
   */
  private final class Loop {
    private final int items;
    private final Work work;
    private final Work finish;
    private final int width;

    /** For each thread, how many of the items dealt to it have been taken. */
    private final AtomicIntegerArray taken;

    private final AtomicInteger unfinished;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();

    Loop(int items, Work work, Work finish) {
      this.items = items;
      this.work = work;
      this.finish = finish;
      width = Math.min(items, threads.size());
      taken = new AtomicIntegerArray(width);
      unfinished = new AtomicInteger(items);
    }

    void run() {
      runOn(threads.getFirst());
      if (unfinished.get() > 0) {
        scope.await(finished);
      }
    }

    private void runOn(StepThread thread) {
      int item = take(thread.index);
      for (int child = 2 * thread.index + 1; child <= 2 * thread.index + 2; child++) {
        if (child < width && item < items) {
          StepThread helper = threads.get(child);
          scope.start(helper.name, () -> runOn(helper));
        }
      }
      while (item < items) {
        runItem(work, thread, item);
        item = take(thread.index);
        if (item == items) {
          runItem(finish, thread, thread.index);
        }
        if (unfinished.decrementAndGet() == 0) {
          finished.complete(true);
        }
      }
    }

    /** Returns {@link #items} if none is left. */
    private int take(int thread) {
      for (int turn = 0; turn < width; turn++) {
        int dealtTo = (thread + turn) % width;
        if (dealtTo + width * taken.get(dealtTo) < items) {
          int item = dealtTo + width * taken.getAndIncrement(dealtTo);
          if (item < items) {
            return item;
          }
        }
      }
      return items;
    }

    /** Once one item has thrown, the rest end at their first check. */
    private void runItem(Work body, StepThread thread, int item) {
      try {
        thread.checkAborted();
        body.run(thread, item);
        thread.leavePlace();
      } catch (Throwable thrown) {
        record(thrown);
      }
    }
  }

  private void record(Throwable thrown) {
    firstThrown.compareAndSet(null, thrown);
    // Told at once: it must count even if another thread is stuck or the epoch ends first.
    if (thrown instanceof Failure.At) {
      scope.fail(thrown);
    }
  }

  private record Background(Closeable resource, CompletableFuture<Boolean> ended) {}

  private final class StepThread implements TaskThread {
    private final int index;
    private final String name;
    private final ByteBuffer own = ByteBuffer.allocate(MAX_MESSAGE_BYTES);
    private final Queue<Background> background = new ArrayDeque<>();
    private boolean toSelf;
    private boolean placed;
    private long bytesSent;
    private long waitedNanos;

    StepThread(int index) {
      this.index = index;
      name = "thread " + index;
    }

    @Override
    public void at(String place) {
      placed = true;
      scope.renameTask(place);
    }

    private void leavePlace() {
      if (placed) {
        placed = false;
        scope.renameTask(name);
      }
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public ByteBuffer message(int worker, int maxBytes) {
      checkAborted();
      if (maxBytes > MAX_MESSAGE_BYTES) {
        throw new IllegalArgumentException("a message cannot hold " + maxBytes + " bytes");
      }
      if (hasEndedSending) {
        // It would be left out of the counts, and travel with the next step.
        throw new Violation("step " + step + " sent a message after its last");
      }
      toSelf = worker == self;
      return toSelf
          ? own.clear().order(ByteOrder.LITTLE_ENDIAN)
          : batches.get(index).begin(step, worker, maxBytes);
    }

    @Override
    public void send() {
      if (toSelf) {
        local.accept(own.flip());
      } else {
        bytesSent += batches.get(index).end();
      }
    }

    @Override
    public void flush(int worker) {
      batches.get(index).flush(step, worker);
    }

    @Override
    public CompletableFuture<byte[]> ask(int worker, byte[] request) {
      return remoteReads.ask(worker, request);
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
      long startNanos = scope.nowNanos();
      T value = scope.await(answer);
      waitedNanos += scope.nowNanos() - startNanos;
      return value;
    }

    @Override
    public Detached detach(Runnable work) {
      return scope.detach(name, work);
    }

    @Override
    public void awaitDetached(CompletableFuture<?> ended) {
      scope.await(ended);
    }

    @Override
    public void checkFailed() {
      Throwable thrown = firstThrown.get();
      if (thrown != null && !(thrown instanceof Aborted)) {
        throw new Aborted();
      }
    }

    @Override
    public void sleep(Duration pause) {
      long startNanos = scope.nowNanos();
      scope.sleep(pause);
      waitedNanos += scope.nowNanos() - startNanos;
    }

    @Override
    public void inBackground(Closeable resource, Runnable work) {
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      background.add(new Background(resource, ended));
      scope.start(
          "background",
          () -> {
            try (resource) {
              work.run();
            } catch (Throwable thrown) {
              record(thrown);
            }
            ended.complete(true);
          });
      awaitBackground(MAX_IN_BACKGROUND - 1);
    }

    private void awaitBackground(int mayRemain) {
      while (background.size() > mayRemain) {
        scope.await(background.element().ended);
        background.remove();
      }
    }

    private void closeAbandoned() {
      for (Background each : background) {
        try (Closeable _ = each.ended.isDone() ? null : each.resource) {
          each.ended.complete(false);
        } catch (IOException _) {
          // Its epoch has ended, so nothing depends on it.
        }
      }
    }

    @Override
    public long nowNanos() {
      return scope.nowNanos();
    }

    @Override
    public void checkAborted() {
      scope.checkAborted();
      if (firstThrown.get() != null) {
        throw new Aborted();
      }
    }
  }
}
