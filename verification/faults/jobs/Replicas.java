import static tessera.api.Partitioner.mix;

import java.util.Map;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Each update depends on every row of a replicated table, so one stale row changes all the lines.
 *
 * <p>checker/references/replicas.py does the same with a list. Change the two together.
 */
public final class Replicas implements Job {
  private static final int ROWS = 2000;
  private static final int ROUNDS = 120;

  @Override
  public Program declare(Tables tables, Options options) {
    var rows = tables.objects("rows", Codec.LONG, Codec.LONG, Long::sum);
    var replica = tables.replicated("all-rows", rows, all -> all);
    var output = tables.output();
    var start =
        tables.kernel(
            "start",
            partition -> {
              for (long key = partition.index(); key < ROWS; key += partition.count()) {
                partition.of(rows).update(key, key);
              }
            });
    var stir =
        tables.kernel(
            "stir",
            partition -> {
              Map<Long, Long> all = partition.get(replica);
              long total = all.values().stream().mapToLong(value -> value).sum();
              var own = partition.of(rows);
              own.forEach(
                  (_, value) ->
                      own.update(
                          Long.remainderUnsigned(value, ROWS),
                          mix(value + total + all.get((value >>> 20) % ROWS))));
            });
    var write =
        tables.kernel(
            "write",
            partition -> {
              Map<Long, Long> all = partition.get(replica);
              for (long key = partition.index(); key < ROWS; key += partition.count()) {
                partition.of(output).add(key).add(all.get(key) >>> 1).endLine();
              }
            });

    return controller -> {
      controller.pass(start);
      for (int round = 0; round < ROUNDS; round++) {
        controller.round(stir);
      }
      controller.pass(write);
    };
  }
}
