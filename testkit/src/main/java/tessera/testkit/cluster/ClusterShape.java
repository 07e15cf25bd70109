package tessera.testkit.cluster;

import tessera.core.shuffle.ShuffleSettings;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.SeededRandom;

/**
 * What a cluster starts as.
 *
 * @param racks how many, or 0 if workers have no label
 * @param sessionNanos how long a leader may be silent before another is elected
 */
public record ClusterShape(
    int controllers,
    int workers,
    int mostThreads,
    int racks,
    long sessionNanos,
    ShuffleSettings shuffleSettings) {
  /** One controller and workers of one thread, as a user would start them. */
  public static ClusterShape plain(int workers) {
    return new ClusterShape(1, workers, 1, 0, 2 * EventQueue.SECOND, ShuffleSettings.DEFAULT);
  }

  public static ClusterShape random(SeededRandom random) {
    return new ClusterShape(
        1 + 2 * random.below(3),
        random.oneIn(4) ? random.between(1, 11) : random.between(3, 6),
        random.between(1, 3),
        random.oneIn(3) ? random.between(1, 4) : 0,
        random.span(EventQueue.SECOND, 6 * EventQueue.SECOND),
        random.oneIn(4) ? ShuffleSettings.DEFAULT : cramped(random));
  }

  public ClusterShape withWorkers(int count) {
    return new ClusterShape(controllers, count, mostThreads, racks, sessionNanos, shuffleSettings);
  }

  /** The same, but that no worker is slower than another for want of threads. */
  public ClusterShape withEqualWorkers() {
    return new ClusterShape(controllers, workers, 1, racks, sessionNanos, shuffleSettings);
  }

  /**
   * Sends a few workers down the paths that a thousand take: relays, deep trees, heartbeat relays,
   * full windows.
   */
  private static ShuffleSettings cramped(SeededRandom random) {
    return new ShuffleSettings(
        random.between(1, 3),
        random.oneIn(3) ? ShuffleSettings.DEFAULT.maxDirect() : random.between(1, 3),
        2,
        (int) random.span(1, 1 << 20),
        new ShuffleSettings.Costs(64, -1));
  }
}
