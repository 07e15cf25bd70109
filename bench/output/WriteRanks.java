import tessera.api.Job;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;

/** Only writes {@code --lines} lines, with ids and ranks as among three billion vertices. */
public final class WriteRanks implements Job {
  private static final long FIRST_ID = 1_500_000_000;

  @Override
  public Program declare(Tables tables, Options options) {
    long count = options.integer("--lines", 1, Long.MAX_VALUE);
    Output output = tables.output();
    var write =
        tables.kernel(
            "write",
            partition -> {
              Output.Lines lines = partition.of(output);
              long end = count * (partition.index() + 1) / partition.count();
              for (long i = count * partition.index() / partition.count(); i < end; i++) {
                double uniform = (1 + (Partitioner.mix(i) >>> 11)) * 0x1p-53;
                lines.addUnsigned(FIRST_ID + i).add(1e-10 / uniform).endLine();
              }
            });
    return controller -> controller.pass(write);
  }
}
