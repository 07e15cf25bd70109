package tessera.server.child;

import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tessera.core.spi.ParentChannel;
import tessera.formats.optional.OptionalLibraries;
import tessera.net.LoopScheduler;
import tessera.protocol.Failure;
import tessera.protocol.Frames;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;
import tessera.protocol.Wire;

/**
 * A child process's connection to its node. The launcher script moves it to descriptors 3 and 4, so
 * that the standard streams are the job's. The process ends when the connection does.
 */
public final class ParentPipe implements ParentChannel {
  private static final long LAST_FRAME_MILLIS = 2_000;
  private static final Duration RETIRING = Duration.ofMillis(200);

  /** A heap counts as empty if it holds less than this, or less than one of so many parts. */
  private static final long EMPTY_HEAP_BYTES = 32 << 20;

  private static final int EMPTY_HEAP_PARTS = 32;

  private final Pipe pipe = new Pipe();

  /** The process's loop. Whatever escapes an action there ends the process. */
  public final LoopScheduler scheduler = new LoopScheduler(this::internalError);

  private final DataInputStream in = Pipe.reader(new FileInputStream("/dev/fd/3"));
  private final Set<Thread> ownThreads = new HashSet<>();
  private final Thread writer;

  public ParentPipe() throws IOException {
    OutputStream out = new FileOutputStream("/dev/fd/4", true);
    writer = Thread.ofPlatform().daemon().name("to-node").start(() -> pipe.writeTo(out));
    pipe.send(Pipe.Kind.BUILD, Wire.encode(Integer.class, Frames.BUILD));
    Thread.ofPlatform().daemon().name("heap-sampler").start(new HeapGrowthSampler(pipe));
    Runtime.getRuntime().addShutdownHook(new Thread(this::reportExitCall, "exit"));
  }

  @Override
  public void listen(Consumer<byte[]> receiver) {
    ownThreads.add(Thread.ofPlatform().name("from-node").daemon(false).start(() -> read(receiver)));
    ownThreads.addAll(Thread.getAllStackTraces().keySet());
  }

  @Override
  public void send(byte[] message) {
    pipe.send(Pipe.Kind.MESSAGE, message);
  }

  @Override
  public boolean hasForeignThreads() {
    return !Thread.getAllStackTraces().keySet().stream().allMatch(this::isOwn)
        || ProcessHandle.current().children().findAny().isPresent();
  }

  @Override
  public CompletableFuture<Boolean> freeHeap() {
    List<Thread> retired = scheduler.retireThreads();
    return CompletableFuture.supplyAsync(
        () -> isHeapEmpty() || collect(retired), work -> scheduler.start("release", work));
  }

  private static boolean collect(List<Thread> retired) {
    long deadline = System.nanoTime() + RETIRING.toNanos();
    try {
      for (Thread thread : retired) {
        var _ = thread.join(Duration.ofNanos(deadline - System.nanoTime()));
      }
    } catch (InterruptedException _) {
      return false;
    }
    System.gc();
    return isHeapEmpty();
  }

  private static boolean isHeapEmpty() {
    Runtime heap = Runtime.getRuntime();
    return heap.totalMemory() - heap.freeMemory()
        < Math.max(EMPTY_HEAP_BYTES, heap.maxMemory() / EMPTY_HEAP_PARTS);
  }

  private boolean isOwn(Thread thread) {
    return ownThreads.contains(thread)
        || LoopScheduler.isEngineThread(thread)
        || OptionalLibraries.started(thread)
        // The JDK's cleaners and pollers, and the thread that outlives main().
        || thread.getClass().getName().equals("jdk.internal.misc.InnocuousThread")
        || thread.getName().equals("DestroyJavaVM");
  }

  private void read(Consumer<byte[]> receiver) {
    try {
      while (true) {
        byte[] message = pipe.read(in).bytes();
        scheduler.post(() -> receiver.accept(message));
      }
    } catch (IOException _) {
      if (JvmLauncher.isTraining()) {
        // Only an orderly exit writes the start-up cache.
        System.exit(0);
      }
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /**
   * Runs as the JVM shuts down. After a signal no thread is in {@code exit}, and it says nothing.
   */
  private void reportExitCall() {
    for (Map.Entry<Thread, StackTraceElement[]> thread : Thread.getAllStackTraces().entrySet()) {
      String stack =
          CrashReport.format(Arrays.stream(thread.getValue()).dropWhile(frame -> !isExit(frame)));
      if (!stack.isEmpty()) {
        String place = CrashReport.placeIn(thread.getKey().getName());
        sendLast(new ProcessExit(Cause.EXITED, "called System.exit", place, stack));
        return;
      }
    }
  }

  private static boolean isExit(StackTraceElement frame) {
    return frame.getClassName().equals("java.lang.Runtime") && frame.getMethodName().equals("exit");
  }

  /** The loop's state can no longer be trusted, so the process ends. */
  public void internalError(Throwable thrown) {
    try {
      Failure failure = Failure.of(thrown);
      Cause cause = failure.kind() == Failure.Kind.MEMORY ? Cause.OUT_OF_MEMORY : Cause.CRASHED;
      sendLast(new ProcessExit(cause, "failed: " + failure.message(), "", failure.stack()));
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private void sendLast(ProcessExit exit) {
    pipe.send(Pipe.Kind.EXIT, Wire.encode(ProcessExit.class, exit));
    pipe.close();
    try {
      writer.join(LAST_FRAME_MILLIS);
    } catch (InterruptedException _) {
      // The node then has only the exit status.
    }
  }
}
