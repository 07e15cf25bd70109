import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Adds a large multiple of each key to it in each of three rounds. The third round waits until the
 * file {@code --until} exists, so no later checkpoint can replace that of the second.
 */
public final class Waiting implements Job {
  private static final long KEYS = 600_000;

  @Override
  public Program declare(Tables tables, Options options) {
    Path until = Path.of(options.text("--until"));
    LongTable sums = tables.longs("sums", Partitioner.hash(), Merge.sum());
    Output output = tables.output();

    var add =
        tables.kernel(
            "add",
            Codec.LONG,
            (partition, round) -> {
              while (round == 3 && partition.index() == 0 && !Files.exists(until)) {
                LockSupport.parkNanos(50_000_000);
                if (Thread.currentThread().isInterrupted()) {
                  throw new IllegalStateException("interrupted");
                }
              }
              for (long key = partition.index(); key < KEYS; key += partition.count()) {
                partition.of(sums).update(key, round * key * key * 1_000_003);
              }
            });
    var write =
        tables.kernel(
            "write",
            partition -> {
              Output.Lines lines = partition.of(output);
              partition.of(sums).forEach((key, sum) -> lines.add(key).add(sum).endLine());
            });

    return controller -> {
      for (long round = 1; round <= 3; round++) {
        controller.round(add, round);
      }
      controller.pass(write);
    };
  }
}
