package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.graph.saved.Import;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** Tables of one link from page 1, whose target is the value of their partition. */
@Tag("slow")
class DeltaTablesTest {
  /**
   * One row by pyarrow: src 1, the float f 0.1, the int32 i 3, the decimal d 0.3, the date t
   * 2027-01-04.
   */
  private static final Path ROW = Path.of("../engine/formats/src/test/tables/narrow.parquet");

  private final JobTester tester = new JobTester().crashRuns(0).file("old.csv", "src,dst\n1,9\n");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          f | float | f = 0.1
          f | double | f > 0.1 AND f < 0.11
          i | long | i = 3
          i | double | i * 0.1 > 0.3 AND i LIKE '3.0'
          i | decimal(12,2) | i * 0.1 = 0.3 AND i LIKE '3.00'
          d | decimal(12,3) | d = 0.3 AND d LIKE '0.300'
          t | timestamp_ntz | t = TIMESTAMP '2027-01-04 00:00:00'
          t | date | CAST(t AS VARCHAR) = '2027-01-04' AND t < TIMESTAMP '2027-01-04 00:00:01'
          p | float | p = 0.1 AND p * 3 = 0.3
          p | double | p = 0.1 AND p * 3 > 0.3
          """)
  void valueHasTheTypeThatItsColumnHasNow(String column, String type, String condition)
      throws IOException {
    table("links", "a", 2, column, type);

    assertThat(pages("--input=links", "--where=" + condition)).containsOnly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"4 5 6, ''", "6, ''", "4, ''", "4 5 6, /_delta_log"})
  void daysThatAreTablesApplyInOrder(String tables, String below) throws IOException {
    for (int day = 4; day <= 6; day++) {
      if (tables.contains("" + day)) {
        table("changes/day=2027-01-0" + day, "id" + day, day, "i", "integer");
      } else {
        tester.file("changes/day=2027-01-0" + day + "/part-0.csv", "src,dst\n1," + day + "\n");
      }
    }

    assertThat(pages("--input=old.csv", "--header", "--changes=changes/day=*" + below))
        .containsOnly("1", "6");
  }

  @Test
  void directoriesAboveATableSupplyColumns() throws IOException {
    tester.file("crawl/day=2027-01-04/part-0.jsonl", "{\"src\":1,\"dst\":4}\n");
    table("crawl/day=2027-01-05", "a", 5, "i", "integer");

    assertThat(pages("--input=crawl/day=*", "--where=day >= '2027-01-04'"))
        .containsOnly("1", "4", "5");
    assertThat(pages("--input=crawl/day=*", "--latest-by=day")).containsOnly("1", "5");
  }

  @Test
  void tablesWhoseNamesGiveNoOrderAreRefusedAsChanges() throws IOException {
    table("changes/monday", "a", 4, "i", "integer");
    table("changes/friday", "b", 5, "i", "integer");

    assertThatThrownBy(() -> pages("--input=old.csv", "--header", "--changes=changes/*"))
        .hasMessageContaining("whether one replaces the other");
  }

  @Test
  void changesSinceAVersionOfATableThatWasMadeAnewAreRefused() throws IOException {
    String[] since = {"--input=graph", "--changes=links/_delta_log", "--changes-since=0"};
    tester.partitions(1).crashRuns(3);
    table("links", "first", 2, "i", "integer");
    table("other", "other", 3, "i", "integer");
    save("--input=links");
    // A graph remembers its tables through nights that do not read them.
    save("--input=graph", "--changes=other");
    assertThat(pages(since)).containsOnly("1", "3");

    table("links", "second", 4, "i", "integer");
    assertThatThrownBy(() -> pages(since)).hasMessageContaining("has been replaced");

    save("--input=graph", "--changes=links");
    assertThat(pages(since)).containsOnly("1", "4");
  }

  private void save(String... options) {
    JobResult saved =
        tester.run(
            Import::new,
            Stream.concat(Stream.of("--columns=src,dst"), Stream.of(options))
                .toArray(String[]::new));
    saved.fileNames().forEach(file -> tester.file("graph/" + file, saved.file(file)));
  }

  /** It has one more column. If that is {@code p}, it is a partition's, with the value 0.1. */
  private void table(String name, String id, int target, String column, String type)
      throws IOException {
    boolean partition = column.equals("p");
    String log =
        """
        {"protocol":{"minReaderVersion":3,"minWriterVersion":7,\
        "readerFeatures":["typeWidening","timestampNtz"],"writerFeatures":["typeWidening","timestampNtz"]}}
        {"metaData":{"id":"%s","format":{"provider":"parquet","options":{}},"partitionColumns":["dst"%s],\
        "configuration":{},"schemaString":"{'type':'struct','fields':[\
        {'name':'src','type':'long','nullable':true,'metadata':{}},\
        {'name':'dst','type':'long','nullable':true,'metadata':{}},\
        {'name':'%s','type':'%s','nullable':true,'metadata':{}}]}"}}
        {"add":{"path":"2026-12-31/a.parquet","partitionValues":{"dst":"%d"%s},"size":%d,"modificationTime":0,"dataChange":true}}
        """
            .formatted(
                id,
                partition ? ",\"p\"" : "",
                column,
                type,
                target,
                partition ? ",\"p\":\"0.1\"" : "",
                Files.size(ROW));
    tester
        .copy(ROW, name + "/2026-12-31/a.parquet")
        .file(name + "/_delta_log/" + "0".repeat(20) + ".json", log.replace("'", "\\\""));
  }

  private Set<String> pages(String... options) {
    return tester
        .run(
            PageRank::new,
            Stream.concat(Stream.of("--columns=src,dst", "--iterations=1"), Stream.of(options))
                .toArray(String[]::new))
        .byKey()
        .keySet();
  }
}
