package tessera.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs a range of seeds on every core. */
public final class Seeds {
  private final List<Simulation.Result> failures = new ArrayList<>();
  private final SortedMap<String, Long> reached = new TreeMap<>();
  private long finished;

  private Seeds() {}

  /** Runs the seeds from {@code first} to {@code last}, or until so many have failed. */
  public static Seeds run(long first, long last, int mostFailures) {
    Seeds seeds = new Seeds();
    AtomicLong next = new AtomicLong(first);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (long seed = next.getAndIncrement();
                  seed <= last;
                  seed = next.getAndIncrement()) {
                if (seeds.add(Simulation.run(seed)) >= mostFailures) {
                  return;
                }
              }
            });
    return seeds;
  }

  /** Returns how many have failed so far. */
  private synchronized int add(Simulation.Result result) {
    finished++;
    result.reached().forEach((situation, times) -> reached.merge(situation, times, Long::sum));
    result.failure().ifPresent(_ -> failures.add(result));
    return failures.size();
  }

  public synchronized long finished() {
    return finished;
  }

  /** In the order of their seeds. */
  public synchronized List<Simulation.Result> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Simulation.Result::seed)).toList();
  }

  /** How often the runs got into each situation that is counted. */
  public synchronized Map<String, Long> reached() {
    return new TreeMap<>(reached);
  }
}
