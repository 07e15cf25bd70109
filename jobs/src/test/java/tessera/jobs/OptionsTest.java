package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.BadInputException;
import tessera.api.Row;
import tessera.formats.records.FormatOption;
import tessera.graph.saved.Import;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/**
 * Each option for reading an input, against each kind of input: it is applied, or it is refused.
 */
class OptionsTest {
  /** Each input is the graph 1 to 2, 1 to 3, in which the second link has a flag. */
  private static final List<String> KINDS =
      List.of(
          "text",
          "a.csv",
          "a.jsonl",
          "a.mtx",
          "a.parquet",
          "generated:rmat?links=100&seed=1",
          "saved");

  private final JobTester tester = new JobTester().crashRuns(0).workers(1);

  @BeforeEach
  void writeInputs() throws IOException {
    tester.file("text", "1 2 0\n1 3 1\n").file("a.csv", "1,2,0\n1,3,1\n");
    tester.file("a.jsonl", "{\"src\":1,\"dst\":2,\"flag\":0}\n{\"src\":1,\"dst\":3,\"flag\":1}\n");
    tester.file("a.mtx", "%%MatrixMarket matrix coordinate integer general\n3 3 2\n1 2 0\n1 3 1\n");
    tester.file("a.parquet", InputFormatsTest.parquet(Row.Type.INT64, 1, 2, 1, 3));
    tester.file("moved", "3 4\n");
    JobResult saved = tester.run(Import::new, "--input=text");
    saved.fileNames().forEach(name -> tester.file("saved/" + name, saved.file(name)));
  }

  /** So that no new option is left out of this test. */
  private static String example(FormatOption option) {
    return switch (option) {
      case COLUMNS -> "--columns=1,0";
      case HEADER -> "--header";
      case HEADER_LINE -> "--header-line=after-comments";
      case FORCE_CSV -> "--csv";
      case CSV_ESCAPE -> "--csv-escape=backslash";
      case SEPARATOR -> "--separator=:";
      case LIST_SEPARATOR -> "--list-separator=@@";
      case COMMENT -> "--comment=%";
      case ROWS -> "--rows";
      case SKIP_IF -> "--skip-if=2";
      case WHERE -> "--where=\"1\"=2";
      case LATEST_BY -> "--latest-by=1";
      case NORMALIZE -> "--normalize";
      case REDIRECTS -> "--redirects=moved";
    };
  }

  /** For each kind of input: R if it is refused as one that does not apply. */
  @ParameterizedTest
  @CsvSource({
    "COLUMNS,     . . . . . R R",
    "HEADER,      . . R R R R R",
    "HEADER_LINE, . . R R R R R",
    "FORCE_CSV,   . . R R R R R",
    "CSV_ESCAPE,  R . R R R R R",
    "SEPARATOR,   . . R R R R R",
    "LIST_SEPARATOR, . . . R . R R",
    "COMMENT,     . . R R R R R",
    "ROWS,        . R R R R R R",
    "SKIP_IF,     . . . R . R R",
    "WHERE,       . . . R . R R",
    "LATEST_BY,   . . . R . R R",
    "REDIRECTS,   . . . R . R R"
  })
  void anOptionIsRefusedWhereItCannotApply(FormatOption option, String refused) {
    String found =
        KINDS.stream()
            .map(
                kind ->
                    outcome(kind, example(option)).startsWith(option + " does not apply")
                        ? "R"
                        : ".")
            .collect(Collectors.joining(" "));
    assertThat(found).isEqualTo(refused);
  }

  /**
   * These few lines have no quotes, lists or comments, and are CSV or not whatever they are called.
   */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"CSV_ESCAPE", "LIST_SEPARATOR", "COMMENT", "FORCE_CSV"})
  void anOptionThatIsNotRefusedHasAnEffect(FormatOption option) {
    for (String kind : KINDS) {
      if (kind.endsWith(".parquet") && option != FormatOption.COLUMNS) {
        assertThat(outcome(kind, "--columns=0,1", example(option)))
            .isNotEqualTo(outcome(kind, "--columns=0,1"));
      } else {
        assertThat(outcome(kind, example(option))).as(kind).isNotEqualTo(outcome(kind));
      }
    }
  }

  @Test
  void oneFileThatAnOptionAppliesToIsEnough() {
    tester.file("named", "src dst\n3 4\n").file("listed", "id\n9\n").file("none/_SUCCESS", "");
    assertThat(outcome("saved", "--changes=named", "--header")).contains("4 ");
    assertThat(outcome("a.jsonl", "--input=named", "--header")).contains("4 ");
    assertThat(outcome("saved", "--vertices=listed", "--header")).contains("9 ");
    assertThat(outcome("saved", "--changes=none", "--header")).isEqualTo(outcome("saved"));
    assertThat(outcome("text", "--vertices-column=0"))
        .contains("does not apply without --vertices");
  }

  @Test
  void theChosenColumnsAreShownFirst() {
    tester.file("flows.csv", "idx,dsthost,srchost,weight\n0,a,b,2\n");
    assertThat(
            tester
                .run(PageRank::new, "--input=flows.csv", "--header", "--ids=text", "--weighted")
                .notes())
        .containsExactly(
            "Loading /shared/flows.csv: source \"srchost\", target \"dsthost\", weight \"weight\" (read as with --csv --separator ',' --header)");
    for (String ids : List.of("--ids=numbers", "--ids=text")) {
      assertThat(tester.run(PageRank::new, "--input=a.parquet", "--columns=1,0", ids).notes())
          .containsExactly("Loading /shared/a.parquet: source \"value\", target \"id\"");
    }
    assertThat(tester.run(PageRank::new, "--input=text", "--columns=1,0").notes())
        .containsExactly(
            "Loading /shared/text: source column 1, target column 0 (read as with --separator space --no-header)");
  }

  private String outcome(String input, String... options) {
    try {
      return tester
          .run(
              PageRank::new,
              Stream.concat(Stream.of("--input=" + input, "--iterations=1"), Stream.of(options))
                  .toArray(String[]::new))
          .lines()
          .toString();
    } catch (BadInputException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
