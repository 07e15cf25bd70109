package tessera.core.stage;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where one worker's time and bytes go in a step of tasks, for a line in its log. Safe for any
 * thread.
 */
final class StepCosts {
  private static final Logger LOG = LoggerFactory.getLogger(StepCosts.class);
  private static final Logger STEPS = LoggerFactory.getLogger("steps");
  private static final long MIN_LOGGED_NANOS = 1_000_000_000;

  /** Counts blocks. */
  static final class Volume {
    private long blocks;
    private long bytes;
    private long diskBytes;

    synchronized void add(List<Block> more) {
      blocks += more.size();
      for (Block block : more) {
        bytes += block.bytes().length();
        diskBytes += block.bytes().isOnDisk() ? block.bytes().length() : 0;
      }
    }

    @Override
    public synchronized String toString() {
      return "%d MiB in %d blocks (%d MiB on disk)".formatted(bytes >> 20, blocks, diskBytes >> 20);
    }
  }

  final Volume readHere = new Volume();
  final Volume fetched = new Volume();
  final Volume written = new Volume();

  private long startNanos = Long.MAX_VALUE;
  private long busyNanos;
  private int tasks;
  private long taskNanos;
  private long requests;
  private long waitedNanos;
  private long servedBytes;
  private long servedNanos;

  synchronized void begin(long nowNanos) {
    startNanos = Math.min(startNanos, nowNanos);
  }

  synchronized void finished(Result result, long nowNanos) {
    busyNanos = nowNanos - startNanos;
    tasks++;
    taskNanos += result.nanos;
    written.add(result.blocks());
  }

  /** These lines show what a repair waited for. */
  synchronized void madeAwaited(String kind, long nowNanos) {
    STEPS.debug(
        "made an awaited result of {} after {} ms", kind, (nowNanos - startNanos) / 1_000_000);
  }

  synchronized void awaitedAnswer(long nanos) {
    requests++;
    waitedNanos += nanos;
  }

  synchronized void served(int bytes, long nanos) {
    servedBytes += bytes;
    servedNanos += nanos;
  }

  synchronized void log(String kind) {
    if (busyNanos >= MIN_LOGGED_NANOS) {
      LOG.info(
          "{}: {} tasks in {} ms; their threads took {} ms, and waited {} of them for {} answers; fetched {}; read here {}; wrote {}; served {} MiB in {} ms",
          kind,
          tasks,
          busyNanos / 1_000_000,
          taskNanos / 1_000_000,
          waitedNanos / 1_000_000,
          requests,
          fetched,
          readHere,
          written,
          servedBytes >> 20,
          servedNanos / 1_000_000);
    }
  }
}
