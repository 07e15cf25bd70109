package tessera.core.coordinator;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.LoggerFactory;
import tessera.core.spi.Environment;
import tessera.core.task.Scope;
import tessera.core.task.Ticks;

/**
 * The date at which this controller last knew of a leader. It is kept on its disk, so that an
 * outage can be timed in which every node restarted. It is only reported, and no safety rule reads
 * it. Runs on the event loop.
 */
final class LastLed {
  private static final int WRITE_TICKS = 2 * Ticks.PER_SECOND;

  private final Environment environment;
  private final String location;
  private final Scope scope;
  private long unixMillis;
  private long ticks;
  private boolean busy = true;

  LastLed(Environment environment, String stateDirectory) {
    this.environment = environment;
    location = stateDirectory + "/last-led";
    scope =
        new Scope(
            environment.scheduler(),
            failure -> LoggerFactory.getLogger(LastLed.class).warn(failure.message()));
  }

  void start() {
    scope.start("read-last-led", () -> scope.post(this::inherit, read()));
  }

  /** On a task. */
  private long read() {
    try {
      byte[] date = environment.files().read(location, 0, Long.BYTES);
      return date.length == Long.BYTES ? ByteBuffer.wrap(date).getLong() : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  private void inherit(long date) {
    unixMillis = Math.max(unixMillis, date);
    busy = false;
  }

  /** For each tick in which this controller or another leads. */
  void tick() {
    unixMillis = environment.scheduler().unixMillis();
    if (ticks++ % WRITE_TICKS == 0 && !busy) {
      busy = true;
      byte[] date = ByteBuffer.allocate(Long.BYTES).putLong(unixMillis).array();
      scope.start("write-last-led", () -> write(date), () -> busy = false);
    }
  }

  /** On a task. */
  private void write(byte[] date) {
    try {
      environment.files().write(location, date);
    } catch (IOException _) {
      // Whatever ails the disk is reported where it matters.
    }
  }

  /** How long ago that was. Very long, if it has never known one. */
  long nanosAgo() {
    return Math.max(0, environment.scheduler().unixMillis() - unixMillis) * 1_000_000;
  }
}
