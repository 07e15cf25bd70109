import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;

/** Writes {@code --keys} lines of a scattered 64-bit key and a double that follows from it. */
public final class Numbers implements Job {
  static long keyOf(long number) {
    return Partitioner.mix(number + 1);
  }

  static double valueOf(long number) {
    return 1.0 / (number + 1);
  }

  @Override
  public Program declare(Tables tables, Options options) {
    long keys = options.integer("--keys", 1, Long.MAX_VALUE);
    Output output = tables.output();
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition -> {
              Output.Lines lines = partition.of(output);
              for (long number = partition.index(); number < keys; number += partition.count()) {
                lines.addUnsigned(keyOf(number)).add(valueOf(number)).endLine();
              }
            });
    return controller -> controller.pass(write);
  }
}
