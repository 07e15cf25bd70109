package tessera.core.input;

import java.util.Locale;
import tessera.protocol.Failure;
import tessera.protocol.Placement;

/**
 * Refuses a job whose mutable tables cannot fit on a worker's heap. Each worker makes this check
 * before it creates its tables, so after every load and every change of membership. A table that
 * knows its keys sooner can make it in the driver too.
 */
public final class MemoryCheck {
  /** The rest is for buffers and the collector. */
  private static final double USABLE_HEAP = 0.85;

  /**
   * With other workers, messages and checkpoints in flight take this much, or less if they must.
   */
  private static final long IN_FLIGHT_BYTES = 160 << 20;

  /** A worker that is alone needs this much, for its checkpoints and output. */
  private static final long LONE_IN_FLIGHT_BYTES = 48 << 20;

  private static final double MAX_IN_FLIGHT_HEAP = 0.4;

  /**
   * What an input holds for each key and cannot keep in files: its id, and its totals in flight.
   */
  private static final int INPUT_BYTES_PER_KEY = 6;

  /** The advice leaves room for the loss of this many workers. */
  private static final int SPARE_WORKERS = 2;

  /** The largest share is about this much above the mean, even when memory is short. */
  public static final double IMBALANCE = 1.1;

  /** Beside a vertex that takes more of the room, the rest would need too many workers. */
  private static final double MAX_HUB_ROOM = 0.5;

  private MemoryCheck() {}

  /** About what dense tables and their input need for so many keys, before those are loaded. */
  public static long bytesFor(long keys, long denseBytesPerKey) {
    return keys * (denseBytesPerKey + INPUT_BYTES_PER_KEY);
  }

  /** What tables may take of the heap of one of so many workers. */
  public static double room(long heapBytes, int workers) {
    return USABLE_HEAP * heapBytes
        - Math.min(inFlightBytes(workers), MAX_IN_FLIGHT_HEAP * heapBytes);
  }

  /** The least heap that has this much {@link #room}. */
  public static long heapFor(double roomBytes, int workers) {
    double small = roomBytes / (USABLE_HEAP - MAX_IN_FLIGHT_HEAP);
    return (long) Math.ceil(Math.min(small, (roomBytes + inFlightBytes(workers)) / USABLE_HEAP));
  }

  private static long inFlightBytes(int workers) {
    return workers == 1 ? LONE_IN_FLIGHT_BYTES : IN_FLIGHT_BYTES;
  }

  /** Throws unless the worker has room for so many bytes. */
  public static void require(Placement placement, int worker, long neededBytes) {
    require(placement, worker, neededBytes, 0);
  }

  /**
   * The same for an estimate that may be off by a fraction. The job is refused only if the lowest
   * figure does not fit, and the advice is for the highest.
   */
  public static void require(Placement placement, int worker, long neededBytes, double error) {
    require(placement, worker, neededBytes, error, 0);
  }

  /**
   * Throws unless the worker has room for so many bytes, of which one vertex takes {@code
   * hubBytes}.
   */
  public static void requireWithHub(
      Placement placement, int worker, long neededBytes, long hubBytes) {
    long heapBytes = placement.machines().get(worker).heapBytes();
    if (neededBytes > room(heapBytes, placement.workers())
        && hubBytes > MAX_HUB_ROOM * room(heapBytes, 2)) {
      throw new Failure.TooLarge(
          String.format(
              Locale.ROOT,
              "the job's tables do not fit in memory: the edges of one vertex take %,d MiB on %s, which more workers would not divide; give the job a heap of %,d MiB, or remove some of those edges",
              Math.ceilDiv(hubBytes, 1 << 20),
              placement.machines().get(worker).host(),
              Math.ceilDiv(heapFor(IMBALANCE * neededBytes, placement.workers()), 1 << 20)));
    }
    require(placement, worker, neededBytes, 0, hubBytes);
  }

  private static void require(
      Placement placement, int worker, long neededBytes, double error, long hubBytes) {
    Placement.Machine machine = placement.machines().get(worker);
    double room = room(machine.heapBytes(), placement.workers());
    if ((1 - error) * neededBytes > room) {
      double allBytes = IMBALANCE * (1 + error) * (neededBytes - hubBytes) * placement.workers();
      long workers = (long) Math.ceil(allBytes / (room(machine.heapBytes(), 2) - hubBytes));
      throw new Failure.TooLarge(
          String.format(
              Locale.ROOT,
              "the job's tables do not fit in memory: they need %,d MiB on %s, whose heap has room"
                  + " for %,d. It has %d workers and needs about %d, or %d to survive two failures;"
                  + " add workers, or give the job more memory on each%s",
              Math.ceilDiv(neededBytes, 1 << 20),
              machine.host(),
              (long) room >> 20,
              placement.workers(),
              workers,
              workers + SPARE_WORKERS,
              workers > placement.partitions() / 4
                  ? ". If you set --partitions, give each worker several"
                  : ""));
    }
  }
}
