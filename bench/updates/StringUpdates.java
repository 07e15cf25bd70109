import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.ObjectTable;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;

/** As {@link RandomUpdates}, with keys that are strings of about 20 characters. */
public final class StringUpdates implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    long updates = options.integer("--updates", 0, Long.MAX_VALUE, 100_000_000);
    long keys = options.integer("--keys", 1, Long.MAX_VALUE, 10_000_000);
    long rounds = options.integer("--rounds", 1, 1_000_000, 5);
    long seed = options.integer("--seed", 0, Long.MAX_VALUE, 1);
    boolean skewed = options.flag("--skewed");
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(keys);
    ObjectTable<String, Long> counts =
        tables.objects("counts", Codec.STRING, Codec.LONG, Long::sum);
    LongAggregate total = tables.longAggregate("total", Merge.sum());

    var send =
        tables.kernel(
            "send",
            partition -> {
              ObjectTable.View<String, Long> table = partition.of(counts);
              long stream = Partitioner.mix(Partitioner.mix(seed) + partition.round());
              for (long i = partition.index(); i < updates; i += partition.count()) {
                long random = Partitioner.mix(stream + i);
                long shift = skewed ? (random & 0xffff) * keyBits >>> 16 : 0;
                long number = Math.unsignedMultiplyHigh(random, keys) >>> shift;
                table.update("example.org/p" + number, 1L);
              }
            });
    var sum =
        tables.kernel(
            "sum", partition -> partition.of(counts).forEach((_, n) -> partition.update(total, n)));

    return controller -> {
      for (long round = 0; round < rounds; round++) {
        controller.round(send);
      }
      controller.pass(sum);
      if (controller.get(total) != rounds * updates) {
        throw new IllegalStateException("the counts sum to " + controller.get(total));
      }
    };
  }
}
