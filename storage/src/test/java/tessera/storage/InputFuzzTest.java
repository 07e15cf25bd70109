package tessera.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.api.BadInputException;
import tessera.storage.links.LinkSource.Columns;

/**
 * Compares the decoders with slow and obvious ones. The build runs only the seeds; to search, set
 * {@code JAZZER_FUZZ=1} and run one method.
 */
class InputFuzzTest {
  private static final Pattern ID = Pattern.compile("[0-9]+");
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?|-?Infinity|NaN");

  static Stream<byte[]> texts() {
    return Stream.of(
            "1 2\n1234567 12345678\n123456789 1234567890123456\n3\t4\r\n\n# five\n6 7",
            "1 2\n18446744073709551615 18439999999999999999\n00000000000000000000000001 2\n",
            "1 2 0.5\n3 4 1e-3\n5 6\n7 8 # nine\n",
            "1 Infinity\n2 0.1234567890123456789\n",
            "1\n22\n18446744073709551616\n")
        .map(text -> text.getBytes(ISO_8859_1));
  }

  static Stream<byte[]> gzips() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    List<byte[]> files = new ArrayList<>();
    for (byte[] text : texts().limit(3).toList()) {
      try (GZIPOutputStream member = new GZIPOutputStream(members)) {
        member.write(text);
        member.write('\n');
      }
      files.add(members.toByteArray());
    }
    return files.stream();
  }

  @MethodSource("texts")
  @FuzzTest(maxDuration = "2m")
  void textGivesTheSameLinksOrTheSameBadLineAsAPlainParser(byte[] bytes) throws IOException {
    if (bytes == null || bytes.length == 0 || bytes[0] == 0x1f || bytes[0] == 'P') {
      return;
    }
    for (Columns columns : Columns.values()) {
      List<String> expected = plainly(bytes, columns);
      assertThat(outcome(bytes, 1 << 20, columns)).isEqualTo(expected);
      assertThat(outcome(bytes, 1 + bytes.length / 5, columns)).isEqualTo(expected);
    }
  }

  @MethodSource("gzips")
  @FuzzTest(maxDuration = "2m")
  void gzipIsRefusedOrHoldsWhatTheJdkFindsInIt(byte[] bytes) throws IOException {
    if (bytes == null || bytes.length < 2 || bytes[0] != 0x1f || bytes[1] != (byte) 0x8b) {
      return;
    }
    List<String> links;
    try {
      links = Read.lines(new OneFile(bytes), "file", 40, Columns.LINKS);
    } catch (BadInputException _) {
      return;
    }
    byte[] text = new GZIPInputStream(new ByteArrayInputStream(bytes)).readAllBytes();
    assertThat(links).isEqualTo(plainly(text, Columns.LINKS));
  }

  private static List<String> outcome(byte[] bytes, long splitBytes, Columns columns)
      throws IOException {
    try {
      return Read.lines(new OneFile(bytes), "file", splitBytes, columns);
    } catch (BadInputException e) {
      return List.of(e.getMessage().substring(0, e.getMessage().indexOf(": expected")));
    }
  }

  private static List<String> plainly(byte[] bytes, Columns columns) {
    String[] lines =
        new String(bytes, ISO_8859_1).replaceFirst("^\u00ef\u00bb\u00bf", "").split("\n", -1);
    List<String> links = new ArrayList<>();
    for (int i = 0; i < lines.length; i++) {
      String content = lines[i].replaceFirst("(?s)#.*|\r\\z", "");
      List<String> fields =
          Stream.of(content.split("[ \t]", -1)).filter(field -> !field.isEmpty()).toList();
      try {
        if (!fields.isEmpty()) {
          links.add(link(fields, columns));
        }
      } catch (IllegalArgumentException _) {
        return List.of("file:" + (i + 1));
      }
    }
    return links;
  }

  private static String link(List<String> fields, Columns columns) {
    int count = fields.size();
    if (columns == Columns.IDS || columns == Columns.VALUES) {
      require(count == (columns == Columns.IDS ? 1 : 2));
      return Read.line(columns, id(fields.getFirst()), 0, count == 1 ? 0 : number(fields.get(1)));
    }
    require(count == 2 || count == 3);
    double weight = count == 2 ? 1 : number(fields.get(2)) + 0.0;
    require(Double.isFinite(weight) && (weight >= 0 || columns == Columns.LINKS));
    return Read.line(columns, id(fields.get(0)), id(fields.get(1)), weight);
  }

  private static long id(String field) {
    require(ID.matcher(field).matches());
    return Long.parseUnsignedLong(field);
  }

  private static double number(String field) {
    require(NUMBER.matcher(field).matches());
    return Double.parseDouble(field);
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new IllegalArgumentException();
    }
  }
}
