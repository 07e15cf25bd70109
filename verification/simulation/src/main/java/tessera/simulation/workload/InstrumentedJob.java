package tessera.simulation.workload;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import tessera.api.Aggregate;
import tessera.api.Codec;
import tessera.api.Controller;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Lifetime;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Shared;
import tessera.api.Tables;
import tessera.api.VectorTable;
import tessera.simulation.invariant.MergedExactlyOnce;
import tessera.simulation.invariant.ReadsSeeTheLastBarrier;
import tessera.testkit.world.World;

/**
 * A job that uses most of the API, and shows the invariants everything that any of its kernels
 * reads, whether or not the round comes to count.
 */
final class InstrumentedJob implements Job {
  /** The file that the program writes. */
  static final String TOTAL = "total";

  private static final Partitioner PARTITIONER = Partitioner.hash();
  private static final int READS = 2;

  private final World world;
  private final ReferenceModel model;
  private final IntConsumer onRound;
  private final MergedExactlyOnce merged;
  private final ReadsSeeTheLastBarrier reads;

  InstrumentedJob(World world, ReferenceModel model, IntConsumer onRound) {
    this.world = world;
    this.model = model;
    this.onRound = onRound;
    merged = new MergedExactlyOnce(world);
    reads = new ReadsSeeTheLastBarrier(world);
  }

  @Override
  public Program declare(Tables tables, Options options) {
    Function<Partition, List<SumColumn>> columns = declareTables(tables);
    Shared<Long> salt = tables.shared("salt", Codec.LONG);
    LongAggregate total = tables.longAggregate("total", Merge.sum());
    Aggregate<Long> kernels = tables.aggregate("kernels", Codec.LONG, Long::sum);
    Output output = tables.output();

    Kernel<Integer> change =
        tables.kernel(
            "change",
            Codec.INT,
            (partition, round) -> {
              onRound.accept(round);
              reads.checkRead("the shared value", 0, round, partition.get(salt), model.salt(round));
              partition.update(total, play(partition, columns.apply(partition), round));
              partition.update(kernels, 1L);
            });
    Kernel<Codec.Nothing> write =
        tables.kernel("write", partition -> write(partition.of(output), columns.apply(partition)));

    return controller -> {
      Function<long[], long[]> step =
          state -> {
            int round = (int) state[0] + 1;
            if (ReferenceModel.resalts(round)) {
              controller.set(salt, state[1]);
            }
            controller.round(change, round);
            merged.checkAggregate(round, controller.get(kernels).orElse(0L), model.partitions);
            merged.checkAggregate(round, controller.get(total), model.total(round));
            return new long[] {round, controller.get(total)};
          };
      long[] last = playAll(controller, step);
      controller.pass(write);
      controller.write(output, TOTAL, Long.toString(last[1]).getBytes(StandardCharsets.UTF_8));
    };
  }

  /** Rounds before a loop, inside it and after it are each recorded in a way of their own. */
  private long[] playAll(Controller controller, Function<long[], long[]> step) {
    long[] before = step.apply(step.apply(new long[2]));
    long[] inside =
        controller.loop(
            Codec.LONGS,
            before,
            state -> state[0] < model.rounds - 1,
            state ->
                state[0] % 3 == 0 && state[0] < model.rounds - 2
                    ? step.apply(step.apply(state))
                    : step.apply(state));
    return step.apply(inside);
  }

  private Function<Partition, List<SumColumn>> declareTables(Tables tables) {
    LongTable kept = tables.longs("kept", PARTITIONER, Merge.sum());
    LongTable fresh = tables.longs("fresh", PARTITIONER, Merge.sum(), Lifetime.ROUND);
    VectorTable vectors =
        tables.vectors("vectors", PARTITIONER, model.vectorLength, Merge.sum(), Lifetime.JOB);
    ObjectTable<String, Long> objects =
        tables.objects(
            "objects",
            Codec.STRING,
            Codec.LONG,
            Long::parseLong,
            PARTITIONER,
            Long::sum,
            Lifetime.JOB);
    return partition ->
        List.of(
            SumColumn.of(partition.of(kept)),
            SumColumn.of(partition.of(fresh)),
            SumColumn.of(partition.of(vectors), model.vectorLength),
            SumColumn.of(partition.of(objects)));
  }

  /** Returns the sum of what the partition holds. */
  private long play(Partition partition, List<SumColumn> columns, int round) {
    readAnywhere(columns, round);
    for (ReferenceModel.Change change :
        model.changes(round, partition.index(), model.salt(round))) {
      if (change.value() == 0) {
        columns.get(change.table()).remove().accept(change.key());
      } else {
        columns.get(change.table()).update().visit(change.key(), change.value());
      }
    }
    world.compute();
    readAnywhere(columns, round);
    long sum = 0;
    for (int table = 0; table < columns.size(); table++) {
      Map<Long, Long> held = new HashMap<>();
      columns.get(table).forEach().accept((key, value) -> held.merge(key, value, Long::sum));
      Map<Long, Long> due = new HashMap<>(model.state(round - 1, table));
      due.keySet()
          .removeIf(key -> PARTITIONER.partitionOf(key, partition.count()) != partition.index());
      merged.checkPartition(ReferenceModel.TABLES.get(table), round - 1, held, due);
      sum += held.values().stream().mapToLong(Long::longValue).sum();
    }
    return sum;
  }

  private void readAnywhere(List<SumColumn> columns, int round) {
    for (int left = world.random().below(READS + 1); left > 0; left--) {
      int table = world.random().below(columns.size());
      long key = world.random().below(model.keys);
      reads.checkRead(
          ReferenceModel.TABLES.get(table),
          key,
          round,
          columns.get(table).get().apply(key).orElse(null),
          model.state(round - 1, table).get(key));
    }
  }

  private static void write(Output.Lines lines, List<SumColumn> columns) {
    for (int table = 0; table < columns.size(); table++) {
      String name = ReferenceModel.TABLES.get(table);
      columns
          .get(table)
          .forEach()
          .accept((key, value) -> lines.add(name).add(key).add(value).endLine());
    }
  }
}
