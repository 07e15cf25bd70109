package tessera.cli.plan;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.DoubleTable;
import tessera.api.Input;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.Table;
import tessera.api.VectorTable;
import tessera.core.job.Declarations;
import tessera.core.kernel.InputEstimate;
import tessera.core.kernel.InputProvider;
import tessera.core.spi.FileStore;

/**
 * The memory that a job's tables will take: its inputs, and the tables that are dense over them.
 */
final class Forecast {
  /** The frozen version and the pending one, and what a checkpoint in flight may hold, packed. */
  private static final double BYTES_PER_ELEMENT = 2.5 * Long.BYTES;

  private final Declarations job;
  private final Map<Input<?>, InputEstimate> inputs = new LinkedHashMap<>();

  /** Samples the job's inputs. */
  Forecast(Declarations job, FileStore files) throws IOException {
    this.job = job;
    for (Input<?> input : job.allInputs()) {
      for (InputProvider provider : InputProvider.installed()) {
        provider.estimate(input, files).ifPresent(estimate -> inputs.putIfAbsent(input, estimate));
      }
    }
  }

  /**
   * What the first input of each kind holds, under the names that the {@code loaded} event uses.
   */
  Map<String, Long> counts() {
    Map<String, Long> counts = new LinkedHashMap<>();
    inputs.values().forEach(input -> input.counts().forEach(counts::putIfAbsent));
    return counts;
  }

  /** What each table holds during rounds, on all of so many workers together. */
  Map<String, Long> tableBytes(int workers) {
    Map<String, Long> bytes = new LinkedHashMap<>();
    inputs.forEach((input, estimate) -> bytes.put(input.name(), estimate.heldBytes(workers)));
    for (Table table : job.allTables()) {
      int width = table instanceof VectorTable vector ? vector.length() : 1;
      keysOf(table)
          .ifPresent(keys -> bytes.put(table.name(), (long) (BYTES_PER_ELEMENT * width * keys)));
    }
    return bytes;
  }

  /** The tables whose size depends on what kernels do, and so is not counted. */
  List<String> uncounted() {
    return job.allTables().stream()
        .filter(table -> keysOf(table).isEmpty())
        .map(Table::name)
        .toList();
  }

  /** The most that is held at any time, which may be while the inputs load. */
  long peakBytes(int workers) {
    return Math.max(
        inputs.values().stream().mapToLong(input -> input.loadingBytes(workers)).sum(),
        tableBytes(workers).values().stream().mapToLong(Long::longValue).sum());
  }

  private Optional<Long> keysOf(Table table) {
    @Nullable Keys keys =
        switch (table) {
          case LongTable longs -> longs.keys();
          case DoubleTable doubles -> doubles.keys();
          case VectorTable vector -> vector.keys();
          default -> null;
        };
    return keys instanceof Keys.Dense(Input<?> input)
        ? Optional.ofNullable(inputs.get(input)).map(InputEstimate::keys)
        : Optional.empty();
  }
}
