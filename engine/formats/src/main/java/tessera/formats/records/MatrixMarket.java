package tessera.formats.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.api.BadInputException;

/**
 * The head of a Matrix Market file that is a graph's adjacency matrix (Boisvert, Pozo and
 * Remington, 1996). Its entries follow, as lines of row, column and perhaps value.
 *
 * @param size the vertices are the numbers from 1 to this, whether or not they have entries
 * @param symmetric whether each entry off the diagonal also stands for its mirror image
 */
public record MatrixMarket(long size, long entries, boolean symmetric) {
  static final String BANNER = "%%MatrixMarket";

  private static final Pattern GRAPH =
      Pattern.compile(
          "(?i)\\S+\\s+matrix\\s+coordinate\\s+(?:pattern|real|double|integer)\\s+(general|symmetric)");
  private static final Pattern SIZES =
      Pattern.compile("([0-9]{1,18})\\s+([0-9]{1,18})\\s+([0-9]{1,18})");

  /** Leaves the cursor at the first entry. */
  static MatrixMarket read(TextWindow window, String location) throws IOException {
    String banner = nextLine(window);
    Matcher graph = GRAPH.matcher(banner);
    if (!graph.matches()) {
      throw refusal(
          location,
          "a coordinate matrix of pattern, real or integer values that is general or symmetric",
          banner);
    }
    String line = nextLine(window);
    while ((line.isEmpty() || line.startsWith("%")) && !window.atEnd()) {
      line = nextLine(window);
    }
    Matcher sizes = SIZES.matcher(line);
    if (!sizes.matches()) {
      throw refusal(location, "the line \"rows columns entries\"", line);
    } else if (Long.parseLong(sizes.group(1)) != Long.parseLong(sizes.group(2))) {
      throw refusal(
          location,
          "a square matrix, since only then are rows and columns the same vertices",
          line);
    }
    return new MatrixMarket(
        Long.parseLong(sizes.group(1)),
        Long.parseLong(sizes.group(3)),
        graph.group(1).equalsIgnoreCase("symmetric"));
  }

  private static String nextLine(TextWindow window) throws IOException {
    String line =
        window.hasWholeLine()
            ? new String(
                window.buffer,
                window.cursor,
                window.endOfLine(window.cursor) - window.cursor,
                UTF_8)
            : "";
    window.skipLine(Long.MAX_VALUE);
    return line.strip();
  }

  private static BadInputException refusal(String location, String expected, String found) {
    return new BadInputException(
        "%s: as Matrix Market, expected %s, found \"%s\""
            .formatted(location, expected, Printable.of(found)));
  }
}
