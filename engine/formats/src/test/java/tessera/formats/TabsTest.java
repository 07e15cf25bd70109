package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.core.spi.InputRules;
import tessera.formats.edges.EdgeFiles;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.NamedVertexFiles;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;

/** Tab-separated files. In the texts, > stands for a tab and ~ for a newline. */
class TabsTest {
  @ParameterizedTest
  @CsvSource({
    "a.tsv, '', 1>2>0.5~1>>7",
    "a.tsv, '', 1>2>0.5~>8>9",
    "a.tsv, '', 1>2~1> >7",
    "a.tsv, '', 1>2>0.5~1>2>>7",
    "a, --header, src>dst>weight~1>2>5~1>>7",
    "a, --header, src>dst~1>2~>8>9"
  })
  void emptyFieldDoesNotShiftTheOthers(String name, String options, String text)
      throws IOException {
    FileInput input = Read.input(name, options, "--max-bad-records", "1");
    for (int splitBytes = 1; splitBytes <= text.length(); splitBytes++) {
      for (Read.Result read :
          List.of(
              Read.numbers(file(text), input, splitBytes, Columns.LINKS),
              Read.numbers(file(text), input, splitBytes, Columns.WEIGHTED_LINKS),
              Read.texts(file(text), input, splitBytes))) {
        assertThat(read.lines()).hasSize(1);
        assertThat(read.summary().badRecords().count()).isEqualTo(1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"a.tsv.gzip, >", "a.csv.GZIP, ','", "a.csv.z, ','"})
  void formatIsKnownBeforeAnySuffixForCompression(String name, char separator) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream text = new GZIPOutputStream(packed)) {
      text.write(("New York" + separator + "Rome\n").replace('>', '\t').getBytes(UTF_8));
    }
    FileInput input = Read.input(name, "--no-header");
    assertThat(Read.texts(new OneFile(packed.toByteArray()), input, 10).lines())
        .containsExactly("New York|Rome|1.0");
  }

  @Test
  void nullWeightIsABadRecordOnlyAmongRelativeWeights() throws IOException {
    String text = "1>2>5~1>3>~1>4~1>5># note~1>6>># note";
    assertThat(badRecords(text, EdgeOptions.NONE.withRelativeWeights())).isEqualTo(2);
    assertThat(badRecords(text, EdgeOptions.NONE)).isZero();
  }

  @Test
  void rowWithoutItsPageIsABadRecord() throws IOException {
    EdgeOptions rows = EdgeOptions.NONE.withRows(true);
    assertThat(badRecords("1>2>>3~>4>5~>~6>7", rows)).isEqualTo(1);
  }

  @Test
  void spacesStillSplitEdgesWhereTheyCannotBePartOfAnId() throws IOException {
    assertThat(Read.lines(file("1>2~3 4~5>6>~>"), "a.tsv", 3, Columns.LINKS))
        .containsExactly("1 2", "3 4", "5 6");
    assertThat(Read.texts(file("# u>v~a b~b d"), Read.input("a.tsv", "--no-header"), 3).lines())
        .containsExactly("a|b|1.0", "b|d|1.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "0,2 ! a>b>2027-01-05 10:00:00~a>c>2027-01-05 09:00:00 +0100 ! a|2027-01-05 10:00:00~a|2027-01-05 09:00:00 +0100",
        "0,2 ! a>two words>b~c>>d ! a|b~c|d",
        "0,1 ! a>>b~a_long_id>c ! a|b~a_long_id|c",
        "0,2 ! a>x b~c>y d ! a|b~c|d",
        "0,1 ! a,b,2027-01-04 12:00:00~c,d,2027-01-04 12:00:00 ! a|b~c|d",
        "0,1 ! a a\001b~c c\001d ! a a|b~c c|d",
        "0,1 ! h://a,1,2 h://b 200~h://c,3,4 h://d 200 ! h://a,1,2|h://b~h://c,3,4|h://d",
        "0,1 ! h://a h://b>click here~h://b h://c>home ! h://a|h://b~h://b|h://c"
      })
  void spaceWithinAFieldDoesNotShiftChosenColumns(String columns, String text, String edges)
      throws IOException {
    for (int splitBytes : new int[] {1, 100}) {
      assertThat(
              Read.texts(
                      file(text),
                      Read.input("part-0", "--no-header", "--columns", columns),
                      splitBytes)
                  .lines())
          .containsExactly((edges.replace("~", "|1.0~") + "|1.0").split("~", -1));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      value = {
        "tab ! new york>rome~a>b ! new york|rome~a|b",
        "; ! a;b;two words~c;d;and three more ! a|b~c|d",
        "space ! a,1,2 b 200~a,1,2 c 200 ! a,1,2|b~a,1,2|c",
        "space ! h://a>h://b click here~h://b>h://c home ! h://a|h://b~h://b|h://c",
        "space ! 1,2,3 4,5,6 ! 1,2,3|4,5,6"
      })
  void chosenColumnsThatTwoSeparatorsGiveNeedOneStated(String separator, String text, String edges)
      throws IOException {
    FileInput doubtful = Read.input("part-0", "--no-header", "--columns=0,1");
    FileInput stated =
        Read.input("part-0", "--no-header", "--columns=0,1", "--separator", separator);

    assertThatThrownBy(() -> Read.texts(file(text), doubtful, 100))
        .hasMessageContainingAll("--separator", separator);
    assertThat(Read.texts(file(text), stated, 1).lines())
        .containsExactly((edges.replace("~", "|1.0~") + "|1.0").split("~", -1));
  }

  @Test
  void columnsThatMayBeBetweenTabsOrBlanksAreRefused() throws IOException {
    OneFile text = file("a>b 2~c>d");

    assertThatThrownBy(
            () -> Read.texts(text, Read.input("part-0", "--columns=0,1", "--no-header"), 100))
        .hasMessageContaining("--separator tab");
    assertThat(
            Read.texts(
                    text,
                    Read.input("part-0", "--columns=0,1", "--no-header", "--separator=space"),
                    100)
                .lines())
        .containsExactly("a|b|1.0", "c|d|1.0");
    assertThat(
            Read.numbers(file("1>2 5"), Read.input("part-0", "--columns=0,1"), 100, Columns.LINKS)
                .lines())
        .containsExactly("1 2");
  }

  @ParameterizedTest
  @CsvSource({"a, >", "a.tsv, >", "a.csv, ','"})
  void byteOrderMarkOfAJoinedFileIsNoPartOfAnId(String name, String separator) throws IOException {
    OneFile joined =
        new OneFile(
            "\ufeffa>b\n\ufeffb>a\n".replace(">", separator).replace('>', '\t').getBytes(UTF_8));

    assertThat(Read.texts(joined, Read.input(name, "--no-header"), 100).lines())
        .containsExactly("a|b|1.0", "b|a|1.0");
  }

  @Test
  void textIdsMayHaveSpaces() throws IOException {
    FileInput input = Read.input("a.tsv", "--no-header", "--max-bad-records", "1");
    for (int splitBytes : new int[] {1, 100}) {
      Read.Result read = Read.texts(file("new york~new york>san jose>2"), input, splitBytes);
      assertThat(read.lines()).containsExactly("new york|san jose|2.0");
    }
  }

  @Test
  void idsThatAJobWroteReadBackWithAllTheirSpaces() throws IOException {
    assertThat(ids("new york>0.5~ boston >0.25", Read.input("part-0.tsv"), Columns.VALUES))
        .containsExactly("new york", " boston ");
    assertThat(ids("new york~boston", Read.input("list.tsv"), Columns.IDS))
        .containsExactly("new york", "boston");
  }

  @Test
  void onlyTabsSplitAJobsOwnRecords() throws IOException {
    assertThat(firstFields("red green blue~a b>c", Read.input("a.tsv"), 1))
        .containsExactly("red green blue", "a b");
    assertThat(firstFields("full name~a b", Read.input("a.tsv", "--header"), 1))
        .containsExactly("a b");
    assertThatThrownBy(() -> firstFields("a b>c", Read.input("a.tsv"), 3))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void vertexsNameIsNotCutAtASpace() throws IOException {
    OneFile list = file("1>New York>7~2 boston");
    NamedVertexFiles files = new NamedVertexFiles(list);
    FileInput vertices =
        files.detect(Read.input("edges"), Optional.of(Read.input("list"))).orElseThrow().vertices();
    List<String> names = new ArrayList<>();
    for (Split split : new RecordFiles(list).split(vertices, 100)) {
      files.readNames(
          split, (_, text, start, end) -> names.add(new String(text, start, end - start, UTF_8)));
    }
    assertThat(names).containsExactly("New York", "boston");
  }

  @Test
  void listWhoseColumnWasChosenGivesNoNames() throws IOException {
    Optional<FileInput> list = Optional.of(Read.input("list", "--columns", "0"));
    assertThat(new NamedVertexFiles(file("1>boston")).detect(Read.input("edges"), list)).isEmpty();
  }

  @Test
  void headerLineOfTheEdgesDoesNotCostAListItsFirstId() throws IOException {
    FileInput list = Read.input("edges", "--header-line", "after-comments").auxiliary("list");
    for (String text : List.of("x.com~y.com", "# hosts~x.com~y.com", "# hosts~id~x.com~y.com")) {
      assertThat(ids(text, list, Columns.VERTICES)).containsExactly("x.com", "y.com");
    }
  }

  /** A serving job that an earlier release saved compares these checksums when it recovers. */
  @ParameterizedTest
  @CsvSource({"a.tsv", "a.gz"})
  void lookAtTheStartOfAFileLeavesItsChecksumAlone(String name) throws IOException {
    OneFile text = file("a>b~c>d~e>f~");
    assertThat(Read.texts(text, Read.input(name, "--no-header"), 100).summary().checksum())
        .isEqualTo(Read.texts(text, Read.input("a", "--no-header"), 100).summary().checksum());
  }

  /** Each expectation is what release 0.1.0 read. */
  @ParameterizedTest
  @CsvSource({
    "--header, from>to~1>2>5~2>3>5, 1|2~2|3",
    "'', 1>>2~2>>3, 1|2~2|3",
    "'', 1>2 2~>3>4, 1|2~3|4"
  })
  void servingJobOfTheFirstReleaseKeepsItsRules(String options, String text, String edges)
      throws IOException {
    FileStore store = keepingFirstRules(file(text));
    FileInput input = Read.input("a.tsv", options);
    assertThat(Read.numbers(store, input, 100, Columns.LINKS).lines())
        .containsExactly(edges.replace('|', ' ').split("~", -1));
  }

  @Test
  void servingJobOfTheFirstReleaseKeepsItsTextIdsAndNames() throws IOException {
    assertThat(Read.texts(keepingFirstRules(file("a>b 2")), Read.input("a.tsv"), 100).lines())
        .containsExactly("a|b|2.0");
    Optional<FileInput> list = Optional.of(Read.input("list", "--columns", "0"));
    assertThat(
            new NamedVertexFiles(keepingFirstRules(file("1>boston")))
                .detect(Read.input("edges"), list))
        .isPresent();
  }

  private static FileStore keepingFirstRules(FileStore store) {
    return Read.withRules(store, InputRules.FIRST);
  }

  private static long badRecords(String text, EdgeOptions options) throws IOException {
    EdgeReader reader = new EdgeFiles(new RecordFiles(file(text)), options);
    Split whole = reader.split(Read.input("a.tsv", "--max-bad-records", "9"), 100).getFirst();
    return reader.read(whole, Columns.WEIGHTED_LINKS, (_, _, _, _) -> {}).badRecords().count();
  }

  private static List<String> ids(String text, FileInput input, Columns kind) throws IOException {
    EdgeReader reader = Storage.links(file(text));
    List<String> ids = new ArrayList<>();
    reader.readText(
        reader.split(input, 100).getFirst(),
        kind,
        edges -> {
          for (int i = 0; i < edges.count(); i++) {
            int start = edges.sourceStarts[i];
            ids.add(new String(edges.bytes(), start, edges.sourceEnds[i] - start, UTF_8));
          }
        });
    return ids;
  }

  private static List<String> firstFields(String text, FileInput input, int fewestFields)
      throws IOException {
    List<String> fields = new ArrayList<>();
    RecordFiles records = new RecordFiles(file(text));
    records.read(
        records.split(input, 100).getFirst(),
        new RecordSink() {
          @Override
          public Selection select(Schema schema) {
            int fewest = Math.max(fewestFields, schema.fields().size());
            return new Selection(List.of(0), 0, fewest, Integer.MAX_VALUE, "fields");
          }

          @Override
          public void accept(RecordBatch batch) {
            for (int i = 0; i < batch.count(); i++) {
              int start = batch.column(0).starts[i];
              fields.add(new String(batch.bytes(), start, batch.column(0).ends[i] - start, UTF_8));
            }
          }
        });
    return fields;
  }

  private static OneFile file(String text) {
    return new OneFile(text.replace('~', '\n').replace('>', '\t').getBytes(UTF_8));
  }
}
