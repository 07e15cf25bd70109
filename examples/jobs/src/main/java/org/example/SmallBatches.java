package org.example;

import java.util.Arrays;
import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;

/**
 * {@link LogisticRegression} written in the simplest way, with many small rounds: it fetches a
 * weight and sends an update for every feature of every example, and leaves repeated keys to
 * Tessera. The output is {@code feature weight}.
 */
public final class SmallBatches implements Job {
  /** One partition's examples of one batch. */
  private record Slice(long[] features, boolean[] labels) {
    static Slice of(Clicks data, Partition partition, long first, long size) {
      long from = first + size * partition.index() / partition.count();
      long to = first + size * (partition.index() + 1) / partition.count();
      boolean[] labels = new boolean[(int) (to - from)];
      int[] features = new int[labels.length * Clicks.FEATURES_EACH];
      for (int i = 0; i < labels.length; i++) {
        labels[i] = data.example(from + i, features, i * Clicks.FEATURES_EACH);
      }
      return new Slice(Arrays.stream(features).asLongStream().toArray(), labels);
    }

    void train(DoubleTable.View table, double step) {
      double[] weights = table.fetch(features).await();
      for (int example = 0; example < labels.length; example++) {
        int first = example * Clicks.FEATURES_EACH;
        double margin = 0;
        for (int i = first; i < first + Clicks.FEATURES_EACH; i++) {
          margin += weights[i];
        }
        double change = step * ((labels[example] ? 1 : 0) - 1 / (1 + StrictMath.exp(-margin)));
        for (int i = first; i < first + Clicks.FEATURES_EACH; i++) {
          table.update(features[i], change);
        }
      }
    }
  }

  @Override
  public Program declare(Tables tables, Options options) {
    long batchSize = options.integer("--batch-size", 1, 1 << 25, 20_000);
    int batches = (int) options.integer("--batches", 1, 1 << 20, 50);
    long rounds = options.integer("--rounds", 1, 1_000_000, 500);
    double step = options.number("--rate", 1e-9, 100, 0.2) / batchSize;
    Clicks data =
        new Clicks(
            options.integer("--seed", 0, Long.MAX_VALUE, 1),
            (int) options.integer("--feature-bits", 1, 26, 20));

    DoubleTable weights = tables.doubles("weights", Partitioner.hash(), Merge.sum());
    Derived<Slice[]> slices =
        tables.derived(
            "slices",
            partition -> {
              Slice[] own = new Slice[batches];
              Arrays.setAll(own, batch -> Slice.of(data, partition, batch * batchSize, batchSize));
              return own;
            });
    Output output = tables.output();

    var train =
        tables.kernel(
            "train",
            Codec.INT,
            (partition, batch) -> partition.get(slices)[batch].train(partition.of(weights), step));
    var write =
        tables.kernel(
            "write",
            partition -> {
              Output.Lines lines = partition.of(output);
              partition.of(weights).forEach((key, weight) -> lines.add(key).add(weight).endLine());
            });

    return controller -> {
      for (long round = 0; round < rounds; round++) {
        controller.round(train, (int) (round % batches));
      }
      controller.pass(write);
    };
  }
}
