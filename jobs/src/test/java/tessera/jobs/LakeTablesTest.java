package tessera.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobTester;

/**
 * Tables that Spark wrote, against the links that Spark's SQL finds in them. See {@code
 * MakeTables}.
 */
class LakeTablesTest {
  private static final String LINKS = "--columns=url,outlinks.target";

  private final Map<String, byte[]> files = new TreeMap<>();
  private int crashRuns;

  @BeforeEach
  void unpack() throws IOException {
    try (ZipFile zip = new ZipFile("../engine/formats/src/test/tables/tables.zip")) {
      for (var entry : zip.stream().filter(each -> !each.isDirectory()).toList()) {
        files.put(entry.getName(), zip.getInputStream(entry).readAllBytes());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"iceberg2", "iceberg3", "delta"})
  void aTableHasItsCurrentRowsAndColumns(String table) {
    assertThat(rank(table, LINKS)).isEqualTo(rank(table + ".all", "--rows"));
  }

  @Test
  void orcGivesTheGraphThatParquetDoes() {
    String[] options = {
      "--columns=url,outlinks.url",
      "--where=code = 200 AND day < '2027-01-30' AND fetched < '2027-01-29 10:00:00'",
      "--latest-by=fetched",
      "--skip-if=outlinks.nofollow"
    };

    assertThat(rank("orc", options[0])).isEqualTo(rank("parquet", options[0]));
    assertThat(rank("orc", options)).isEqualTo(rank("parquet", options));
  }

  /** pyarrow wrote each row's time as {@code seen}, and its text as {@code shown}. */
  @Test
  void orcKeepsFractionsOfSecondsBefore1970() throws IOException {
    files.put(
        "times.orc",
        Files.readAllBytes(Path.of("../engine/formats/src/test/tables/early-times.orc")));

    assertThat(rank("times.orc", "--columns=src,dst", "--where=seen = shown"))
        .containsOnlyKeys("0", "1", "2", "3", "4", "5", "6");
  }

  @Test
  void watGivesTheAnchorsOfResponses() {
    String response =
        """
    {"Envelope":{"WARC-Header-Metadata":{"WARC-Type":"response","WARC-Target-URI":"http://a.com/d/p?q"},
    "Payload-Metadata":{"HTTP-Response-Metadata":{"Response-Message":{"Status":"200"},"HTML-Metadata":{"Links":[
    {"path":"A@/href","url":"../x"},{"path":"A@/href","url":"?r"},{"path":"A@/href","url":"//b.com"},
    {"path":"IMG@/src","url":"i.png"},{"path":"A@/href","url":"/ad","rel":"noopener nofollow"}]}}}}}""";
    String wat =
        Stream.of(
                response,
                response.replace("\"response", "\"request").replace("a.com", "c.com"),
                response.replace("200", "404").replace("a.com", "d.com"))
            .map(
                json ->
                    "WARC/1.0\r\nWARC-Type: metadata\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n"
                        .formatted(json.length(), json))
            .collect(Collectors.joining());
    files.put("a.warc.wat", wat.getBytes(UTF_8));
    files.put(
        "rows",
        "http://a.com/d/p?q http://a.com/x http://a.com/d/p?r http://b.com/".getBytes(UTF_8));

    assertThat(
            rank(
                "a.warc.wat",
                "--columns=url,outlinks",
                "--where=status = 200",
                "--skip-if=outlinks.nofollow"))
        .isEqualTo(rank("rows", "--rows"));
  }

  @Test
  void aDeltaTableWithoutMappedColumnsIsReadByNames() {
    assertThat(rank("delta-plain", "--columns=url,outlinks.url"))
        .isEqualTo(rank("delta-plain.all", "--rows"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"iceberg2", "iceberg3", "delta"})
  void oneCommandCleansALogAsSqlDoesThroughCrashes(String table) {
    Map<String, String> expected = rank(table + ".clean", "--rows");
    crashRuns = 4;

    assertThat(
            rank(
                table,
                LINKS,
                "--where=status = 200",
                "--normalize",
                "--latest-by=fetched",
                "--skip-if=outlinks.nofollow",
                "--distinct"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"iceberg2", "iceberg3", "delta"})
  void filesThatTheConditionRulesOutAreNotOpened(String table) {
    List<String> firstDay =
        files.keySet().stream()
            .filter(name -> name.startsWith(table + "/") && isOfFirstDay(name))
            .toList();
    firstDay.forEach(files::remove);

    assertThat(rank(table, LINKS, "--where=status = 200 AND day >= '2027-01-03' AND code IS NULL"))
        .isEqualTo(rank(table + ".some", "--rows"));
    assertThat(
            rank(
                table,
                LINKS,
                "--where=status = 200 AND fetched >= DATE '2027-01-03' AND code IS NULL"))
        .isEqualTo(rank(table + ".some", "--rows"));
    assertThatThrownBy(() -> rank(table, LINKS)).hasMessageContaining("is missing or damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"iceberg2", "iceberg3", "delta"})
  void changesAreTheRowsAddedSinceASnapshotUnlessSomeWereDeleted(String table) {
    files.put("old.jsonl", "{\"url\":\"a\",\"outlinks\":[{\"target\":\"b\"}]}\n".getBytes(UTF_8));
    files.put("old", "a b\n".getBytes(UTF_8));
    String[] changes = {LINKS, "--changes=" + table, "--changes-since=" + text(table + ".first")};
    assertThatThrownBy(() -> rank("old.jsonl", changes))
        .hasMessageContaining("has deleted or changed rows");

    // The last commit is the one that deletes.
    files.keySet().removeIf(name -> name.matches(table + "/(metadata/v8\\.|_delta_log/0+7\\.).*"));

    assertThat(rank("old.jsonl", changes))
        .isEqualTo(rank("old", "--changes=" + table + ".added", "--rows", "--no-header"));
    assertThat(rank("old.jsonl", LINKS, changes[1], "--changes-since=" + text(table + ".appended")))
        .isEqualTo(rank("old", "--no-header"));
    assertThatThrownBy(() -> rank("old.jsonl", LINKS, changes[1], "--changes-since=99"))
        .hasMessageContaining("not in the table's history");
  }

  @ParameterizedTest
  @ValueSource(strings = {"iceberg2", "delta"})
  void changesOfWhichTheConditionRulesOutEveryFileChangeNothing(String table) {
    files.put(
        "old.jsonl",
        "{\"url\":\"a\",\"day\":\"2030-01-01\",\"outlinks\":[{\"target\":\"b\"}]}\n"
            .getBytes(UTF_8));

    assertThat(rank("old.jsonl", LINKS, "--changes=" + table, "--where=day >= '2030-01-01'"))
        .isEqualTo(rank("old.jsonl", LINKS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"00000-a.metadata.json", "v8.gz.metadata.json"})
  void directoryWhoseVersionsAreNotAllNumberedOnceIsRefused(String other) {
    files.put("iceberg2/metadata/" + other, files.get("iceberg2/metadata/v7.metadata.json"));

    assertThatThrownBy(() -> rank("iceberg2", LINKS)).hasMessageContaining("its catalog names");
    assertThat(rank("iceberg2/metadata/v8.metadata.json", LINKS))
        .isEqualTo(rank("iceberg2.all", "--rows"));
  }

  @Test
  void commitThatWasNeverRenamedIsPassedOver() {
    files.put(
        "iceberg2/metadata/12345678-1111-4111-8111-11111111111a.metadata.json",
        files.get("iceberg2/metadata/v7.metadata.json"));

    assertThat(rank("iceberg2", LINKS)).isEqualTo(rank("iceberg2.all", "--rows"));
  }

  @Test
  void directoryWithTwoLogsIsRefusedUnlessOneIsNamed() {
    Map.copyOf(files)
        .forEach(
            (name, bytes) -> files.put(name.replaceFirst("^(delta|iceberg2)/", "both/"), bytes));

    assertThatThrownBy(() -> rank("both", LINKS))
        .hasMessageContainingAll("both/_delta_log", "both/metadata/*.metadata.json");
    assertThat(rank("both/_delta_log", LINKS)).isEqualTo(rank("delta.all", "--rows"));
    assertThat(rank("both/metadata/v8.metadata.json", LINKS))
        .isEqualTo(rank("iceberg2.all", "--rows"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta-plain", "delta-plain/_delta_log", "delta-pl*"})
  void outputThatHoldsAFileOfTheInputTableIsNotReplaced(String table) {
    files.remove("delta-plain.all");
    files.put("output/part-00000", "old\n".getBytes(UTF_8));
    String[] options = {"--columns=url,outlinks.url", "--overwrite"};
    assertThat(rank(table, options)).isNotEmpty();

    // A shallow clone names its files so.
    String part =
        files.keySet().stream()
            .filter(name -> name.startsWith("delta-plain/day=2027-01-01/part-00000-789c"))
            .findFirst()
            .orElseThrow();
    files.put("output/part-00001.parquet", files.remove(part));
    files.replaceAll(
        (name, bytes) ->
            name.startsWith("delta-plain/_delta_log/")
                ? new String(bytes, UTF_8)
                    .replace(
                        part.substring("delta-plain/".length()),
                        "file:/shared/output/part-00001.parquet")
                    .getBytes(UTF_8)
                : bytes);

    assertThatThrownBy(() -> rank(table, options)).hasMessageContaining("would be replaced");
  }

  /** Its files are the same whether or not the writer lived to tell the catalog. */
  @Test
  void aCommitThatNeverReachedTheCatalogIsNotRead() {
    Map<String, String> committed = rank("iceberg2/metadata/v7.metadata.json", LINKS);
    String latest = nameAsACatalogDoes();

    assertThatThrownBy(() -> rank("iceberg2", LINKS)).hasMessageContaining("its catalog names");
    assertThat(rank(latest.replace("00008", "00007"), LINKS)).isEqualTo(committed);
    assertThat(rank(latest, LINKS))
        .isEqualTo(rank("iceberg2.all", "--rows"))
        .isNotEqualTo(committed);
  }

  /** Returns the latest file of metadata. */
  private String nameAsACatalogDoes() {
    String name = "";
    for (int version = 1; version <= 8; version++) {
      name = "iceberg2/metadata/0000" + version + "-a.metadata.json";
      files.put(name, files.remove("iceberg2/metadata/v" + version + ".metadata.json"));
    }
    return name;
  }

  private boolean isOfFirstDay(String name) {
    return name.contains("day=2027-01-01")
        || files.keySet().stream()
            .filter(log -> log.matches("delta/_delta_log/.*json"))
            .flatMap(log -> text(log).lines())
            .anyMatch(
                action ->
                    action.contains(name.substring("delta/".length()))
                        && action.contains(":\"2027-01-01\""));
  }

  private String text(String name) {
    return new String(Objects.requireNonNull(files.get(name)), UTF_8);
  }

  private Map<String, String> rank(String input, String... options) {
    JobTester tester = new JobTester().crashRuns(crashRuns).workers(3);
    files.forEach(tester::file);
    return tester
        .run(
            PageRank::new,
            Stream.concat(
                    Stream.of("--input=" + input, "--ids=text", "--iterations=3"),
                    Stream.of(options))
                .toArray(String[]::new))
        .byKey();
  }
}
