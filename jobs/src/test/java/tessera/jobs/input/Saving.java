package tessera.jobs.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import java.util.stream.Stream;

/** Ways in which editors and spreadsheets save the same text. */
enum Saving {
  AS_WRITTEN,
  BYTE_ORDER_MARK,
  CRLF,
  NO_LAST_NEWLINE,
  BLANK_LAST_LINE,
  /** A byte order mark, CRLF, and no last newline. */
  NOTEPAD,
  /** A byte order mark, CRLF, and quotes around every field of a CSV file that had none. */
  SPREADSHEET;

  /** Its bytes in UTF-8. */
  private static final String MARK = "\u00ef\u00bb\u00bf";

  byte[] save(String name, byte[] content) {
    return save(name, new String(content, ISO_8859_1)).getBytes(ISO_8859_1);
  }

  private String save(String name, String text) {
    return switch (this) {
      case AS_WRITTEN -> text;
      case BYTE_ORDER_MARK -> MARK + text;
      case CRLF -> text.replaceAll("\r?\n", "\r\n");
      case NO_LAST_NEWLINE -> text.replaceFirst("\r?\n\\z", "");
      case BLANK_LAST_LINE -> text + "\n";
      case NOTEPAD -> MARK + NO_LAST_NEWLINE.save(name, CRLF.save(name, text));
      case SPREADSHEET -> MARK + CRLF.save(name, isBareCsv(name, text) ? quoted(text) : text);
    };
  }

  private static boolean isBareCsv(String name, String text) {
    return name.endsWith(".csv") && !text.contains("\"") && text.matches("(?s)[^\n;|#]*,[^ ].*");
  }

  private static String quoted(String text) {
    return text.lines()
        .map(
            line ->
                Stream.of(line.split(",", -1))
                    .map(field -> field.isEmpty() ? "" : '"' + field + '"')
                    .collect(joining(",", "", "\n")))
        .collect(joining());
  }
}
