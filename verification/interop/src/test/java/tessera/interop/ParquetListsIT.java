package tessera.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.api.Column;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Output;
import tessera.api.Records;
import tessera.jobs.kmeans.KMeans;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** Whole jobs on Parquet lists that DuckDB wrote, and on named columns that it reads. */
class ParquetListsIT {
  private static final int ROWS = 7000;

  /** Held here, since a logger that is collected forgets its level. */
  private static final Logger ENGINE_LOG = Logger.getLogger("tessera.core");

  @TempDir Path directory;

  @BeforeAll
  static void silenceTheSimulatedCluster() {
    ENGINE_LOG.setLevel(Level.SEVERE);
  }

  /** Row i is near the point (100 * (i % 3), 0, 1), and partitions begin inside row groups. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "'sku-' || i ; FLOAT[] ; sku- ; v1",
        "(-i)::INT ; DOUBLE[3] ; - ; v2",
      })
  void kmeansGivesEachProductItsOwnCluster(String id, String type, String prefix, String version)
      throws Exception {
    String rows =
        "SELECT [100 * (i %% 3), i %% 11 / 8, 1]::%s AS embedding, 'x' AS title, %s AS product FROM range(1, %d) t(i)"
            .formatted(type, id, ROWS + 1);
    Map<String, String> expected = new HashMap<>();
    for (int i = 1; i <= ROWS; i++) {
      expected.put(prefix + i, Integer.toString(i % 3));
    }
    JobTester tester = new JobTester().crashRuns(2);
    tester.copy(write("vectors", rows, version), "vectors");
    tester.copy(write("start", "SELECT [100 * i, 0, 0] AS v FROM range(3) t(i)", version), "start");

    assertThat(
            tester
                .run(
                    KMeans::new,
                    "--input=vectors",
                    "--columns=product,embedding",
                    "--centroids=start")
                .byKey())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "[1, 2] ; expected 3 dimensions",
        "NULL ; found null",
        "[1, NULL, 3] ; expected a finite number in element 1",
      })
  void badVectorIsNamedByItsRow(String vector, String problem) throws Exception {
    String rows =
        "SELECT i, CASE WHEN i = 4999 THEN %s ELSE [1, 2, 3] END AS v FROM range(%d) t(i)"
            .formatted(vector, ROWS);
    JobTester tester = new JobTester().copy(write("vectors", rows, "v1"), "vectors");
    assertThatThrownBy(() -> tester.run(KMeans::new, "--input=vectors", "--k=1"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("vectors: row 5000: ", problem);
  }

  @Test
  void recordsTellEmptyListsFromNulls() throws Exception {
    String rows = "SELECT * FROM (VALUES (1, [2.5, NULL]), (2, []), (3, NULL), (4, [7])) t(id, v)";
    Job job =
        (tables, options) -> {
          Records<String> lists =
              Records.declare(
                  tables,
                  "lists",
                  Records.columns(
                      FileInput.from(options),
                      List.of("id", "v"),
                      row ->
                          row.getLong(0)
                              + (row.isNull(1) ? "null" : Arrays.toString(row.getDoubles(1)))));
          Output output = tables.output();
          var write =
              tables.kernel(
                  "write", p -> p.of(lists).forEach(text -> p.of(output).add(text).endLine()));
          return controller -> controller.pass(write);
        };
    JobTester tester = new JobTester().crashRuns(0).copy(write("in", rows, "v1"), "in");
    assertThat(tester.run(() -> job, "--input=in").lines())
        .containsExactly("1[2.5, NaN]", "2[]", "3null", "4[7.0]");
  }

  @Test
  void declaredColumnsAreWhatDuckDbReads() throws Exception {
    Job job =
        (tables, _) -> {
          Output scores =
              tables.output(
                  "scores",
                  List.of(Column.text("url"), Column.id("page"), Column.float64("score")));
          var write =
              tables.kernel("write", p -> p.of(scores).add("a b").addInt32(-7).add(0.5).endLine());
          return controller -> controller.pass(write);
        };
    JobResult result = new JobTester().crashRuns(0).run(() -> job, "--output-format=parquet");
    Path part =
        Files.write(directory.resolve("part.parquet"), result.file("scores-part-00001.parquet"));
    assertThat(DuckDb.run("SELECT concat_ws('/', url, page, typeof(page), score) FROM '%s'", part))
        .containsExactly("a b/-7/INTEGER/0.5");
  }

  @Test
  void listsAndFieldsOfStructsAreReadAndLinesOfVaryingLengthAreWrittenAsAList() throws Exception {
    Path pages =
        write(
            "pages.parquet",
            "SELECT {'id': i} page, i % 2 = 0 even, [{'url': 'u' || j, 'ok': j <> 1} FOR j IN range(i)] out FROM range(4) t(i)",
            "V2");
    Job job =
        (tables, options) -> {
          Records<Fields> rows =
              Records.declare(
                  tables,
                  "pages",
                  Records.columns(
                      FileInput.from(options),
                      List.of("page.id", "even", "out.url", "out.ok"),
                      row -> row));
          Output kept = tables.output(List.of(Column.int64("id"), Column.text("urls").asList()));
          var write =
              tables.kernel("write", p -> p.of(rows).forEach(row -> writeKept(row, p.of(kept))));
          return controller -> controller.pass(write);
        };
    JobResult result =
        new JobTester()
            .workers(1)
            .partitions(1)
            .crashRuns(0)
            .file("pages.parquet", Files.readAllBytes(pages))
            .run(() -> job, "--input=pages.parquet", "--output-format=parquet");
    Path part = Files.write(directory.resolve("part.parquet"), result.file("part-00000.parquet"));
    assertThat(DuckDb.run("SELECT concat(id, ' ', urls::VARCHAR) FROM '%s'", part))
        .containsExactly("0 []", "-1 [u0]", "2 [u0]", "-3 [u0, u2]");
  }

  private static void writeKept(Fields row, Output.Lines line) {
    line.add(row.getBoolean(1) ? row.getLong(0) : -row.getLong(0));
    for (int i = 0; i < row.getList(2).size(); i++) {
      if (row.getList(3).getBoolean(i)) {
        line.add(row.getList(2).getString(i));
      }
    }
    line.endLine();
  }

  private Path write(String name, String query, String version) throws Exception {
    Path file = directory.resolve(name);
    DuckDb.run(
        "COPY (%s) TO '%s' (FORMAT parquet, ROW_GROUP_SIZE 2048, PARQUET_VERSION %s)",
        query, file, version);
    return file;
  }
}
