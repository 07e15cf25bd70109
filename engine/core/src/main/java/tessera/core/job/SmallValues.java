package tessera.core.job;

import java.util.Locale;
import tessera.protocol.Failure;
import tessera.protocol.Frames;

/** The limit on what passes between a job's program and its kernels, which is one message. */
public final class SmallValues {
  private SmallValues() {}

  /** Fails the job if so many bytes are too many, and says what to use instead. */
  public static void check(String kind, Object name, long bytes) {
    if (bytes > Frames.MAX_VALUE_BYTES) {
      throw new Failure.Expected(
          String.format(
              Locale.ROOT,
              "%s %s: %,d bytes are over the %d MiB that can pass between the program and its"
                  + " kernels. Keep large values in a table, and read it whole with Tables.replicated",
              kind,
              name,
              bytes,
              Frames.MAX_VALUE_BYTES >> 20));
    }
  }
}
