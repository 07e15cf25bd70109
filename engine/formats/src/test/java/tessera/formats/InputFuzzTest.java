package tessera.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.formats.edges.EdgeReader.Columns;

/**
 * Compares the decoders with slow and obvious ones. The build runs only the seeds; to search, set
 * {@code JAZZER_FUZZ=1} and run one method.
 */
class InputFuzzTest {
  private static final Pattern ID = Pattern.compile("[0-9]+");
  private static final Pattern CSV_FIELD =
      Pattern.compile("(?:\"((?:[^\"]++|\"\")*+)\"|([^\",\n]*?))(,|\r?\n)");

  /** Nulls, lists, padding and comments, which the plain parsers of text ids do not know. */
  private static final Pattern OTHER_MEANING =
      Pattern.compile(
          "\\\\N|[\\[{]|, |(?m:^(\u00ef\u00bb\u00bf)?[ ,]\\s*,*\\r?$)|\\A(\u00ef\u00bb\u00bf)?[/;-]");

  private static final Pattern NUMBER =
      Pattern.compile("[+-]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?|-?Infinity|NaN");

  static Stream<byte[]> texts() {
    return Stream.of(
            "1 2\n1234567 12345678\n123456789 1234567890123456\n3\t4\r\n\n# five\n6 7",
            "1 2\n18446744073709551615 18439999999999999999\n00000000000000000000000001 2\n",
            "1 2 0.5\n3 4 1e-3\n5 6\n7 8 # nine\n",
            "1 Infinity\n2 0.1234567890123456789\n",
            "1\n-22\n18446744073709551616\n")
        .map(text -> text.getBytes(ISO_8859_1));
  }

  static Stream<byte[]> csvs() {
    return Stream.of(
            "a,b\r\n\"c\nd,e\",\"f\"\"\"\n\n\"\",g,h\n,i\nj",
            "src,dst,weight\n1,2,\n\"3,4,5\n6,\"7\",8\nx\"y,1,2\n",
            "# u\tv\n#\nu\tv\tw x\n1\t2\t3\r\n #4 5\n\t\n6\n")
        .map(text -> text.getBytes(ISO_8859_1));
  }

  static Stream<byte[]> compressed() throws IOException {
    List<byte[]> files = new ArrayList<>();
    for (Compressors format : Compressors.values()) {
      files.add(format.compress("1 2\n1 2\n1 2\n1 2\n3 4\n".getBytes(ISO_8859_1), new byte[0]));
    }
    return files.stream();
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
    if (bytes == null || bytes.length == 0 || mayBeAnotherFormat(bytes)) {
      return;
    }
    for (Columns columns : Columns.values()) {
      List<String> expected = plainly(bytes, columns);
      assertThat(outcome(bytes, 1 << 20, columns)).isEqualTo(expected);
      assertThat(outcome(bytes, 1 + bytes.length / 5, columns)).isEqualTo(expected);
    }
  }

  /** The comparisons leave these out. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 2\r3 4",
        "1 2\r3 4\r",
        "1\r2\n",
        "# c\r1 2\n3 4\n",
        "1,2\r3,4\r",
        "\"1\"",
        "\"1 2\"",
        "\"1,2\""
      })
  void linesThatEndInCrAloneAndASingleQuotedFieldAreRefused(String text) {
    OneFile file = new OneFile(text.getBytes(ISO_8859_1));
    for (String name : List.of("file", "file.csv")) {
      assertThatThrownBy(() -> Read.numbers(file, Read.input(name), 1 << 20, Columns.LINKS), name)
          .isInstanceOf(BadInputException.class);
      assertThatThrownBy(() -> Read.texts(file, Read.input(name), 1 << 20), "text ids in %s", name)
          .isInstanceOf(BadInputException.class);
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
      links =
          Read.numbers(
                  new OneFile(bytes), Read.input("file", "--separator=space"), 40, Columns.LINKS)
              .lines();
    } catch (BadInputException _) {
      return;
    }
    byte[] text = new GZIPInputStream(new ByteArrayInputStream(bytes)).readAllBytes();
    assertThat(links).isEqualTo(plainly(text, Columns.LINKS));
  }

  @MethodSource("csvs")
  @FuzzTest(maxDuration = "2m")
  void csvGivesTheSameRecordsAndBadRecordsAsAPlainParser(byte[] bytes) throws IOException {
    compareTextIds(bytes, "file.csv", InputFuzzTest::plainCsv);
  }

  @MethodSource("csvs")
  @FuzzTest(maxDuration = "2m")
  void textIdsGiveTheSameRecordsAndBadRecordsAsAPlainParser(byte[] bytes) throws IOException {
    compareTextIds(bytes, "file", InputFuzzTest::plainLines);
  }

  @MethodSource("csvs")
  @FuzzTest(maxDuration = "2m")
  void whatIsReadUnderAHeaderDoesNotDependOnTheSplits(byte[] bytes) {
    for (String name : bytes == null ? List.<String>of() : List.of("file", "file.csv")) {
      FileInput input = Read.input(name, "--header", "--max-bad-records=1M");
      assertThat(anyOutcome(bytes, input, 1 + bytes.length / 5))
          .isEqualTo(anyOutcome(bytes, input, 1 << 20));
    }
  }

  @MethodSource("compressed")
  @FuzzTest(maxDuration = "2m")
  void compressedBytesAreReadOrRefusedInPrintableWords(byte[] bytes) {
    for (String name : bytes == null ? List.<String>of() : List.of("file.lz4", "file.snappy")) {
      assertThat(anyOutcome(bytes, Read.input(name), 1 << 20).toString()).matches("[\\t -~]*");
    }
  }

  /** Any exception but bad input fails the test. */
  private static Object anyOutcome(byte[] bytes, FileInput input, long splitBytes) {
    try {
      Read.Result read =
          Read.numbers(new OneFile(bytes), input, splitBytes, Columns.WEIGHTED_LINKS);
      return List.of(read.lines(), read.summary().badRecords());
    } catch (BadInputException e) {
      return e.getMessage();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The plain parser gives each record's fields, null where missing; none if it is malformed. */
  private static void compareTextIds(
      byte[] bytes, String name, Function<String, List<List<String>>> plainParser)
      throws IOException {
    if (bytes == null
        || bytes.length == 0
        || bytes.length > 2000
        || mayBeAnotherFormat(bytes)
        || OTHER_MEANING.matcher(new String(bytes, ISO_8859_1)).find()) {
      return;
    }
    String text = new String(bytes, ISO_8859_1).replaceFirst("^\u00ef\u00bb\u00bf", "");
    List<List<String>> records = plainParser.apply(text.endsWith("\n") ? text : text + "\n");
    List<String> expected =
        records.stream()
            .filter(fields -> fields.size() >= 2 && fields.get(0) != null && fields.get(1) != null)
            .map(fields -> fields.get(1) + "|" + fields.get(0) + "|1.0")
            .toList();
    FileInput input =
        Read.input(
            name,
            "--columns=1,0",
            "--no-header",
            "--max-bad-records=1M",
            name.endsWith(".csv") ? "--separator=," : "--separator=space");
    for (long splitBytes : new long[] {1 << 20, 1 + bytes.length / 5}) {
      Read.Result read = Read.texts(new OneFile(bytes), input, splitBytes);
      assertThat(read.lines()).isEqualTo(expected);
      assertThat(read.summary().badRecords().count()).isEqualTo(records.size() - expected.size());
    }
  }

  private static List<List<String>> plainLines(String text) {
    return Stream.of(text.split("\r?\n", -1))
        .filter(line -> !line.startsWith("#"))
        .map(line -> Stream.of(line.split("[ \t]", -1)).filter(field -> !field.isEmpty()).toList())
        .filter(fields -> !fields.isEmpty())
        .toList();
  }

  private static List<List<String>> plainCsv(String text) {
    List<List<String>> records = new ArrayList<>();
    Matcher field = CSV_FIELD.matcher(text);
    for (int start = 0; start < text.length(); ) {
      List<String> fields = new ArrayList<>();
      int end = start;
      boolean ended = false;
      while (!ended && field.region(end, text.length()).lookingAt()) {
        String quoted = field.group(1);
        String plain = "".equals(field.group(2)) ? null : field.group(2);
        fields.add(quoted == null ? plain : quoted.replace("\"\"", "\""));
        ended = !field.group(3).equals(",");
        end = field.end();
      }
      if (!ended || fields.size() > 1 || fields.getFirst() != null) {
        records.add(ended ? fields : List.of());
      }
      start = ended ? end : text.indexOf('\n', start) + 1;
    }
    return records;
  }

  /** Text that begins with these bytes may be taken for something else, which is not compared. */
  private static boolean mayBeAnotherFormat(byte[] bytes) {
    if (Pattern.compile("[^\\n]*\\r[^\\n]").matcher(new String(bytes, ISO_8859_1)).lookingAt()) {
      // Lines that end in CR alone.
      return true;
    }
    String head = new String(bytes, 0, Math.min(bytes.length, 2), ISO_8859_1);
    return head.matches("(?s)[\\x02\\x04\\x1f(ABOS\\x50-\\x5f\\x82\\x89\\xfd-\\xff].*|7z")
        || new String(bytes, ISO_8859_1)
            .matches("(?s)(\u00ef\u00bb\u00bf)?(%|\\s*\\{|(\\s|#[^\n]*)*\"[^\"]*\"(\\s|$)).*");
  }

  private static List<String> outcome(byte[] bytes, long splitBytes, Columns columns)
      throws IOException {
    try {
      return Read.numbers(
              new OneFile(bytes), Read.input("file", "--separator=space"), splitBytes, columns)
          .lines();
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
        return List.of("/file:" + (i + 1));
      }
    }
    return links;
  }

  private static String link(List<String> fields, Columns columns) {
    int count = fields.size();
    if (columns == Columns.WEIGHTED_IDS) {
      require(count <= 2);
      double weight = count == 1 ? 1 : number(fields.get(1)) + 0.0;
      require(Double.isFinite(weight) && weight >= 0);
      return Read.line(columns, signedId(fields.getFirst()), 0, weight);
    } else if (!columns.areEdges()) {
      require(count == (columns == Columns.VALUES ? 2 : 1));
      return Read.line(
          columns, signedId(fields.getFirst()), 0, count == 1 ? 0 : number(fields.get(1)));
    }
    require(count == 2 || count == 3);
    double weight = count == 2 ? 1 : number(fields.get(2)) + 0.0;
    require(Double.isFinite(weight) && (weight >= 0 || columns == Columns.LINKS));
    return Read.line(columns, signedId(fields.get(0)), signedId(fields.get(1)), weight);
  }

  private static long signedId(String field) {
    if (field.matches("-?[0-9]+\\.0+")) {
      require(Math.abs(Double.parseDouble(field)) < 0x1p53);
      return signedId(field.substring(0, field.indexOf('.')));
    }
    return field.matches("-0*[1-9][0-9]*") ? Long.parseLong(field) : id(field);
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
