import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.ServedTable;
import tessera.api.Tables;

/** The counters job, but it fails unless its input adds up to {@code --sum} before every round. */
public final class InputCounters implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    long expected = Long.parseLong(options.text("--sum"));
    ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
    var numbers =
        Records.declare(
            tables,
            "numbers",
            Records.lines(FileInput.from(options), line -> Long.valueOf(line.getString(0))));
    LongAggregate sum = tables.longAggregate("sum", Merge.sum());
    var add =
        tables.kernel(
            "add", partition -> partition.of(numbers).forEach(each -> partition.update(sum, each)));
    return controller ->
        controller.loop(
            Codec.NOTHING,
            Codec.Nothing.NOTHING,
            any -> true,
            state -> {
              controller.pass(add);
              if (controller.get(sum) != expected) {
                throw new IllegalStateException("the input adds up to " + controller.get(sum));
              }
              controller.serve();
              return state;
            });
  }
}
