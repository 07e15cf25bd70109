package org.example;

import static org.example.Clicks.FEATURES_EACH;

import java.util.Comparator;
import java.util.stream.LongStream;
import tessera.api.Codec;
import tessera.api.Derived;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.LongAggregate;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Tables;
import tessera.api.TopK;

/**
 * Sparse logistic regression by mini-batch gradient descent, with a table as the parameter server.
 * A round is one batch. Each partition fetches the weights that its slice of the batch uses, and
 * sends one update for each. The output is {@code feature weight}.
 */
public final class LogisticRegression implements Job {
  /** A feature and its weight. */
  public record Weight(long feature, double value) {}

  /** One partition's examples of one batch, whose features are places in {@code keys}. */
  private record Slice(long[] keys, int[] features, boolean[] labels) {
    static Slice of(Clicks data, long from, long to) {
      boolean[] labels = new boolean[(int) (to - from)];
      int[] features = new int[labels.length * FEATURES_EACH];
      for (int i = 0; i < labels.length; i++) {
        labels[i] = data.example(from + i, features, i * FEATURES_EACH);
      }
      // One more than each feature's place among the keys.
      int[] places = new int[1 << data.featureBits()];
      LongStream.Builder keys = LongStream.builder();
      for (int i = 0, count = 0; i < features.length; i++) {
        if (places[features[i]] == 0) {
          places[features[i]] = ++count;
          keys.add(features[i]);
        }
        features[i] = places[features[i]] - 1;
      }
      return new Slice(keys.build().toArray(), features, labels);
    }

    /** Takes one step, and returns how many examples the weights got wrong before it. */
    long train(DoubleTable.View table, double step) {
      double[] weights = table.fetch(keys).await();
      double[] gradient = new double[keys.length];
      long wrong = 0;
      for (int example = 0; example < labels.length; example++) {
        int first = example * FEATURES_EACH;
        double margin = 0;
        for (int i = first; i < first + FEATURES_EACH; i++) {
          margin += weights[features[i]];
        }
        wrong += (margin > 0) == labels[example] ? 0 : 1;
        double error = 1 / (1 + StrictMath.exp(-margin)) - (labels[example] ? 1 : 0);
        for (int i = first; i < first + FEATURES_EACH; i++) {
          gradient[features[i]] += error;
        }
      }
      for (int i = 0; i < keys.length; i++) {
        table.update(keys[i], -step * gradient[i]);
      }
      return wrong;
    }
  }

  @Override
  public Program declare(Tables tables, Options options) {
    long batchSize = options.integer("--batch-size", 1, 1 << 25, 1_000_000);
    int batches = (int) options.integer("--batches", 1, 1 << 20, 8);
    long rounds = options.integer("--rounds", 1, 1_000_000, 300);
    double rate = options.number("--rate", 1e-9, 100, 0.2);
    Clicks data =
        new Clicks(
            options.integer("--seed", 0, Long.MAX_VALUE, 1),
            (int) options.integer("--feature-bits", 1, 26, 20));

    // No round can move the weights by more than the rate times an example's features.
    Merge.ExactSum sum = Merge.exactSum(rate * FEATURES_EACH * rounds);
    DoubleTable weights = tables.doubles("weights", Partitioner.hash(), sum);
    Derived<Slice[]> slices = tables.derived("slices", _ -> new Slice[batches]);
    LongAggregate wrong = tables.longAggregate("wrong", Merge.sum());
    TopK<Weight> greatest =
        tables.topK(
            "greatest", 3, Codec.ofRecord(Weight.class), Comparator.comparingDouble(Weight::value));
    Output output = tables.output();

    var train =
        tables.kernel(
            "train",
            Codec.INT,
            (partition, batch) -> {
              Slice[] own = partition.get(slices);
              if (own[batch] == null) {
                own[batch] = sliceOf(partition, data, batch * batchSize, batchSize);
              }
              partition.update(wrong, own[batch].train(partition.of(weights), rate / batchSize));
            });
    var write =
        tables.kernel(
            "write",
            partition ->
                partition
                    .of(weights)
                    .forEach(
                        (feature, weight) -> {
                          partition.of(output).add(feature).add(weight).endLine();
                          partition.update(greatest, new Weight(feature, weight));
                        }));

    return controller -> {
      for (long round = 0; round < rounds; round++) {
        controller.round(train, (int) (round % batches));
      }
      controller.note(controller.get(wrong) + " wrong in the last batch");
      controller.pass(write);
      controller.note("greatest: " + controller.get(greatest));
    };
  }

  private static Slice sliceOf(Partition partition, Clicks data, long first, long size) {
    long from = first + size * partition.index() / partition.count();
    return Slice.of(data, from, first + size * (partition.index() + 1) / partition.count());
  }
}
