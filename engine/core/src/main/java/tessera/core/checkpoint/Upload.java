package tessera.core.checkpoint;

import java.util.concurrent.atomic.AtomicInteger;
import tessera.core.task.Scope;
import tessera.protocol.SavedFileName;

/**
 * One copy or stripe that is being written to one holder. The saving task sends, and the loop takes
 * answers.
 */
final class Upload {
  private final int holder;
  private final Scope scope;
  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile String problem = "";
  private volatile boolean durable;
  private volatile long answeredNanos;

  // Only the saving task uses these.
  private long sentBytes;
  private long heldUpNanos;
  private long lateAtNanos = -1;

  Upload(int holder, Scope scope) {
    this.holder = holder;
    this.scope = scope;
    answeredNanos = scope.nowNanos();
  }

  /** Sends the next bytes. The action runs on the event loop once they are answered. */
  void append(
      UploadChannel uploads,
      long dataset,
      SavedFileName file,
      CheckpointEncoder.Chunk chunk,
      Runnable onAnswer) {
    boolean last = chunk.last();
    sentBytes += chunk.bytes().length();
    unanswered.incrementAndGet();
    uploads.append(
        holder,
        dataset,
        file,
        chunk,
        answer -> {
          problem = problem.isEmpty() ? answer : problem;
          durable = last && problem.isEmpty();
          answeredNanos = scope.nowNanos();
          unanswered.decrementAndGet();
          onAnswer.run();
        });
  }

  int holder() {
    return holder;
  }

  long sentBytes() {
    return sentBytes;
  }

  int unanswered() {
    return unanswered.get();
  }

  /** When the latest answer came. */
  long answeredNanos() {
    return answeredNanos;
  }

  boolean isDurable() {
    return durable;
  }

  boolean hasFailed() {
    return !problem.isEmpty();
  }

  String problem() {
    return problem;
  }

  /** For how long the writer has waited for this upload while others were idle. */
  long heldUpNanos() {
    return heldUpNanos;
  }

  void heldUp(long nanos) {
    heldUpNanos += nanos;
  }

  /** Whether the writer has already looked for a spare holder because this one is slow. */
  boolean isLate() {
    return lateAtNanos >= 0;
  }

  /** Whether it has held the write up for twice as long as when it was last found late. */
  boolean isTwiceAsLate() {
    return heldUpNanos > 2 * lateAtNanos;
  }

  void markLate() {
    lateAtNanos = heldUpNanos;
  }
}
