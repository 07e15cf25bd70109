package tessera.core.step;

import java.util.List;

/**
 * What a worker is doing in a step.
 *
 * @param phase in a few words; empty once the worker has done its part
 * @param partitions those that the phase is at, if it goes partition by partition
 */
public record Activity(String phase, List<Integer> partitions) {
  public static final Activity NONE = of("");

  /** It has sent all that it had, and waits for what the others send. */
  public static final Activity EXCHANGING = of("exchanging");

  public static Activity of(String phase) {
    return new Activity(phase, List.of());
  }
}
