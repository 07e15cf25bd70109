package tessera.testkit.world;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.Launcher;
import tessera.core.spi.ParentChannel;
import tessera.protocol.ProcessExit;
import tessera.protocol.ProcessExit.Cause;

/**
 * Starts one node's child processes, each a {@link SimulatedProcess} of its own on the node's
 * machine.
 */
public record SimulatedLauncher(World world, SimulatedProcess node, Main main) implements Launcher {
  private static final long START = 200 * EventQueue.MILLISECOND;
  private static final long DEFAULT_HEAP_BYTES = 1L << 30;

  /** What a child process runs, on its loop. */
  @FunctionalInterface
  public interface Main {
    void run(Options options, SimulatedProcess process, ParentChannel parent);
  }

  @Override
  public Child launch(Options options, Listener listener) {
    SimulatedChild child = new SimulatedChild(options, listener);
    node.children().add(child);
    Runnable start =
        () -> {
          if (!node.machine().childrenHang) {
            main.run(options, child.process, child.new ParentEnd());
          }
        };
    child.startNanos = world.random().around(START);
    child.process.after(child.startNanos, start);
    return child;
  }

  /** A child process that has not ended. */
  public final class SimulatedChild implements Child {
    private final Options options;
    private final Listener listener;
    private final SimulatedProcess process =
        new SimulatedProcess(world, node.machine(), node.machine().nextPort());
    private final Queue<byte[]> unread = new ArrayDeque<>();
    private @Nullable Consumer<byte[]> receiver;
    private String job = "";
    private long startNanos;
    private long residentBytes;
    private boolean collecting;
    private boolean compiling;

    private SimulatedChild(Options options, Listener listener) {
      this.options = options;
      this.listener = listener;
    }

    public Role role() {
      return options.role();
    }

    public SimulatedProcess process() {
      return process;
    }

    /** The job that it was last given, or empty. */
    public String job() {
      return job;
    }

    /** One process in fifty is very slow to start. This is how far it was beyond the others. */
    public long startedLateByNanos() {
      return Math.max(0, startNanos - 2 * START);
    }

    public void setResidentBytes(long bytes) {
      residentBytes = bytes;
    }

    /** Its heap holds only garbage from now on, and shrinks to this whenever the node asks. */
    public void shrinkTo(long bytes) {
      process.onShrinkHeap = () -> residentBytes = bytes;
    }

    /** It falls silent, and uses the little processor time that an overloaded machine gives it. */
    public void collectGarbageForEver() {
      collecting = true;
      process.pauseAlone();
    }

    /** It goes on working, and uses half a core besides, as a JVM does that has just started. */
    public void compileForEver() {
      compiling = true;
    }

    /** Ends the process, and tells its node. */
    public void end(ProcessExit exit) {
      if (node.children().remove(this)) {
        process.end(true);
        node.post(() -> listener.exited(exit));
      }
    }

    @Override
    public long pid() {
      return process.port;
    }

    @Override
    public void send(byte[] message) {
      Consumer<byte[]> to = receiver;
      if (to == null) {
        unread.add(message);
      } else {
        process.post(() -> to.accept(message));
      }
    }

    @Override
    public void logAs(String job) {
      this.job = job;
    }

    @Override
    public long residentBytes() {
      return residentBytes;
    }

    @Override
    public long heapBytes() {
      return options.heapBytes() > 0 ? options.heapBytes() : DEFAULT_HEAP_BYTES;
    }

    @Override
    public long cpuNanos() {
      long now = world.eventQueue().now();
      return collecting ? now / 10 : compiling ? now / 2 : 0;
    }

    @Override
    public void kill() {
      end(new ProcessExit(Cause.KILLED, "was killed"));
    }

    private final class ParentEnd implements ParentChannel {
      @Override
      public void listen(Consumer<byte[]> to) {
        receiver = to;
        unread.forEach(SimulatedChild.this::send);
        unread.clear();
      }

      @Override
      public void send(byte[] message) {
        node.post(() -> listener.received(message));
      }

      @Override
      public boolean hasForeignThreads() {
        return false;
      }
    }
  }
}
