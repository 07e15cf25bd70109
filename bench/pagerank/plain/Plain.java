import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * PageRank as a plain loop over doubles, sharing no code with Tessera. On one thread it is a rival;
 * on many it makes the answers that the others are checked against.
 *
 * <p>{@code Plain INPUT OUTPUT MOST_PAGES THREADS ldbc|graphx}. GraphX lets the rank of pages
 * without links leak away, and at the end scales the ranks so that their mean is 1.
 */
public final class Plain {
  private static final int ROUNDS = 30;
  private static final double DAMPING = 0.85;
  private static final int BLOCK_IDS = 1 << 16;

  private final Numbering pages;
  private final int threads;

  /** Each block holds a source, its target, the next source, and so on. */
  private final List<int[]> blocks = new ArrayList<>();

  private final double[][] sumsByThread;

  private Plain(Path input, int mostPages, int threads) throws IOException {
    this.threads = threads;
    pages = new Numbering(mostPages);
    List<Path> files = parts(input);
    share(files.size(), (_, file) -> read(files.get(file)));
    sumsByThread = new double[threads][pages.count()];
  }

  public static void main(String[] arguments) throws IOException {
    long start = System.nanoTime();
    Plain plain =
        new Plain(
            Path.of(arguments[0]), Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    long loaded = System.nanoTime();
    double[] ranks = plain.ranks(arguments[4].equals("graphx"));
    long ranked = System.nanoTime();
    plain.write(ranks, Files.createDirectories(Path.of(arguments[1])));
    System.out.printf(
        Locale.ROOT,
        "load_s=%.2f median_round_s=%.3f%n",
        (loaded - start) / 1e9,
        (ranked - loaded) / 1e9 / (ROUNDS + 1));
  }

  private double[] ranks(boolean graphx) {
    int count = pages.count();
    double[] degrees = new double[count];
    double[] shares = new double[count];
    double[] ranks = new double[count];
    Arrays.fill(shares, 1);
    sumAlongLinks(shares, 1, degrees);
    Arrays.fill(ranks, 1.0 / count);
    for (int round = 0; round < ROUNDS; round++) {
      double dangling = 0;
      for (int page = 0; page < count; page++) {
        dangling += degrees[page] == 0 && !graphx ? ranks[page] : 0;
        shares[page] = ranks[page] / degrees[page];
      }
      sumAlongLinks(shares, 0, ranks);
      double base = (1 - DAMPING + DAMPING * dangling) / count;
      for (int page = 0; page < count; page++) {
        ranks[page] = base + DAMPING * ranks[page];
      }
    }
    double scale = graphx ? count / Arrays.stream(ranks).sum() : 1;
    return Arrays.stream(ranks).map(rank -> rank * scale).toArray();
  }

  /** Adds the value at one end of each link (0 for its source) to the total at the other. */
  private void sumAlongLinks(double[] values, int from, double[] totals) {
    share(
        blocks.size(),
        (thread, number) -> {
          int[] block = blocks.get(number);
          double[] sums = sumsByThread[thread];
          for (int link = 0; link < block.length; link += 2) {
            sums[block[link + 1 - from]] += values[block[link + from]];
          }
        });
    share(
        threads,
        (_, slice) -> {
          int start = sliceStart(slice);
          int end = sliceStart(slice + 1);
          Arrays.fill(totals, start, end, 0);
          for (double[] sums : sumsByThread) {
            for (int page = start; page < end; page++) {
              totals[page] += sums[page];
              sums[page] = 0;
            }
          }
        });
  }

  /** Reads lines of two numbers, as "generate graph" writes them. */
  private void read(Path file) throws IOException {
    byte[] text = new byte[1 << 20];
    long[] ids = new long[BLOCK_IDS];
    int filled = 0;
    long id = 0;
    try (InputStream stream = Files.newInputStream(file)) {
      for (int length; (length = stream.read(text)) > 0; ) {
        for (int at = 0; at < length; at++) {
          if (text[at] >= '0') {
            id = 10 * id + (text[at] - '0');
            continue;
          }
          ids[filled++] = id;
          id = 0;
          if (filled == ids.length) {
            keep(ids, filled);
            filled = 0;
          }
        }
      }
    }
    keep(ids, filled);
  }

  private void keep(long[] ids, int length) {
    int[] block = new int[length];
    Arrays.setAll(block, at -> pages.numberOf(ids[at]));
    synchronized (blocks) {
      blocks.add(block);
    }
  }

  private void write(double[] ranks, Path output) {
    share(
        threads,
        (_, slice) -> {
          try (Writer lines = Files.newBufferedWriter(output.resolve("part-" + slice))) {
            for (int page = sliceStart(slice); page < sliceStart(slice + 1); page++) {
              lines.write(Long.toUnsignedString(pages.id(page)) + " " + ranks[page] + "\n");
            }
          }
        });
  }

  private int sliceStart(int slice) {
    return (int) ((long) pages.count() * slice / threads);
  }

  private interface Task {
    void run(int thread, int number) throws IOException;
  }

  private void share(int tasks, Task task) {
    IntStream.range(0, threads)
        .parallel()
        .forEach(
            thread -> {
              try {
                for (int number = thread; number < tasks; number += threads) {
                  task.run(thread, number);
                }
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  static List<Path> parts(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().startsWith("part-")).toList();
    }
  }
}
