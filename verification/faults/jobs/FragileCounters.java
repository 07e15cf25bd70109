import java.nio.file.Files;
import java.nio.file.Path;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.ServedTable;
import tessera.api.Tables;

/** The counters job, but it fails whenever it starts or recovers while {@code --flag} exists. */
public final class FragileCounters implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Path flag = Path.of(options.text("--flag"));
    ServedTable.declare(tables, tables.longs("counts", Partitioner.hash(), Merge.sum()));
    return controller -> {
      if (Files.exists(flag)) {
        throw new IllegalStateException("a planted bug");
      }
      controller.serveForever();
    };
  }
}
