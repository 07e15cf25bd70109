package tessera.protocol;

import java.util.List;

/**
 * The requests to one serving job or published table that the present leader has answered.
 *
 * @param busy those that it told to ask again
 * @param items the reads and updates in the calls that succeeded; 0 for lookups
 * @param nanos the time from arrival to reply of those that succeeded, in all
 * @param byLatency how many of those took at most each of {@link #BOUNDS_MILLIS} and more than the
 *     bound before, and then how many took longer
 */
public record RequestCounts(
    Kind kind, String name, long failed, long busy, long items, long nanos, List<Long> byLatency) {
  public static final List<Integer> BOUNDS_MILLIS =
      List.of(1, 2, 5, 10, 20, 35, 50, 75, 100, 150, 250, 500, 1000, 2500, 5000, 10_000, 30_000);

  /** What was asked. */
  public enum Kind {
    /** Of a serving job. */
    CALL,
    /** In a published table. */
    LOOKUP
  }

  public long succeeded() {
    return byLatency.stream().mapToLong(Long::longValue).sum();
  }
}
