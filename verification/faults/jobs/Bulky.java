import java.util.Arrays;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Lifetime;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.Tables;
import tessera.api.VectorTable;

/** The counters job, beside a table of 20 MB for each partition. */
public final class Bulky implements Job {
  private static final int LENGTH = 1000;
  private static final int ROWS_A_ROUND = 100;
  private static final int ROUNDS = 25;

  @Override
  public Program declare(Tables tables, Options options) {
    ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
    VectorTable bulk =
        tables.vectors("bulk", Partitioner.hash(), LENGTH, Merge.sum(), Lifetime.JOB);
    var fill =
        tables.kernel(
            "fill",
            Codec.LONG,
            (partition, round) -> {
              double[] vector = new double[LENGTH];
              for (long row = round * ROWS_A_ROUND; row < (round + 1) * ROWS_A_ROUND; row++) {
                Arrays.fill(vector, row + 0.5);
                partition.of(bulk).update(row * partition.count() + partition.index(), vector);
              }
            });
    return controller -> {
      for (long round = 0; round < ROUNDS; round++) {
        controller.round(fill, round);
      }
      controller.serveForever();
    };
  }
}
