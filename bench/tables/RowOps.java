import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tessera.api.*;

/**
 * Notes the executors' processor nanoseconds for a push and a pull of a row of 128 floats, with
 * keys drawn evenly from {@code --keys}, and for an own value of a vertex of the graph {@code
 * --input}.
 */
public final class RowOps implements Job {
  static final int LENGTH = 128, BATCH = 2048, BATCHES = 2048, ROUNDS = 5;
  static final AtomicLong reportedNanos = new AtomicLong();

  static void batches(Partition p, long keys, Consumer<long[]> work) {
    long[] batch = new long[BATCH];
    for (long b = p.index(); b < BATCHES; b += p.count()) {
      long first = b * BATCH + 1;
      Arrays.setAll(batch, i -> Math.unsignedMultiplyHigh(Partitioner.mix(first + i), keys));
      work.accept(batch);
    }
  }

  public Program declare(Tables tables, Options options) {
    long keys = options.integer("--keys", 1, 1L << 40, 1_000_000);
    var graph =
        tessera.graph.Graph.declare(
            tables,
            "graph",
            tessera.graph.GraphInput.from(options, tessera.graph.GraphInput.Use.FOLLOW));
    FloatRows rows =
        tables.floatRows("rows", Partitioner.hash(), LENGTH, Merge.sum(), Lifetime.JOB);
    LongTable own = tables.longs("own", graph.vertices(), Merge.sum());
    LongAggregate spent = tables.longAggregate("spent", Merge.sum());
    var clock =
        tables.kernel(
            "clock",
            p -> {
              long now = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
              p.update(spent, now - reportedNanos.getAndSet(now));
            });
    var work =
        tables.kernel(
            "work",
            Codec.STRING,
            (p, what) -> {
              float[] flat = new float[what.startsWith("pu") ? BATCH * LENGTH : 0];
              for (int i = 0; i < flat.length; i++) flat[i] = 1f / (1 + i % LENGTH);
              switch (what) {
                case "push" -> batches(p, keys, batch -> p.of(rows).push(batch, flat));
                case "pull" ->
                    batches(
                        p,
                        keys,
                        batch -> {
                          float count = p.of(rows).pull(batch, flat).await()[flat.length - LENGTH];
                          if (count == 0 || count % ROUNDS != 0) throw new AssertionError(count);
                        });
                default -> {
                  long[] values = p.of(own).ownValues();
                  int step = what.equals("change-all") ? 1 : 1000;
                  for (int i = 0; i < values.length; i += step) values[i]++;
                }
              }
            });
    return controller -> {
      String said = "ns:";
      for (String what : new String[] {"push", "pull", "change-few", "change-all"}) {
        int repeats = what.startsWith("pu") ? 1 : 20;
        long count = repeats == 1 ? BATCH * BATCHES : repeats * graph.vertexCount(controller);
        long[] nanos = new long[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
          controller.pass(clock);
          for (int i = 0; i < repeats; i++) controller.round(work, what);
          controller.pass(clock);
          nanos[round] = controller.get(spent);
        }
        Arrays.sort(nanos);
        said += " %s=%.1f".formatted(what, (double) nanos[ROUNDS / 2] / count);
      }
      controller.note(said);
    };
  }
}
