package tessera.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.PublishedInput;
import tessera.api.Row;
import tessera.api.Tables;
import tessera.simulation.invariant.PublishedRowsAreExact;

/**
 * A job that checks last night's version of its table, and publishes tonight's. Every row says
 * which night it is from, and each night leaves out other keys.
 *
 * @param unrecoverable whether a version has been destroyed by faults, so that the job must do
 *     without it
 */
record NightlyTable(
    int keys, boolean text, PublishedRowsAreExact exact, LongPredicate unrecoverable)
    implements Job {
  /** Rows are written in two rounds, with an ordinary one between them. */
  private static final int WRITING_ROUNDS = 2;

  String keyOf(long number) {
    return text ? "key-" + "x".repeat((int) (number % 150)) + number : Long.toString(number - 9);
  }

  Optional<String> lineOf(long night, long number) {
    return night == 0 || (number + night) % 4 == 0
        ? Optional.empty()
        : Optional.of(keyOf(number) + " " + valueOf(night, number) + " night-" + night);
  }

  List<String> sortedLines(long night) {
    return LongStream.range(0, keys)
        .boxed()
        .flatMap(key -> lineOf(night, key).stream())
        .sorted()
        .toList();
  }

  private static long valueOf(long night, long number) {
    return Partitioner.mix(night << 32 | number);
  }

  @Override
  public Program declare(Tables tables, Options options) {
    long night = options.integer("--night", 1, 100);
    PublishedInput last =
        PublishedInput.declare(
            tables, "last", options.text("--publish"), PublishedInput.Mode.OPTIONAL);
    LongTable rounds = tables.longs("rounds", Partitioner.hash(), Merge.sum());
    Output output = tables.output();
    Kernel<Codec.Nothing> check =
        tables.kernel("check", partition -> check(partition, last, night - 1));
    Kernel<Codec.Nothing> count =
        tables.kernel("count", partition -> partition.of(rounds).update(partition.index(), 1));
    Kernel<Integer> write =
        tables.kernel(
            "write", Codec.INT, (partition, half) -> write(partition, output, night, half));
    return controller -> {
      controller.round(count);
      controller.round(check);
      for (int half = 0; half < WRITING_ROUNDS; half++) {
        controller.round(count);
        controller.round(write, half);
      }
    };
  }

  private void check(Partition partition, PublishedInput input, long night) {
    PublishedInput.View table = partition.of(input);
    List<Long> own =
        LongStream.range(0, keys)
            .filter(key -> partitionOf(key, partition) == partition.index())
            .boxed()
            .toList();
    List<Long> some = LongStream.range(partition.index(), keys).limit(5).boxed().toList();
    try {
      List<String> lines = new ArrayList<>();
      table.forEach(row -> lines.add(row.toString()));
      exact.check(
          "partition " + partition.index() + " of last night's table",
          lines.stream().sorted().toList(),
          own.stream().flatMap(key -> lineOf(night, key).stream()).sorted().toList());
      exact.check(
          "a kernel's lookup",
          table.getAll(some.stream().map(this::keyOf).toList()).stream()
              .map(row -> row.map(Row::toString))
              .toList(),
          some.stream().map(key -> lineOf(night, key)).toList());
    } catch (PublishedInput.Unavailable e) {
      if (!unrecoverable.test(table.version())) {
        throw e;
      }
    }
  }

  /** Where a table of the job's own would have the key. */
  private int partitionOf(long number, Partition partition) {
    long placement = text ? Codec.STRING.hash(keyOf(number)) : Long.parseLong(keyOf(number));
    return Partitioner.hash().partitionOf(placement, partition.count());
  }

  private void write(Partition partition, Output output, long night, int half) {
    Output.Lines lines = partition.of(output);
    for (long key = partition.index(); key < keys; key += partition.count()) {
      if (key / 3 % WRITING_ROUNDS == half && lineOf(night, key).isPresent()) {
        (text ? lines.add(keyOf(key)) : lines.add(Long.parseLong(keyOf(key))))
            .add(valueOf(night, key))
            .add("night-" + night)
            .endLine();
      }
    }
  }
}
