import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;

/** Two rounds each add 1 to every key of one table, and a third checks them all. */
public final class Sums implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    long keys = options.integer("--keys", 1, 100_000_000_000L);
    boolean urls = options.text("--table").equals("urls");
    var numbers = tables.longs("numbers", Partitioner.hash(), Merge.sum());
    var objects = tables.objects("urls", Codec.STRING, Codec.LONG, Long::sum);
    var count = tables.longAggregate("count", Merge.sum());
    var add =
        tables.kernel(
            "add",
            partition -> {
              var byNumber = partition.of(numbers);
              var byUrl = partition.of(objects);
              for (long n = partition.index(); n < keys; n += partition.count()) {
                if (urls) {
                  byUrl.update(urlOf(n), 1L);
                } else {
                  byNumber.update(Partitioner.mix(n), 1);
                }
              }
            });
    var check =
        tables.kernel(
            "check",
            partition -> {
              long[] right = {0};
              partition.of(numbers).forEach((_, sum) -> right[0] += sum == 2 ? 1 : 0);
              partition.of(objects).forEach((_, sum) -> right[0] += sum == 2 ? 1 : 0);
              partition.update(count, right[0]);
            });
    return controller -> {
      controller.round(add);
      controller.round(add);
      controller.round(check);
      if (controller.get(count) != keys) {
        throw new IllegalStateException(controller.get(count) + " keys have the right sum");
      }
    };
  }

  /** A few hosts have most of them. */
  private static String urlOf(long n) {
    long bits = Partitioner.mix(n);
    return "https://www.host-" + ((bits >>> 44) >>> (bits & 15)) + ".example/articles/" + bits;
  }
}
