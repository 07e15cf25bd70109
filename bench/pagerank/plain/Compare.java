import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * {@code Compare EXPECTED FOUND MOST_PAGES} prints the worst relative error of any page's rank, and
 * a digest of the bits found. A page that is missing, unknown or repeated makes the error NaN.
 */
public final class Compare {
  public static void main(String[] arguments) throws IOException {
    int mostPages = Integer.parseInt(arguments[2]);
    Numbering pages = new Numbering(mostPages);
    double[] expected = new double[mostPages];
    double[] found = new double[mostPages];
    Arrays.fill(found, Double.NaN);
    LongAdder lines = new LongAdder();
    LongAdder digest = new LongAdder();

    read(Path.of(arguments[0]), (id, rank) -> expected[pages.numberOf(id)] = rank);
    int count = pages.count();
    read(
        Path.of(arguments[1]),
        (id, rank) -> {
          found[pages.numberOf(id)] = rank;
          lines.increment();
          digest.add(Numbering.mix(Numbering.mix(id) + Double.doubleToRawLongBits(rank)));
        });
    double error =
        IntStream.range(0, count)
            .mapToDouble(page -> Math.abs(found[page] / expected[page] - 1))
            .max()
            .orElseThrow();
    System.out.printf(
        Locale.ROOT,
        "error=%.1e digest=%08x%n",
        lines.sum() == count ? error : Double.NaN,
        digest.sum() >>> 32);
  }

  private interface Line {
    void accept(long id, double rank);
  }

  private static void read(Path directory, Line each) throws IOException {
    Plain.parts(directory).parallelStream().forEach(file -> readFile(file, each));
  }

  private static void readFile(Path file, Line each) {
    try (Stream<String> lines = Files.lines(file)) {
      lines.forEach(
          line -> {
            int space = line.indexOf(' ');
            each.accept(lastNumber(line, space), Double.parseDouble(line.substring(space + 1)));
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A numeric id, or the number that the generator put into a URL. */
  private static long lastNumber(String line, int limit) {
    int end = limit;
    while (!Character.isDigit(line.charAt(end - 1))) {
      end--;
    }
    int start = end;
    while (start > 0 && Character.isDigit(line.charAt(start - 1))) {
      start--;
    }
    return Long.parseUnsignedLong(line, start, end, 10);
  }
}
