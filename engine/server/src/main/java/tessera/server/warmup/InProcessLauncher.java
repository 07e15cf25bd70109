package tessera.server.warmup;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.core.process.ChildEndpoint;
import tessera.core.spi.Launcher;
import tessera.core.spi.ParentChannel;
import tessera.protocol.ProcessExit;
import tessera.protocol.spi.Scheduler;

/** Runs a node's children on the node's own event loop, in place of processes. */
final class InProcessLauncher implements Launcher {
  private final Scheduler scheduler;
  private final Function<ParentChannel, ChildEndpoint.Role> starter;
  private final List<InProcess> children = new ArrayList<>();
  private boolean closed;

  /** The function makes a child's node, and starts it. */
  InProcessLauncher(Scheduler scheduler, Function<ParentChannel, ChildEndpoint.Role> starter) {
    this.scheduler = scheduler;
    this.starter = starter;
  }

  @Override
  public Child launch(Options options, Listener listener) {
    InProcess child = new InProcess(options, listener);
    children.add(child);
    return child;
  }

  /** Children hear nothing more. The future completes once none of them has a task running. */
  CompletableFuture<?> close() {
    closed = true;
    return CompletableFuture.allOf(
        children.stream().map(child -> child.role.reset()).toArray(CompletableFuture<?>[]::new));
  }

  private final class InProcess implements Child {
    private final Options options;
    private final Listener listener;
    private final ChildEndpoint.Role role;
    private Consumer<byte[]> receiver = _ -> {};
    private boolean killed;

    InProcess(Options options, Listener listener) {
      this.options = options;
      this.listener = listener;
      role = starter.apply(new ToParent());
    }

    @Override
    public void send(byte[] message) {
      unlessEnded(() -> receiver.accept(message));
    }

    private void unlessEnded(Runnable delivery) {
      scheduler.post(
          () -> {
            if (!killed && !closed) {
              delivery.run();
            }
          });
    }

    @Override
    public void kill() {
      if (!killed) {
        killed = true;
        var _ = role.reset();
        scheduler.post(() -> listener.exited(new ProcessExit(ProcessExit.Cause.KILLED, "ended")));
      }
    }

    @Override
    public long pid() {
      return 0;
    }

    @Override
    public void logAs(String job) {}

    @Override
    public long heapBytes() {
      return options.heapBytes();
    }

    @Override
    public long residentBytes() {
      return 0;
    }

    @Override
    public long cpuNanos() {
      return 0;
    }

    private final class ToParent implements ParentChannel {
      @Override
      public void listen(Consumer<byte[]> messages) {
        receiver = messages;
      }

      @Override
      public void send(byte[] message) {
        unlessEnded(() -> listener.received(message));
      }

      @Override
      public boolean hasForeignThreads() {
        return false;
      }
    }
  }
}
