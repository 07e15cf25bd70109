package tessera.formats.records;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;

/**
 * The names of a text or CSV file's columns.
 *
 * @param names empty if the file has no header
 * @param tabSeparated whether tabs are between the names
 */
record HeaderLine(List<String> names, boolean tabSeparated) {
  static final HeaderLine NONE = new HeaderLine(List.of(), false);

  /**
   * Reads the header at the window's cursor, and leaves the cursor at the first record. Comments
   * may come before it. If they are followed by data, the last comment is the header, as in SNAP's
   * files.
   */
  static HeaderLine read(TextWindow window, boolean csv, Split split) throws IOException {
    HeaderLine lastComment = NONE;
    while (!window.atEnd()) {
      if (!window.hasWholeLine()) {
        throw notNames(split);
      }
      byte first = window.buffer()[window.cursor()];
      if (!csv && first == '#') {
        lastComment = ofText(window.buffer(), window.cursor() + 1);
      } else if (first != '\n' && first != '\r') {
        return readFirstLine(window, csv, split, lastComment);
      }
      window.skipLine(Long.MAX_VALUE);
    }
    return NONE;
  }

  private static HeaderLine readFirstLine(
      TextWindow window, boolean csv, Split split, HeaderLine lastComment) throws IOException {
    HeaderLine line =
        csv
            ? new HeaderLine(new CsvReader(window).peekNames(), false)
            : ofText(window.buffer(), window.cursor());
    if (!line.isWords() && split.settings().header() == FileInput.Header.DETECTED) {
      return NONE;
    }
    if (!line.isWords() && !lastComment.names.isEmpty()) {
      return lastComment;
    }
    if (line.isData()) {
      throw notNames(split);
    }
    if (csv) {
      new CsvReader(window).skipRecord();
    } else {
      window.skipLine(Long.MAX_VALUE);
    }
    return line;
  }

  private static HeaderLine ofText(byte[] text, int start) {
    FieldRanges fields = new FieldRanges();
    fields.splitAtTabs(text, start);
    List<String> names = fields.toStrings(text);
    if (names.size() > 1 && !names.subList(1, names.size()).contains("")) {
      return new HeaderLine(names, true);
    }
    fields.splitAtBlanks(text, start);
    return new HeaderLine(fields.toStrings(text), false);
  }

  private boolean isWords() {
    return !names.isEmpty()
        && names.stream().allMatch(name -> name.matches("[\\p{L}_][\\p{L}\\p{N}_ ]*"));
  }

  /** Whether it is all numbers or URLs. pandas calls columns without names 0, 1 and so on. */
  private boolean isData() {
    boolean positions =
        !names.isEmpty()
            && IntStream.range(0, names.size()).allMatch(i -> names.get(i).equals(i + ""));
    return !positions && names.stream().allMatch(name -> name.matches("-?[0-9.]+|https?://.*"));
  }

  private static BadInputException notNames(Split split) {
    return new BadInputException(
        split.location()
            + ": expected a first line of column names; leave out --header if the file has none");
  }
}
