package tessera.net;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.protocol.spi.MachineCounters;
import tessera.protocol.spi.Scheduler;

/**
 * Real time and threads. The loop is a Netty event loop, so on a machine with one core a frame is
 * read, handled and answered without waking another thread. After {@link #close} nothing runs.
 */
public final class LoopScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LoopScheduler.class);

  final EventLoop loop = Transport.threads("loop", 1).next();

  /** By the name of the task, so that like work returns to the same thread, and to its core. */
  private final Map<String, ThreadPoolExecutor> pools = new ConcurrentHashMap<>();

  private final Consumer<Throwable> broken;
  private final Set<Thread> taskThreads = ConcurrentHashMap.newKeySet();

  /** How many posted actions have not ended. */
  private final AtomicInteger unfinished = new AtomicInteger();

  private final AtomicBoolean shrinkQueued = new AtomicBoolean();
  private volatile boolean callerRuns;

  // Made on the event loop when first needed: most kinds of process never ask, and should start
  // quickly.
  private @Nullable ProcessorDemand processor;
  private @Nullable DiskStatistics disks;
  private @Nullable NetworkStatistics network;

  /**
   * Starts the loop.
   *
   * @param broken is told of anything that escapes an action, after which the state of the loop
   *     cannot be trusted
   */
  public LoopScheduler(Consumer<Throwable> broken) {
    this.broken = broken;

    watch(loop);
  }

  /** Whether a thread is a loop's, a network's or a task's. */
  public static boolean isEngineThread(Thread thread) {
    return thread instanceof TaskThread || thread instanceof FastThreadLocalThread;
  }

  /** Netty's own code can run out of memory too, and its thread then ends with only a warning. */
  void watch(EventExecutor thread) {
    Future<?> end = thread.terminationFuture();
    var unused = end.addListener(done -> Optional.ofNullable(done.cause()).ifPresent(broken));
  }

  /**
   * From now on, a thread that posts an action while no other is unfinished runs it itself, which
   * saves waking the loop. Only for a process without a network.
   */
  public void runActionsOnCallers() {
    callerRuns = true;
  }

  @Override
  public long unixMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public void post(Runnable action) {
    Runnable counted =
        () -> {
          run(action);
          unfinished.decrementAndGet();
        };
    boolean onCaller = unfinished.getAndIncrement() == 0 && callerRuns;
    unlessClosed(onCaller ? counted : () -> loop.execute(counted));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The action reports its own failure.
  public void schedule(Duration delay, Runnable action) {
    unlessClosed(() -> loop.schedule(() -> run(action), delay.toNanos(), TimeUnit.NANOSECONDS));
  }

  private static void unlessClosed(Runnable submit) {
    try {
      submit.run();
    } catch (RejectedExecutionException e) {
      LOG.debug("dropped work that was submitted after closing");
    }
  }

  private synchronized void run(Runnable action) {
    try {

      action.run();
    } catch (Throwable e) {
      broken.accept(e);
    }
  }

  @Override
  public Task start(String name, Runnable work) {
    PooledTask task = new PooledTask();
    if (!loop.isShuttingDown()) {
      pools
          .computeIfAbsent(
              name, unused -> (ThreadPoolExecutor) Executors.newCachedThreadPool(TaskThread::new))
          .execute(() -> task.run(name, work));
    }
    return task;
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    if (loop.inEventLoop()) {
      throw new IllegalStateException("the loop must never wait");
    }
    return future.join();
  }

  @Override
  public void renameTask(String name) {
    Thread.currentThread().setName(name);
  }

  @Override
  public void releaseMemory(long soonNeededBytes) {
    start("release", () -> SpareHeap.release(false, soonNeededBytes));
  }

  @Override
  public void shrinkHeap() {
    if (shrinkQueued.compareAndSet(false, true)) {
      start("release", () -> SpareHeap.shrink(() -> shrinkQueued.set(false)));
    }
  }

  /**
   * Gives later tasks new threads, so that what earlier ones left in a {@link ThreadLocal} becomes
   * garbage. Returns the old threads, each of which ends once it is idle.
   */
  public List<Thread> retireThreads() {
    List<Thread> retired = List.copyOf(taskThreads);
    for (var pool : Map.copyOf(pools).entrySet()) {
      pools.remove(pool.getKey());
      // Not shut down, since another thread may be about to give it a task.
      pool.getValue().setKeepAliveTime(1, TimeUnit.NANOSECONDS);
    }
    return retired;
  }

  @Override
  public MachineCounters counters(int mostTasks) {
    if (processor == null || disks == null || network == null) {
      processor = new ProcessorDemand(this, taskThreads);
      disks = new DiskStatistics(Path.of("/"));
      network = new NetworkStatistics(Path.of("/"));
    }
    return new MachineCounters(processor.read(mostTasks), disks.read(), network.read());
  }

  @Override
  public long idleProcessorNanos() {
    try {
      return IdleCores.nanos(Path.of("/proc"));
    } catch (IOException e) {
      return Scheduler.super.idleProcessorNanos();
    }
  }

  @Override
  public void close() {
    var unused = loop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private final class TaskThread extends Thread {
    TaskThread(Runnable work) {
      super(work, "idle");
      setDaemon(true);
    }

    @Override
    public void run() {
      taskThreads.add(this);
      try {
        super.run();
      } finally {
        taskThreads.remove(this);
      }
    }
  }

  /** Holds its thread only while it runs, so that a late interrupt cannot hit the next task. */
  private final class PooledTask implements Task {
    private @Nullable Thread thread;
    private boolean interrupted;

    void run(String name, Runnable work) {
      try {
        begin(name);
        work.run();
      } catch (RuntimeException e) {
        LOG.error("the task {} failed", name, e);
      } catch (Error e) {
        // Whoever waits for this task would wait for good.
        broken.accept(e);
      } finally {
        end();
      }
    }

    private synchronized void begin(String name) {
      thread = Thread.currentThread();
      thread.setName(name);
      if (interrupted) {
        thread.interrupt();
      }
    }

    private synchronized void end() {
      Thread.currentThread().setName("idle");

      thread = null;
    }

    @Override
    public synchronized void interrupt() {
      interrupted = true;
      if (thread != null) {
        thread.interrupt();
      }
    }
  }
}
