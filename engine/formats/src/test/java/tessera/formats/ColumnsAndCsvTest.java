package tessera.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.BadRecords;
import tessera.formats.edges.EdgeReader.Columns;

/** Headers, columns, CSV, text ids and bad records. In the tables, ~ stands for a newline. */
class ColumnsAndCsvTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "a     | --header                    | u v~1 2~3 4           | 1 2 1.0;3 4 1.0",
        "a     | --header                    | dst src~1 2           | 2 1 1.0",
        "a     | --header                    | u v cost~1 2 5~3 4    | 1 2 5.0;3 4 1.0",
        "a     | --header                    | # note~~u v~1 2       | 1 2 1.0",
        "a     | --header --columns To,From  | # x~# From\tTo~1\t2   | 2 1 1.0",
        "a     | --header-line after-comments | # v u~dst src~1 2    | 2 1 1.0",
        "a.csv | --csv-escape backslash --columns 0,2 | 1,\"a\\\",~\\\\\",2~3,b\\,4 | 1 2 1.0;3 4 1.0",
        "a     | --columns 2,0               | 1 x 3 y~4 z 6         | 3 1 1.0;6 4 1.0",
        "a     | --header --columns u,v      | u\tt\tv~1\t\t2~3\ta b\t4 | 1 2 1.0;3 4 1.0",
        "a.tsv | --columns 0,2,3             | 1\ta b\t2\t0.5        | 1 2 0.5",
        "a.csv |                             | 1,2~\"3\", 4,2.5~~5,6, | 1 2 1.0;3 4 2.5;5 6 1.0",
        "a     | --csv --header              | t,Weight,to,from~x,2,3,4 | 4 3 2.0",
        "a.CSV | --header --columns 1,b      | `\u00ef\u00bb\u00bf\"b\",\"c~d\"\r~1,2\r` | 2 1 1.0"
      })
  void numericIdsComeFromTheRightColumnsWhereverTheSplitsFall(
      String name, String options, String text, String expected) throws IOException {
    for (int splitBytes = 1; splitBytes <= text.length(); splitBytes++) {
      assertThat(numbers(name, options, text, splitBytes).lines())
          .containsExactly(expected.split(";", -1));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "a     |                        | from to~1 2        | add --header",
        "a     |                        | 1 2~http://a b     | add --ids text",
        "a     |                        | 1 2~% no           | add --comment '%'",
        "a     |                        | 1 2~3 4~1,2        | add --csv",
        "a.csv |                        | 1,2~3,4~5;6        | add --separator ';'",
        "a     | --header               | u v~1.5 2        | ids that are whole numbers",
        "a     |                        | 1 2 3 4            | with --columns",
        "a.csv |                        | 1,2,anchor         | with --columns",
        "a.csv | --header               | a,b,c,d~1,2,3,4    | --columns A,B",
        "a.csv | --header               | src,dst,c,d~1,2,3,4 | --columns src,dst,c to use it",
        "a.csv | --columns from,to      | from,to~1,2        | add --header",
        "a.csv | --header --columns a,x | a,b~1,2            | has the columns a, b",
        "a.csv | --header --columns a,0 | a,b~1,2            | twice",
        "a.csv | --header               | a,b~1,2~1,2,3      | a.csv:3: expected 2 fields",
        "a     | --header               | from to~1 50 60    | a:2: expected 2 fields",
        "a     | --header --columns a,b | a b~5 6~1 50 60    | a:3: expected 2 fields",
        "a.csv |                        | 1,2~\"3,4~5,6      | a.csv:2: expected RFC 4180",
        "a.csv | --header               | `a,b\r1,2\r3,4`     | end in CR alone",
        "a     |                        | `# c\r1 2\r3 4`     | end in CR alone",
        "a     | --header-line last-comment | u v~1 2        | expected a comment",
        "a     | --header               | 1 2~3 4            | leave out --header",
        "a     |                        | 1 2~3              | --max-bad-records N",
        "a     | --max-bad-records 1    | 1~2~3 4            | than the 1 that --max-bad-records",
        "a     |                        | 1 \1\2\3\u00ff 2   | found binary data",
        "a     |                        | PK\3\4 x           | a zip archive",
        "a.tar.gz |                     | 1 2                | a tar archive"
      })
  void aRefusalSaysWhatWouldBeAccepted(String name, String options, String text, String advice) {
    assertThatThrownBy(() -> numbers(name, options, text, 1000))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(advice)
        .hasMessageMatching("[ -~]*");
  }

  @Test
  void textIdsAreAnyBytesAndACommentMustStartItsLine() throws IOException {
    String text = "PAR1 BZh9#x\r~#a b~ #a\t\t\u00ff\0\r\u000b 2~~ \t~" + "x".repeat(16384) + " y";
    for (int splitBytes : new int[] {1, 7, 1 << 20}) {
      assertThat(texts("a", "--comment #", text, splitBytes).lines())
          .containsExactly(
              "PAR1|BZh9#x|1.0", "#a|\u00ff\0\r\u000b|2.0", "x".repeat(16384) + "|y|1.0");
    }
    assertThatThrownBy(() -> texts("a", "--no-header", "x".repeat(16385) + " y", 100))
        .hasMessageContaining("16 KiB");
    assertThatThrownBy(() -> texts("a.csv", "", "Src,Dst~a,b", 100))
        .hasMessageContaining("add --header");
    assertThat(texts("a.csv", "--no-header", "src,dst~#a,\"\"", 100).lines())
        .containsExactly("src|dst|1.0", "#a||1.0");
  }

  @Test
  void withTextIdsAnOptionMustSayWhichSideOfTheCommentsTheHeaderIsOn() throws IOException {
    String inComment = "# from to~a b~c d";
    String afterComment = "# made today~source-url target-url~a b~c d";
    for (String text : List.of(inComment, afterComment)) {
      assertThatThrownBy(() -> texts("a", "--header", text, 100))
          .hasMessageContaining("--header-line");
    }
    assertThat(texts("a", "--header --header-line last-comment", inComment, 3).lines())
        .containsExactly("a|b|1.0", "c|d|1.0");
    assertThat(texts("a", "--header-line after-comments --columns 0,1", afterComment, 3).lines())
        .containsExactly("a|b|1.0", "c|d|1.0");
  }

  @Test
  void sparksCsvIsReadByTheOptionThatItsErrorNames() throws IOException {
    String text = "a,\"say \\\"b\\\"\"~\"c\\\\,\",d\\e";
    assertThatThrownBy(() -> texts("a.csv", "--no-header", text, 100))
        .hasMessageContaining("--csv-escape backslash")
        .hasMessageNotContaining("--max-bad-records");
    assertThat(texts("a.csv", "--no-header --csv-escape backslash", text, 5).lines())
        .containsExactly("a|say \"b\"|1.0", "c\\,|d\\e|1.0");
  }

  @ParameterizedTest
  @CsvSource({"a,,1 2~3 4 5,1", "a,,1 2 5~1 3 5,1", "a,--header,u v w~1 2 5,1", "a,,1 2~3 4,0"})
  void aWeightThatIsIgnoredIsMentioned(String name, String options, String text, int notes)
      throws IOException {
    FileInput input = input(name, options);
    assertThat(Read.numbers(file(text), input, 100, Columns.LINKS).summary().notes())
        .hasSize(notes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"a,b | 1", "a,b,weight | 0"})
  void weightThatTheChosenColumnsLeaveOutIsMentioned(String columns, int notes) throws IOException {
    Read.Result read = numbers("a.csv", "--header --columns " + columns, "a,b,weight~1,2,9", 100);
    assertThat(read.summary().notes()).hasSize(notes);
  }

  /** Megabytes, so that splits must look back for their first record rather than start over. */
  @ParameterizedTest
  @ValueSource(ints = {3, 300_000})
  void quotedLineBreaksThatLookLikeRecordsNeverMisleadASplit(int mostPieces) throws IOException {
    String[] pieces = {"\n", "a,b\n", "\"", ",", "\r\n", "\n\"x\",\"", "y"};
    SplittableRandom random = new SplittableRandom(mostPieces);
    StringBuilder text = new StringBuilder();
    List<String> expected = new ArrayList<>();
    int unclosed = 0;
    for (int i = 0; text.length() < 5 << 20; i++) {
      StringBuilder anchor = new StringBuilder();
      for (int piece = random.nextInt(mostPieces); piece > 0; piece--) {
        anchor.append(pieces[random.nextInt(mostPieces > 3 ? 2 : pieces.length)]);
      }
      if (i % 7 == 3) {
        text.append("\"unclosed,b,c\n");
        unclosed++;
      }
      String id = anchor.substring(0, Math.min(anchor.length(), 20));
      text.append("s%d,\"_%s\",\"%s\"\n".formatted(i, quote(anchor.toString()), quote(id)));
      expected.add("s" + i + "|" + id + "|1.0");
    }
    for (int splitBytes : new int[] {400_001, 1 << 30}) {
      Read.Result read =
          texts(
              "a.csv",
              "--no-header --columns 0,2 --max-bad-records 1M",
              text.toString(),
              splitBytes);
      assertThat(read.lines().equals(expected)).isTrue();
      assertThat(read.summary().badRecords().count()).isEqualTo(unclosed);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a.csv"})
  void theSameBadRecordsAreSkippedAndShownWhateverTheSplits(String name) throws IOException {
    String good = name.equals("a") ? "1 2~" : "1,2~";
    String tooLong = "7".repeat(17 << 20) + "~";
    String text =
        good + "\"1~" + tooLong + (good.repeat(50) + "3~" + good.replace('2', 'x')).repeat(30);
    Read.Result whole = numbers(name, "--max-bad-records 62", text, 1 << 30);
    BadRecords bad = whole.summary().badRecords();
    assertThat(whole.lines()).hasSize(1 + 50 * 30);
    assertThat(bad.report()).hasSize(21).first().asString().startsWith("Skipped 62 bad records");
    assertThat(bad.report().get(2)).contains(name + ": byte 7: expected a line of at most 16 MiB");

    Read.Result split = numbers(name, "--max-bad-records 62", text, (17 << 20) / 3 + 1500);
    assertThat(split.lines()).isEqualTo(whole.lines());
    assertThat(split.summary().badRecords()).isEqualTo(bad);
    bad.check(62);
    assertThatThrownBy(() -> bad.check(61)).hasMessageContaining("62 bad records");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "idx,u,v",
        "k,u,v",
        "date,page,link",
        "lfd,von,nach",
        "index,url",
        "weight,u,v",
        "u,cost,v",
        ",u,v",
        "Unnamed: 0,u,v",
        "id,u,v",
        "day,u,target"
      })
  void namesThatContradictTheirPositionsAreRefused(String header) {
    String record = header.replaceAll("[^,]+|^", "1");
    assertThatThrownBy(() -> numbers("a.csv", "--header", header + "~" + record, 100))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--columns");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"FromNodeId,ToNodeId", "src_id,dst_id", "u,v", "id,neighbour", "town,store"})
  void namesThatAgreeWithTheirPositionsOrSayNothingAreReadInOrder(String header)
      throws IOException {
    assertThat(numbers("a.csv", "--header", header + "~1,2", 100).lines()).hasSize(1);
  }

  @Test
  void aListOfVerticesMayLackTheHeaderThatTheEdgesHave() throws IOException {
    FileInput vertices = Read.input("edges", "--header", "--columns", "a,b").auxiliary("file");
    for (String text : List.of("id~1~2", "1~2")) {
      assertThat(Read.numbers(file(text), vertices, 2, Columns.IDS).lines())
          .containsExactly("1", "2");
    }
  }

  private static String quote(String field) {
    return field.replace("\"", "\"\"");
  }

  private static Read.Result numbers(String name, String options, String text, int splitBytes)
      throws IOException {
    return Read.numbers(file(text), input(name, options), splitBytes, Columns.WEIGHTED_LINKS);
  }

  private static Read.Result texts(String name, String options, String text, int splitBytes)
      throws IOException {
    return Read.texts(file(text), input(name, options), splitBytes);
  }

  private static FileInput input(String name, String options) {
    return Read.input(name, (options == null ? "" : options).split(" ", -1));
  }

  private static OneFile file(String text) {
    return new OneFile(text.replace('~', '\n').getBytes(ISO_8859_1));
  }
}
