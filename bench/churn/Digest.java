import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Prints an output's number of lines and the sum of their hashes, whatever their order. */
public final class Digest {
  private record Sum(long lines, long hashes) {}

  private Digest() {}

  public static void main(String[] arguments) throws IOException {
    try (Stream<Path> files = Files.list(Path.of(arguments[0]))) {
      Sum total =
          files
              .filter(file -> file.getFileName().toString().startsWith("part-"))
              .toList()
              .parallelStream()
              .map(Digest::of)
              .reduce(new Sum(0, 0), (a, b) -> new Sum(a.lines + b.lines, a.hashes + b.hashes));
      System.out.printf("%d:%016x%n", total.lines, total.hashes);
    }
  }

  private static Sum of(Path file) {
    long lines = 0;
    long sum = 0;
    long hash = 1;
    byte[] buffer = new byte[1 << 20];
    try (InputStream in = Files.newInputStream(file)) {
      for (int read = in.read(buffer); read > 0; read = in.read(buffer)) {
        for (int i = 0; i < read; i++) {
          hash = (hash ^ buffer[i]) * 0x9E3779B97F4A7C15L;
          hash ^= hash >>> 29;
          if (buffer[i] == '\n') {
            lines++;
            sum += hash;
            hash = 1;
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Sum(lines, sum + hash - 1);
  }
}
