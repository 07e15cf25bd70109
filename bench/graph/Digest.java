import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Prints a digest of a directory of ranks or labels that depends on every bit, and on no order or
 * spelling.
 */
public final class Digest {
  public static void main(String[] arguments) throws IOException {
    try (Stream<Path> files = Files.list(Path.of(arguments[0]))) {
      Stream<Path> parts = files.filter(file -> file.getFileName().toString().startsWith("part-"));
      System.out.println(parts.toList().parallelStream().mapToLong(Digest::of).sum());
    }
  }

  private static long of(Path part) {
    try (Stream<String> lines = Files.lines(part)) {
      return lines.mapToLong(Digest::ofLine).sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long ofLine(String line) {
    int space = line.indexOf(' ');
    long id = Long.parseUnsignedLong(line, 0, space, 10);
    String value = line.substring(space + 1);
    boolean label = value.chars().allMatch(Character::isDigit);
    return mix(
        mix(id)
            + (label
                ? Long.parseUnsignedLong(value)
                : Double.doubleToLongBits(Double.parseDouble(value))));
  }

  private static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
