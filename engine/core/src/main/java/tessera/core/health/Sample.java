package tessera.core.health;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.protocol.Health;
import tessera.protocol.Message;

/**
 * Half a second of one machine, from all its executors.
 *
 * @param health of the busiest executor
 * @param roundTripNanos the best of any executor, since a slow link delays them all; or 0
 * @param contended whether the worker's own processes starve each other, and so their samplers
 */
record Sample(Health health, long roundTripNanos, boolean contended) {
  static final Sample NONE = new Sample(Health.UNKNOWN, 0, false);

  /** A resource that was in use for less of a sample than this holds nothing up. */
  static final double MIN_BUSY = 0.2;

  /**
   * The kernel and a DataNode take processor time from the job's threads to move the job's own
   * data. That is work done, and is credited at this rate, measured on one-core VMs.
   */
  private static final double PROCESSOR_NANOS_PER_BYTE = 6;

  /** A probe may wait this long behind the job's own tasks, and again behind its own traffic. */
  private static final double OWN_QUEUE_SECONDS = 0.05;

  private static final double LOADED_BYTES_PER_SECOND = 25 << 20;

  /** A processor lags if it costs this many times the median. Healthy ones may cost twice. */
  private static final double LAGGING_TIMES_MEDIAN = 2.2;

  static Optional<Sample> of(Message.Heartbeat heartbeat) {
    List<Health> all =
        heartbeat.jobs().stream()
            .map(Message.JobProgress::health)
            .filter(health -> health.sample() > 0)
            .toList();
    long roundTrip =
        all.stream().mapToLong(Health::roundTripNanos).filter(nanos -> nanos > 0).min().orElse(0);
    return all.stream()
        .max(Comparator.comparingLong(health -> health.processor().busyNanos()))
        .map(busiest -> new Sample(busiest, roundTrip, heartbeat.processes().contended()));
  }

  /** The part of the sample in which the resource was in use. */
  double busy(Resource resource) {
    return switch (resource) {
      case PROCESSOR -> share(health.processor());
      case DISK -> share(health.disk());
      case LINK -> roundTripNanos > 0 ? 1 : 0;
    };
  }

  double cost(Resource resource) {
    // A DataNode writes what it receives. Other use of the disks may be another program's.
    long movedBytes = health.networkBytes() + Math.min(health.networkBytes(), health.disk().work());
    double processorWork = health.processor().work() + PROCESSOR_NANOS_PER_BYTE * movedBytes;
    return switch (resource) {
      case PROCESSOR -> Math.max(1, health.processor().busyNanos() / Math.max(1e6, processorWork));
      case DISK -> diskSeconds() / Math.max(1.0 / 64, diskMib());
      case LINK -> roundTripNanos / 1e9;
    };
  }

  /** Whether the resource was far slower than the median machine's, for the work it was given. */
  boolean isOutlier(Resource resource, double medianCost, double medianBytesPerSecond) {
    double own = resource == Resource.LINK ? ownDelaySeconds(medianBytesPerSecond) : 0;
    return (resource == Resource.DISK || !contended)
        && busy(resource) >= MIN_BUSY
        && cost(resource) - own >= resource.slowCost(medianCost);
  }

  /** Whether the processor was slower than the median machine's, if by less than the margin. */
  boolean lags(double medianCost) {
    return !contended
        && busy(Resource.PROCESSOR) >= MIN_BUSY
        && cost(Resource.PROCESSOR) >= LAGGING_TIMES_MEDIAN * Math.max(1, medianCost);
  }

  /**
   * How much of a round trip the machine's own work explains. All of it, if the link carries its
   * share: in rounds the barrier holds everyone to one pace, so only a hub's traffic proves that,
   * but in reading and writing files a slow link falls far behind.
   */
  private double ownDelaySeconds(double medianBytesPerSecond) {
    double behindTasks = OWN_QUEUE_SECONDS * busy(Resource.PROCESSOR);
    if (bytesPerSecond() < LOADED_BYTES_PER_SECOND) {
      return behindTasks;
    }
    boolean mostlyFiles = health.networkBytes() > 2 * health.linkBytes();
    boolean carriesItsShare = bytesPerSecond() > (mostlyFiles ? 0.25 : 2) * medianBytesPerSecond;
    return carriesItsShare ? Double.POSITIVE_INFINITY : behindTasks + OWN_QUEUE_SECONDS;
  }

  double bytesPerSecond() {
    return Math.max(health.linkBytes(), health.networkBytes()) * 1e9 / health.elapsedNanos();
  }

  double diskSeconds() {
    return health.disk().busyNanos() / 1e9;
  }

  double diskMib() {
    return health.disk().work() / (double) (1 << 20);
  }

  /** The figures, in the order of their declarations. */
  @Override
  public String toString() {
    return Stream.of(
            health.sample(),
            health.elapsedNanos(),
            health.processor().busyNanos(),
            health.processor().work(),
            health.disk().busyNanos(),
            health.disk().work(),
            roundTripNanos,
            health.linkBytes(),
            health.networkBytes(),
            contended)
        .map(String::valueOf)
        .collect(Collectors.joining(" "));
  }

  private double share(Health.Usage usage) {
    return Math.min(1, (double) usage.busyNanos() / health.elapsedNanos());
  }
}
