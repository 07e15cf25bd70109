package org.example;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.example.Clicks.FEATURES_EACH;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The examples on one thread, to time the jobs against. Given a job's name, and its input directory
 * if it has one, it prints that job's main output for its default options.
 */
public final class PlainLoops {
  private PlainLoops() {}

  public static void main(String[] arguments) throws IOException {
    switch (arguments[0]) {
      case "BlockProduct" -> product(8192, 1024, 1).forEach(System.out::println);
      case "LogisticRegression" -> print(regression(new Clicks(1, 20), 1_000_000, 8, 300, 0.2));
      case "SmallBatches" -> print(regression(new Clicks(1, 20), 20_000, 50, 500, 0.2));
      case "MatrixFactorisation" ->
          PlainRowLoops.print(PlainRowLoops.factorisation(new Ratings(500_000, 15, 20), 100));
      case "FeaturePropagation" ->
          PlainRowLoops.print(PlainRowLoops.propagation(Path.of(arguments[1]), 10));
      case "UrlRank" -> printRanks(Path.of(arguments[1]));
      case "InvertedIndex" -> printIndex(Path.of(arguments[1]));
      default -> throw new IllegalArgumentException("no plain loop for " + arguments[0]);
    }
  }

  private static void printRanks(Path directory) throws IOException {
    Writer out = new BufferedWriter(new OutputStreamWriter(System.out, UTF_8), 1 << 20);
    for (Map.Entry<String, Double> entry : ranks(directory, 10).entrySet()) {
      out.append(entry.getKey()).append(' ').append(entry.getValue().toString()).append('\n');
    }
    out.flush();
  }

  /** Numbers the URLs as it reads them, so that its rounds work on arrays. */
  static Map<String, Double> ranks(Path directory, int rounds) throws IOException {
    Map<String, Integer> numbers = new HashMap<>();
    IntStream.Builder builder = IntStream.builder();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "part-*")) {
      for (Path file : files) {
        try (Stream<String> lines = Files.lines(file)) {
          lines.forEach(
              line -> {
                int space = line.indexOf(' ');
                builder.add(numbers.computeIfAbsent(line.substring(0, space), _ -> numbers.size()));
                builder.add(
                    numbers.computeIfAbsent(line.substring(space + 1), _ -> numbers.size()));
              });
        }
      }
    }
    int[] ends = builder.build().toArray();
    int[] degrees = new int[numbers.size()];
    for (int i = 0; i < ends.length; i += 2) {
      degrees[ends[i]]++;
    }
    double[] ranks = new double[degrees.length];
    double[] shares = new double[degrees.length];
    Arrays.fill(ranks, 1);
    for (int round = 0; round < rounds; round++) {
      Arrays.setAll(shares, page -> UrlRank.DAMPING * ranks[page] / degrees[page]);
      Arrays.fill(ranks, 1 - UrlRank.DAMPING);
      for (int i = 0; i < ends.length; i += 2) {
        ranks[ends[i + 1]] += shares[ends[i]];
      }
    }
    Map<String, Double> byUrl = new HashMap<>();
    numbers.forEach(
        (url, page) -> {
          if (degrees[page] > 0) {
            byUrl.put(url, ranks[page]);
          }
        });
    return byUrl;
  }

  private static void printIndex(Path directory) throws IOException {
    Map<String, InvertedIndex.Postings> index = new HashMap<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        try (Stream<String> lines = Files.lines(file)) {
          lines.forEach(line -> addDocument(line, index));
        }
      }
    }
    Writer out = new BufferedWriter(new OutputStreamWriter(System.out, UTF_8), 1 << 20);
    for (Map.Entry<String, InvertedIndex.Postings> entry : index.entrySet()) {
      out.append(entry.getKey()).append(' ').append(entry.getValue().toString()).append('\n');
    }
    out.flush();
  }

  private static void addDocument(String line, Map<String, InvertedIndex.Postings> index) {
    int tab = line.indexOf('\t');
    var one = new InvertedIndex.Postings(new long[] {Long.parseLong(line, 0, tab, 10)});
    var words = InvertedIndex.wordsOf(line.substring(tab + 1));
    while (words.hasMoreTokens()) {
      index
          .computeIfAbsent(words.nextToken(), _ -> new InvertedIndex.Postings(new long[0]))
          .addAll(one);
    }
  }

  private static void print(double[] weights) {
    StringBuilder lines = new StringBuilder();
    for (int feature = 0; feature < weights.length; feature++) {
      if (weights[feature] != 0) {
        lines.append(feature).append(' ').append(weights[feature]).append('\n');
      }
    }
    System.out.print(lines);
  }

  private static List<String> product(int size, int side, long seed) {
    int blocks = size / side;
    double[][][][] a = matrix(blocks, side, 2 * seed);
    double[][][][] b = matrix(blocks, side, 2 * seed + 1);
    List<String> lines = new ArrayList<>();
    for (int i = 0; i < blocks; i++) {
      for (int j = 0; j < blocks; j++) {
        double[][] c = new double[side][side];
        for (int k = 0; k < blocks; k++) {
          BlockProduct.multiplyAdd(a[i][k], b[k][j], c);
        }
        lines.add(i + " " + j + " " + BlockProduct.checksum(c));
      }
    }
    return lines;
  }

  private static double[][][][] matrix(int blocks, int side, long seed) {
    double[][][][] matrix = new double[blocks][blocks][side][side];
    for (int row = 0; row < blocks * side; row++) {
      for (int j = 0; j < blocks; j++) {
        double[] values = matrix[row / side][j][row % side];
        for (int column = 0; column < side; column++) {
          values[column] = BlockProduct.element(seed, row, (long) j * side + column);
        }
      }
    }
    return matrix;
  }

  /** The weights by feature. */
  static double[] regression(Clicks data, int batchSize, int batches, int rounds, double rate) {
    int[][] features = new int[batches][batchSize * FEATURES_EACH];
    boolean[][] labels = new boolean[batches][batchSize];
    for (int batch = 0; batch < batches; batch++) {
      for (int i = 0; i < batchSize; i++) {
        long number = (long) batch * batchSize + i;
        labels[batch][i] = data.example(number, features[batch], i * FEATURES_EACH);
      }
    }
    double[] weights = new double[1 << data.featureBits()];
    for (int round = 0; round < rounds; round++) {
      step(features[round % batches], labels[round % batches], weights, rate / batchSize);
    }
    return weights;
  }

  private static void step(int[] features, boolean[] labels, double[] weights, double step) {
    double[] changes = new double[labels.length];
    for (int example = 0; example < labels.length; example++) {
      for (int i = 0; i < FEATURES_EACH; i++) {
        changes[example] += weights[features[example * FEATURES_EACH + i]];
      }
    }
    for (int example = 0; example < labels.length; example++) {
      changes[example] = step * ((labels[example] ? 1 : 0) - 1 / (1 + Math.exp(-changes[example])));
    }
    for (int i = 0; i < features.length; i++) {
      weights[features[i]] += changes[i / FEATURES_EACH];
    }
  }
}
