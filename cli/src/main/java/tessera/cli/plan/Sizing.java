package tessera.cli.plan;

import tessera.api.BadInputException;
import tessera.cli.command.Numbers;
import tessera.core.coordinator.assignment.Assignment;

/** What a forecast means for workers and their heaps. */
record Sizing(Forecast forecast) {
  /** Buffers for the network and for checkpoints, and the JVM's own objects. */
  private static final long WORKER_BYTES = 80 << 20;

  /** The largest share is a tenth above the mean, and the collector needs room to work. */
  private static final double ROOM = 1.18;

  /** Edges load into arrays of 32 MiB, and the last few are mostly empty. */
  private static final long FRAGMENT_BYTES = 64 << 20;

  private static final int MOST_WORKERS = 10_000;

  /** What all workers' tables hold during rounds. */
  long tableBytes(int workers) {
    return forecast.tableBytes(workers).values().stream().mapToLong(Long::longValue).sum();
  }

  /** The same with the workers' own needs. */
  long roundBytes(int workers) {
    return tableBytes(workers) + workers * WORKER_BYTES;
  }

  long peakBytes(int workers) {
    return forecast.peakBytes(workers) + workers * WORKER_BYTES;
  }

  /** The heap with which each of so many workers gets through a run in which none is lost. */
  long heapBytes(int workers) {
    return (long) (ROOM * peakBytes(workers) / workers) + FRAGMENT_BYTES;
  }

  int fewestWorkers(long heapBytes) {
    if (heapBytes(MOST_WORKERS) > heapBytes) {
      throw new BadInputException(
          "no number of workers is enough with a heap of " + Numbers.bytes(heapBytes));
    }
    int tooFew = 0;
    int enough = MOST_WORKERS;
    while (enough - tooFew > 1) {
      int middle = (tooFew + enough) / 2;
      if (heapBytes(middle) > heapBytes) {
        tooFew = middle;
      } else {
        enough = middle;
      }
    }
    return enough;
  }

  /**
   * A survivor takes lost partitions whole, and loads them while it holds its own. On a large
   * cluster none takes more than one, so it needs room for one more than it has.
   */
  int advisedWorkers(long heapBytes) {
    int fewest = fewestWorkers(heapBytes);
    int forOneMore = Math.ceilDiv(fewest, Assignment.partitionsPerWorker(fewest));
    return Math.max(
        3, fewest + Math.max(2, fewest < 32 ? Math.ceilDiv(fewest, 3) : forOneMore + 2));
  }
}
