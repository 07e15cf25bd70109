package org.example;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import tessera.api.Codec;
import tessera.api.Job;
import tessera.api.Kernel;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;

/** Counts its rounds, and writes the count beside a static field that its own jar filled. */
public final class Labelled implements Job {
  private static final String LABEL = readLabel();

  @Override
  public Program declare(Tables tables, Options options) {
    long rounds = options.integer("--rounds", 1, 1000);
    LongTable counts = tables.longs("counts", Partitioner.hash(), Merge.sum());
    Output output = tables.output();
    Kernel<Codec.Nothing> count =
        tables.kernel(
            "count", partition -> partition.of(counts).update(0, partition.index() == 0 ? 1 : 0));
    Kernel<Codec.Nothing> write =
        tables.kernel(
            "write",
            partition ->
                partition
                    .of(counts)
                    .forEach((_, sum) -> partition.of(output).add(LABEL).add(sum).endLine()));
    return controller -> {
      for (int round = 0; round < rounds; round++) {
        controller.round(count);
      }
      controller.pass(write);
    };
  }

  private static String readLabel() {
    try (InputStream label = Labelled.class.getResourceAsStream("label.txt")) {
      return new String(label.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
