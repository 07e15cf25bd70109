package tessera.core.step;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import tessera.protocol.Activity;
import tessera.protocol.Wire;

/** One worker's part in one step. */
public interface Step {

  /** A step that only reports. */
  static <T> Step reporting(Class<T> type, T own, BinaryOperator<T> combiner) {
    return new Step() {
      @Override
      public void run(TaskThreads threads) {}

      @Override
      public boolean sendsMessages() {
        return false;
      }

      @Override
      public byte[] finish(TaskThreads threads) {
        return Wire.encode(type, own);
      }

      @Override
      public byte[] combine(byte[] report, byte[] other) {
        return Wire.combine(type, report, other, combiner);
      }
    };
  }

  /**
   * The same on every worker. If false, workers exchange no counts, which on a wide cluster cost
   * more than a short step's work. {@link #finish} then follows this worker's {@link #run} at once.
   * It may still ask other workers.
   */
  default boolean sendsMessages() {
    return true;
  }

  /** Does the step's work, and sends its messages. Called once, on a task. */
  void run(TaskThreads threads) throws IOException;

  /**
   * Takes a message that some worker, perhaps this one, addressed here. Called on several threads
   * at once, in any order, at any time before {@link #finish}, even before {@link #run}. It must
   * not wait for anything but a short lock. A step that sends none need not have it.
   *
   * @param message little-endian, backed by an array, from its position to its limit; valid only
   *     during the call
   */
  default void receive(ByteBuffer message) {
    throw new IllegalStateException(getClass().getSimpleName() + " sends no messages");
  }

  /**
   * Called once, on a task, when every worker's {@link #run} has returned and every message for
   * this worker has been received. It may not send or ask.
   *
   * @return this worker's report
   */
  byte[] finish(TaskThreads threads) throws IOException;

  /** Whether there may be a {@link #next}. The same on every worker. */
  default boolean mayHaveNext() {
    return false;
  }

  /**
   * After {@link #finish}: a step that every worker goes on to at once, without a command. Only the
   * last of such a series is reported.
   */
  default Optional<Step> next() {
    return Optional.empty();
  }

  /**
   * Answers another worker's {@link TaskThread#ask} in the same step of loading. Called on several
   * threads at once, even before {@link #run}.
   */
  default byte[] answer(byte[] request) {
    return new byte[0];
  }

  /** Combines two reports into one; commutative and associative. Called after {@link #finish}. */
  byte[] combine(byte[] report, byte[] other);

  /** The same for one report or more. */
  default byte[] combine(List<byte[]> reports) {
    return reports.stream().reduce(this::combine).orElseThrow();
  }

  /** What {@link #run} or {@link #finish} is at, if the step can say. Callable from any thread. */
  default Optional<Activity> activity() {
    return Optional.empty();
  }
}
