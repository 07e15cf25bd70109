package tessera.protocol;

import java.util.List;

/**
 * What a worker is doing in a step.
 *
 * @param phase in a few words; empty once the worker has done its part
 * @param partitions those that the phase is at, if it goes partition by partition
 * @param percent how much of its own work in the step it has done, or {@link #UNKNOWN}
 */
public record Activity(String phase, List<Integer> partitions, int percent) {
  public static final int UNKNOWN = -1;

  public static final Activity NONE = of("").withPercent(100);

  /** It has sent all that it had, and waits for what the others send. */
  public static final Activity EXCHANGING = of("exchanging").withPercent(100);

  /** It has sent all that it had, and is busy with what has arrived. */
  public static final Activity MERGING = of("merging").withPercent(100);

  public static Activity of(String phase) {
    return new Activity(phase, List.of(), UNKNOWN);
  }

  public Activity withPercent(int done) {
    return new Activity(phase, partitions, done);
  }
}
