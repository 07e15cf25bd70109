package tessera.formats.records;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The start of a text file, from which its dialect is bound. In the lines that it hands out, signs
 * within quotes and spaces within times are masked, since they separate nothing.
 *
 * @param text whole lines, unless the first is too long
 * @param quotedBreaks whether a line goes on while a quote is open, as in CSV
 */
record FirstLines(String location, String text, int comment, boolean quotedBreaks) {
  static final int SAMPLED = 64;

  private static final Pattern UNSPLIT =
      Pattern.compile(
          "\"[^\"]*+\"|(?<=\\d[-/.]\\d{1,4}) \\d\\d?:\\d\\d[:.\\d]*+( ([-+]\\d\\d:?\\d\\d|UTC|GMT|[AP]M)\\b)?");
  private static final Pattern SIGN = Pattern.compile("[\\s\001,;|]");
  private static final Pattern BLANKS = Pattern.compile("[ \t]+");
  private static final Pattern NUMBER =
      Pattern.compile("(?i)[-+]?(([0-9]+\\.?[0-9]*|\\.[0-9]+)(e[-+]?[0-9]+)?|inf(inity)?|nan)");
  private static final Pattern URL = Pattern.compile("[\\w+.-]++://");

  /** All that are neither blank nor comments. */
  Stream<String> all() {
    return unmasked().map(FirstLines::masked);
  }

  /** The same, as they are written. */
  Stream<String> unmasked() {
    return (quotedBreaks ? joined() : text.lines()).filter(this::isContent);
  }

  /** The first of those. */
  List<String> sample() {
    return all().limit(SAMPLED).toList();
  }

  /** The comment before the first of those, without its sign. */
  Optional<String> lastComment() {
    return text.lines()
        .takeWhile(line -> !isContent(line))
        .filter(line -> !line.isBlank())
        .reduce((_, later) -> later)
        .map(line -> masked(line.substring(1)));
  }

  /** The comments that start as the id {@code #top} does, with no blank or second sign. */
  Stream<String> commentsLikeIds() {
    return text.lines()
        .filter(line -> line.length() > 1 && line.charAt(0) == comment)
        .filter(line -> line.charAt(1) > ' ' && line.charAt(1) != comment)
        .map(FirstLines::masked);
  }

  private boolean isContent(String line) {
    return !line.isBlank() && line.charAt(0) != comment;
  }

  private Stream<String> joined() {
    Iterator<String> lines = text.lines().iterator();
    UnaryOperator<String> next =
        _ -> {
          StringBuilder record = new StringBuilder();
          boolean open = false;
          do {
            String line = lines.hasNext() ? lines.next() : "";
            open ^= (open || isContent(line)) && hasOddQuotes(line);
            record.append(line);
          } while (open && lines.hasNext());
          return record.toString();
        };
    return Stream.iterate("", last -> !last.isEmpty() || lines.hasNext(), next);
  }

  static boolean hasOddQuotes(String line) {
    return line.chars().filter(each -> each == '"').count() % 2 == 1;
  }

  static String masked(String line) {
    return UNSPLIT
        .matcher(line)
        .replaceAll(part -> Matcher.quoteReplacement(SIGN.matcher(part.group()).replaceAll("_")));
  }

  /** Without padding and quotes. A space stands for any blanks, and so does a missing tab. */
  static List<String> fieldsOf(String line, int separator) {
    boolean blanks = separator == ' ' || (separator == '\t' && line.indexOf('\t') < 0);
    List<String> fields = new ArrayList<>();
    // String.split needs no pattern for one escaped sign.
    String sign = (Character.isLetterOrDigit(separator) ? "" : "\\") + (char) separator;
    for (String padded : blanks ? BLANKS.split(line.strip(), -1) : line.split(sign, -1)) {
      String field = padded.strip();
      boolean quoted = field.length() > 1 && field.startsWith("\"") && field.endsWith("\"");
      fields.add(quoted ? field.substring(1, field.length() - 1) : field);
    }
    return fields;
  }

  /** Those at these positions, each empty if the line lacks it. */
  static List<String> at(List<String> fields, List<Integer> positions) {
    return positions.stream().map(each -> each < fields.size() ? fields.get(each) : "").toList();
  }

  static boolean has(String line, int separator) {
    return line.strip().indexOf(separator) >= 0;
  }

  /** Whether half of them pass, or more, and any does. */
  static <T> boolean most(List<T> lines, Predicate<T> test) {
    return 2 * lines.stream().filter(test).count() >= Math.max(1, lines.size());
  }

  static boolean isNumber(String field) {
    return NUMBER.matcher(field).matches();
  }

  static boolean isUrl(String field) {
    return URL.matcher(field).lookingAt();
  }
}
