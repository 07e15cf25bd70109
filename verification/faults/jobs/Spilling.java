import static tessera.api.Partitioner.mix;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Reads, updates, replaces and removes the entries of a table that is larger than small heaps. All
 * that a round reads decides what the next does, so one wrong read changes the whole output.
 *
 * <p>checker/references/spilling.py does the same with a dictionary. Change the two together.
 */
public final class Spilling implements Job {
  private static final int KEYS = 300_000;
  private static final int WORDS = 64;
  private static final int ROUNDS = 60;
  private static final int ACTORS = 24;

  @Override
  public Program declare(Tables tables, Options options) {
    var table =
        tables.objects("entries", Codec.LONG, Codec.LONGS, (a, b) -> padded(number(a) + number(b)));
    LongAggregate seen = tables.longAggregate("seen", Merge.sum());
    var output = tables.output();
    var start =
        tables.kernel(
            "start",
            partition -> {
              for (long key = partition.index(); key < KEYS; key += partition.count()) {
                partition.of(table).put(key, padded(key));
              }
            });
    var act =
        tables.kernel(
            "act",
            Codec.LONG,
            (partition, salt) -> {
              var entries = partition.of(table);
              partition.update(seen, entries.size());
              // Most rounds fit among the recent writes, and a few do not.
              int acts = salt % 8 == 0 ? 2000 : 150;
              for (long actor = partition.index(); actor < ACTORS; actor += partition.count()) {
                long base = mix(salt + actor);
                List<Long> keys =
                    LongStream.range(0, acts).map(i -> keyOf(mix(base + i))).boxed().toList();
                entries.prefetch(keys);
                for (int i = 0; i < acts; i++) {
                  long key = keys.get(i);
                  long word = mix(base + i + entries.get(key).map(Spilling::number).orElse(1L));
                  partition.update(seen, word);
                  switch ((int) (word & 3)) {
                    case 0 -> entries.remove(key);
                    case 1 -> entries.put(key, padded(salt + key));
                    default -> entries.update(key, padded(word));
                  }
                }
              }
            });
    var write =
        tables.kernel(
            "write",
            partition ->
                partition
                    .of(table)
                    .forEach(
                        (key, value) ->
                            partition.of(output).add(key).add(number(value) >>> 1).endLine()));

    return controller -> {
      controller.pass(start);
      long salt = 1;
      for (int round = 0; round < ROUNDS; round++) {
        controller.round(act, salt);
        salt = mix(salt + controller.get(seen)) >>> 1;
      }
      controller.pass(write);
    };
  }

  /** Half of the acts fall on a few keys, which so have entries in many files. */
  private static long keyOf(long word) {
    return (word >>> 1) % ((word & 1) == 0 ? KEYS : KEYS / 30);
  }

  private static long[] padded(long number) {
    return LongStream.range(0, WORDS).map(i -> i == 0 ? number : mix(number + i)).toArray();
  }

  private static long number(long[] value) {
    if (!Arrays.equals(value, padded(value[0]))) {
      throw new IllegalStateException("a value is damaged");
    }
    return value[0];
  }
}
