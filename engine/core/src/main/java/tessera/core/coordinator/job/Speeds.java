package tessera.core.coordinator.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tessera.core.task.TickClock;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * How slow a job's workers were when rounds last measured them, from one epoch to the next. Runs on
 * the event loop.
 *
 * <p>Rounds do not measure a reserve. After a while it is taken for a usual worker again, and so
 * may be given partitions. Each time that it loses them all, that while doubles.
 */
final class Speeds {
  private static final long MEMORY_TICKS = 60 * Ticks.PER_SECOND;
  private static final int MAX_DOUBLINGS = 6;

  private record Measurement(double slowness, long tick) {}

  private final TickClock clock;
  private final Map<Member, Measurement> latest = new HashMap<>();

  /** How often each worker has given partitions away for being late. */
  private final Map<Member, Integer> reliefs = new HashMap<>();

  Speeds(TickClock clock) {
    this.clock = clock;
  }

  /** {@code slowness} is how long a thread takes for a given work, where the median takes 1. */
  void measured(Member worker, double slowness) {
    latest.put(worker, new Measurement(slowness, clock.now()));
  }

  Optional<Double> slownessOf(Member worker) {
    long memory = MEMORY_TICKS << Math.clamp(reliefs.getOrDefault(worker, 0) - 1, 0, MAX_DOUBLINGS);
    return Optional.ofNullable(latest.get(worker))
        .filter(each -> clock.now() - each.tick < memory)
        .map(Measurement::slowness);
  }

  void relieved(Member worker) {
    reliefs.merge(worker, 1, Integer::sum);
  }

  /** Whether its share was made smaller because of what rounds showed. */
  boolean wasRelieved(Member worker) {
    return reliefs.containsKey(worker);
  }

  /** Forgets all others. */
  void keepOnly(List<Member> workers) {
    Set<Member> kept = Set.copyOf(workers);
    latest.keySet().retainAll(kept);
    reliefs.keySet().retainAll(kept);
  }
}
