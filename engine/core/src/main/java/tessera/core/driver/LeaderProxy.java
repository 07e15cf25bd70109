package tessera.core.driver;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage;
import tessera.protocol.Frames;
import tessera.protocol.spi.Scheduler;

/**
 * The driver's end of the pipe to the leader, for one epoch. The leader's {@code Epoch} is the
 * other end. Its methods are for the {@link DriverEpoch}'s task, and send nothing once the epoch
 * has ended.
 */
final class LeaderProxy {
  private static final int MAX_NOTE_CHARS = 16 << 10;

  final Scope scope;
  private final Consumer<DriverMessage.ToLeader> pipe;
  private CompletableFuture<DriverMessage.ToDriver> answer = new CompletableFuture<>();

  LeaderProxy(Scheduler scheduler, Consumer<DriverMessage.ToLeader> pipe) {
    scope = new Scope(scheduler, failure -> pipe.accept(new DriverMessage.Failed(failure)));
    this.pipe = pipe;
  }

  /** On the event loop: takes the answer to {@link #ask}. */
  void received(DriverMessage.ToDriver message) {
    answer.complete(message);
  }

  void tell(DriverMessage.ToLeader message) {
    scope.post(() -> pipe.accept(message));
  }

  /** Waits for the answer, whose type {@link DriverMessage} gives. */
  DriverMessage.ToDriver ask(DriverMessage.ToLeader request) {
    return scope.call(
        next -> {
          answer = next;
          pipe.accept(request);
        });
  }

  /** Runs a step, and waits until all executors have done their part. */
  EpochMessage.Report run(DriverMessage.Step step) {
    long ownBytes = step.own().values().stream().mapToLong(each -> each.length).sum();
    Frames.checkSize("a round's argument, or a shared value,", step.common().length + ownBytes);
    return ((DriverMessage.StepDone) ask(step)).report();
  }

  void note(String message) {
    tell(new DriverMessage.Note(shortened(message)));
  }

  static String shortened(String message) {
    return message.substring(0, Math.min(message.length(), MAX_NOTE_CHARS));
  }
}
