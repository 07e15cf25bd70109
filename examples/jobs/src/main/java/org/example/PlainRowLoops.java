package org.example;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/** {@link PlainLoops} for the jobs on rows of floats. */
final class PlainRowLoops {
  private static final int FEATURES = FeaturePropagation.FEATURES;

  private PlainRowLoops() {}

  /** The mean squared error of each round. */
  static double[] factorisation(Ratings data, int rounds) {
    int rank = Ratings.RANK;
    float[] users = new float[data.users() * rank];
    float[] items = new float[rank << data.itemBits()];
    float[] steps = new float[items.length];
    IntStream.range(0, data.users()).forEach(user -> Ratings.start(user, users, user * rank));
    IntStream.range(0, 1 << data.itemBits())
        .forEach(item -> Ratings.start(~item, items, item * rank));
    int[] rated = new int[data.users() * Ratings.EACH];
    Arrays.setAll(rated, i -> data.item(i / Ratings.EACH, i % Ratings.EACH));
    double[] errors = new double[rounds];
    for (int round = 0; round < rounds; round++) {
      double squares = 0;
      long count = 0;
      for (int user = round % data.batches(); user < data.users(); user += data.batches()) {
        for (int i = user * Ratings.EACH; i < (user + 1) * Ratings.EACH; i++, count++) {
          squares += data.learn(user, rated[i], users, user * rank, items, steps, rated[i] * rank);
        }
      }
      FloatArrays.addMultiple(items, 0, 1, steps, 0, items.length);
      Arrays.fill(steps, 0);
      errors[round] = squares / Math.max(1, count);
    }
    return errors;
  }

  /** The scores by id, and NaN for what is no vertex. Ids must be small, as they index arrays. */
  static double[] propagation(Path directory, int hops) throws IOException {
    int[] ends = readNumbers(directory);
    int ids = Arrays.stream(ends).max().orElse(0) + 1;
    int[] degrees = new int[ids];
    // The sources of each target's edges, in compressed sparse rows.
    int[] starts = new int[ids + 1];
    for (int i = 0; i < ends.length; i += 2) {
      degrees[ends[i]]++;
      starts[ends[i + 1]]++;
    }
    for (int id = 0; id < ids; id++) {
      starts[id + 1] += starts[id];
    }
    int[] sources = new int[ends.length / 2];
    for (int i = ends.length - 2; i >= 0; i -= 2) {
      sources[--starts[ends[i + 1]]] = ends[i];
    }
    float[] shares = new float[Math.multiplyExact(ids, FEATURES)];
    float[] next = new float[shares.length];
    float[] row = new float[FEATURES];
    double[] scores = new double[ids];
    for (int hop = 0; hop <= hops; hop++) {
      for (int id = 0; id < ids; id++) {
        Arrays.fill(row, 0);
        if (hop == 0) {
          FeaturePropagation.makeUp(id, row);
        }
        for (int edge = starts[id]; hop > 0 && edge < starts[id + 1]; edge++) {
          FloatArrays.addMultiple(row, 0, 1, shares, sources[edge] * FEATURES, FEATURES);
        }
        if (hop == hops) {
          scores[id] =
              degrees[id] > 0 || starts[id] < starts[id + 1]
                  ? FeaturePropagation.score(row)
                  : Double.NaN;
        } else if (degrees[id] > 0) {
          FloatArrays.scale(row, 1f / degrees[id]);
          System.arraycopy(row, 0, next, id * FEATURES, FEATURES);
        }
      }
      float[] spare = shares;
      shares = next;
      next = spare;
    }
    return scores;
  }

  private static int[] readNumbers(Path directory) throws IOException {
    IntStream.Builder numbers = IntStream.builder();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "part-*")) {
      for (Path file : files) {
        int number = 0;
        for (byte next : Files.readAllBytes(file)) {
          if (next >= '0') {
            number = 10 * number + next - '0';
          } else {
            numbers.add(number);
            number = 0;
          }
        }
      }
    }
    return numbers.build().toArray();
  }

  /** Prints each number that is not NaN, after its index. */
  static void print(double[] numbers) {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < numbers.length; i++) {
      if (!Double.isNaN(numbers[i])) {
        lines.append(i).append(' ').append(numbers[i]).append('\n');
      }
    }
    System.out.print(lines);
  }
}
