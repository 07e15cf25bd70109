import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tessera.api.Codec;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * Adds each round's number to keys 0 to 9, unless a file in the folder {@code --flags} makes it
 * misbehave: "throw" in round 150, "overflow" an exact sum in round 170, "hoard" memory in round
 * 190, or "diverge" from what its program did before.
 */
public final class Fragile implements Job {
  @Override
  public Program declare(Tables tables, Options options) {
    Path flags = Path.of(options.text("--flags"));
    LongTable sums = tables.longs("sums", Partitioner.hash(), Merge.sum());
    DoubleTable bounded = tables.doubles("bounded", Partitioner.hash(), Merge.exactSum(1));
    Output output = tables.output();

    var add =
        tables.kernel(
            "add",
            Codec.LONG,
            (partition, round) -> {
              if (round == 150 && Files.exists(flags.resolve("throw"))) {
                throw new IllegalStateException("a planted bug");
              }
              if (round == 170 && Files.exists(flags.resolve("overflow"))) {
                // They cancel, but their magnitudes pass the bound.
                for (double value : new double[] {0.9, -0.9, 0.9, -0.9}) {
                  partition.of(bounded).update(0, value);
                }
              }
              if (round == 190 && partition.index() == 0 && Files.exists(flags.resolve("hoard"))) {
                for (List<long[]> hoard = new ArrayList<>(); ; ) {
                  hoard.add(new long[1000]);
                }
              }
              for (long key = partition.index(); key < 10; key += partition.count()) {
                partition.of(sums).update(key, round);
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
      for (long round = Files.exists(flags.resolve("diverge")) ? 2 : 1; round <= 200; round++) {
        controller.round(add, round);
      }
      controller.pass(write);
    };
  }
}
