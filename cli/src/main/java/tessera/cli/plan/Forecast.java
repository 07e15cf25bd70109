package tessera.cli.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Keys;
import tessera.api.ObjectTable;
import tessera.api.Points;
import tessera.api.Table;
import tessera.cli.command.Numbers;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.input.MemoryCheck;
import tessera.core.job.Declarations;
import tessera.core.kernel.InputEstimate;
import tessera.core.kernel.InputProvider;
import tessera.core.spi.FileStore;
import tessera.core.table.primitive.RowFormat;
import tessera.formats.vectors.Reserved;

/**
 * What a job needs. Its input tables are in files, so its memory is that of the tables that are
 * dense over them: the very bytes that {@link MemoryCheck} asks for in a run.
 *
 * @param counts of the first input of each kind, under the names that the {@code loaded} event uses
 * @param uncounted the tables and values whose size depends on what kernels do
 * @param diskBytes of the input
 * @param spilledBytes what the tables that spill take of the disks
 * @param advice the job's own
 */
record Forecast(
    Map<String, Long> counts,
    long tableBytes,
    long diskBytes,
    long spilledBytes,
    Reserved reserved,
    long undividedBytes,
    List<String> uncounted,
    List<String> advice) {
  /** Less leaves too little for buffers, however small the tables are. */
  static final long MIN_HEAP_BYTES = 128 << 20;

  /** A spilled entry takes under 2, and most of the heap is for recent writes and merges. */
  private static final int HEAP_BYTES_PER_ENTRY = 7;

  /** Overwritten entries, merges, and the copies of two checkpoints. */
  private static final int DISK_FACTOR = 10;

  /**
   * Samples the job's inputs.
   *
   * @param entries how many the tables that can spill will have; 0 if that is not known
   */
  static Forecast of(Declarations job, FileStore files, long entries, long entryBytes)
      throws IOException {
    Map<String, Long> counts = new LinkedHashMap<>();
    long tableBytes = 0;
    long diskBytes = 0;
    long undividedBytes = 0;
    List<String> advice = new ArrayList<>();
    List<Keys> counted = new ArrayList<>();
    for (Input<?> input : job.allInputs()) {
      for (InputProvider provider : InputProvider.installed()) {
        Optional<InputEstimate> estimate = provider.estimate(input, files);
        if (estimate.isPresent()) {
          counted.add(new Keys.Dense(input));
          estimate.get().counts().forEach(counts::putIfAbsent);
          tableBytes += MemoryCheck.bytesFor(estimate.get().keys(), job.denseBytesPerKey(input));
          tableBytes += estimate.get().reservedBytes();
          undividedBytes += estimate.get().undividedBytes();
          diskBytes += estimate.get().diskBytes();
          adviceFor(input, estimate.get().counts()).ifPresent(advice::add);
        }
      }
    }
    if (entries > 0) {
      counts.put("entries", entries);
    }
    Reserved reserved = Reserved.by(job.allInputs(), files);
    // A job that reserves memory has counted its tables itself.
    List<String> uncounted =
        !reserved.parts().isEmpty() ? List.of() : uncountedIn(job, counted, entries > 0);
    return new Forecast(
        counts,
        tableBytes + reserved.partitioned() + HEAP_BYTES_PER_ENTRY * entries,
        diskBytes,
        DISK_FACTOR * entries * entryBytes,
        reserved,
        undividedBytes,
        uncounted,
        advice);
  }

  private static Optional<String> adviceFor(Input<?> input, Map<String, Long> counts) {
    long count = counts.getOrDefault("vectors", 0L);
    int dimensions = counts.getOrDefault("dimensions", 0L).intValue();
    return input instanceof Points points
        ? points.reservation().flatMap(needs -> needs.advice(count, dimensions))
        : Optional.empty();
  }

  /** What every worker needs room for, however many there are. */
  long onEachWorker() {
    return reserved.onEachWorker() + undividedBytes;
  }

  /** The heap with which each of so many workers gets through a run in which none is lost. */
  long heapBytes(int workers) {
    return Math.max(
        MIN_HEAP_BYTES,
        MemoryCheck.heapFor(
            onEachWorker() + MemoryCheck.IMBALANCE * tableBytes / workers, workers));
  }

  int fewestWorkers(long heapBytes) {
    double bytes = MemoryCheck.IMBALANCE * tableBytes;
    if (bytes + onEachWorker() <= MemoryCheck.room(heapBytes, 1)) {
      return 1;
    }
    double room = MemoryCheck.room(heapBytes, 2) - onEachWorker();
    if (room <= 0) {
      throw new BadInputException(
          "%s do not fit in a heap of %s on any number of workers: each needs more than %s. Raise --heap"
              .formatted(
                  undividedBytes > 0 ? "the graphs that one worker gathers" : reserved.purpose(),
                  Numbers.bytes(heapBytes),
                  Numbers.bytes(MemoryCheck.heapFor((double) onEachWorker(), 2))));
    }
    return (int) Math.ceil(bytes / room);
  }

  /** A survivor takes lost partitions whole, so it needs room for at least one more than it has. */
  int advisedWorkers(long heapBytes) {
    int fewest = fewestWorkers(heapBytes);
    return fewest + Math.ceilDiv(fewest, Assignment.partitionsPerWorker(fewest)) + 1;
  }

  private static boolean spills(Table table) {
    return table instanceof ObjectTable<?, ?>
        || (RowFormat.of(table).isPresent() && !(table.keys() instanceof Keys.Dense));
  }

  private static List<String> uncountedIn(
      Declarations job, List<Keys> counted, boolean countsEntries) {
    Stream<String> tables =
        job.allTables().stream()
            .filter(table -> !counted.contains(table.keys()) || RowFormat.of(table).isEmpty())
            .filter(table -> !countsEntries || !spills(table))
            .map(Table::name);
    return Stream.concat(tables, job.heapValues().stream()).toList();
  }
}
