package tessera.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.Job;
import tessera.api.Output;
import tessera.jobs.components.Components;
import tessera.jobs.inlinks.Inlinks;
import tessera.jobs.kmeans.KMeans;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.wordcount.WordCount;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;

/** A job's output is read by its {@code _SUCCESS}. */
class OwnOutputTest {
  private static final List<String> ODD_IDS =
      List.of(
          "Apollo 11",
          "Apollo",
          "\"Heroes\"",
          "Heroes",
          "\"a b\"",
          "\"",
          "#1",
          "% x",
          " lead",
          "trail ",
          "two  spaces",
          "a,b",
          "\\N",
          "\uFEFFmark",
          "url",
          "0.5");

  private final Map<String, byte[]> files = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"text, none", "text, gzip", "tsv, none", "tsv, zstd", "parquet, none"})
  void idsReadBackWithTheirBlanksAndQuotes(String format, String compression) {
    put("links.csv", ringOf(ODD_IDS) + linkOf("Apollo 11", "#1"));
    String links = "--input links.csv --no-header --ids text";
    String as = " --output-format " + format + " --output-compression " + compression;
    Map<String, String> ranks = run(PageRank::new, links + " --iterations 3").byKey();
    save("ranks", PageRank::new, links + " --iterations 2" + as);
    save("labels", Components::new, links + as);

    assertThat(ranks).containsOnlyKeys(ODD_IDS);
    run(PageRank::new, links + " --iterations 1 --start ranks")
        .byKey()
        .forEach(
            (id, rank) ->
                assertThat(Float.valueOf(rank)).as(id).isEqualTo(Float.valueOf(ranks.get(id))));
    assertThat(run(PageRank::new, "--ids text --input labels --columns 0,1").byKey())
        .containsOnlyKeys(ODD_IDS);
    save("seeds", PageRank::new, links + " --iterations 2 --output-format parquet");
    assertThat(run(PageRank::new, links + " --seeds ranks").lines())
        .isEqualTo(run(PageRank::new, links + " --seeds seeds").lines());
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "tsv"})
  void listsOfIdsReadBackAsRows(String format) {
    put("links.csv", ringOf(ODD_IDS) + linkOf("no inlinks", "#1") + linkOf("Apollo 11", "#1"));
    String links = "--input links.csv --no-header --ids text";
    save("inlinks", Inlinks::new, links + " --output-format " + format);

    assertThat(run(PageRank::new, "--input inlinks --rows --ids text").byKey())
        .isEqualTo(run(PageRank::new, links + " --columns 1,0").byKey());
  }

  @Test
  void onlyALineWithASpaceInAFieldHasTabs() {
    put("links.csv", ringOf(List.of("\"a\"", "b c")));

    assertThat(run(Components::new, "--input links.csv --no-header --ids text").lines())
        .containsExactly("\"a\" \"a\"", "b c\t\"a\"");
  }

  @ParameterizedTest
  @CsvSource({
    "pagerank, --input out",
    "pagerank, --input out/part-*",
    "pagerank, --input o*/*",
    "pagerank, --input links --start out",
    "pagerank, --input links --seeds out",
    "pagerank, --input links --vertices out --vertices-column 0",
    "kmeans, --input out --k 1 --columns 0..1",
    "wordcount, --input out"
  })
  void everyReaderRefusesALostOrChangedPart(String name, String options) {
    Supplier<Job> job =
        Map.<String, Supplier<Job>>of(
                "pagerank", PageRank::new, "kmeans", KMeans::new, "wordcount", WordCount::new)
            .get(name);
    saveLabels("text");
    if (options.contains("--start")) {
      save("out", PageRank::new, "--input links");
    }
    assertThat(run(job, options).lines()).isNotEmpty();

    String part = text("out/part-00001");
    edit("out/part-00001", lines -> lines.replaceFirst("[1-8]", "9"));
    assertRefused(job, options, "part-00001 has changed");
    put("out/part-00001", part.substring(0, part.indexOf('\n') + 1));
    assertRefused(job, options, "but was written with " + part.length());
    files.remove("out/part-00001");
    assertRefused(job, options, "part-00001 has been removed");
    put("out/part-00001", part);
    put("out/part-00002", part);
    assertRefused(job, options, "part-00002 was not written with the rest");
  }

  @Test
  void textWithATabInAnIdIsWrittenButReadOnlyAsLines() {
    put("links.csv", ringOf(List.of("a\tb", "c")));
    String links = "--input links.csv --no-header --ids text";
    JobTester crashing = new JobTester().workers(3).crashRuns(3);
    files.forEach(crashing::file);
    JobResult labels = crashing.run(Components::new, links.split(" "));
    labels.fileNames().forEach(name -> files.put("out/" + name, labels.file(name)));

    assertThat(labels.lines()).contains("c a\tb");
    assertRefused(PageRank::new, "--input out --ids text", "--output-format parquet");
    assertThat(run(WordCount::new, "--input out").lines()).contains("c 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --publish pairs"})
  void stringWithASpaceKeepsItsLineAndIsSplitOnlyIfAskedFor(String publish) {
    Job packing =
        (tables, _) -> {
          Output output = tables.output();
          var write =
              tables.kernel("write", own -> own.of(output).add(own.index()).add("7 0.5").endLine());
          return controller -> controller.pass(write);
        };
    save("out", () -> packing, "--output-format text" + publish);

    assertThat(text("out/part-00001")).isEqualTo("1 7 0.5\n");
    assertRefused(PageRank::new, "--input out", "--separator space");
    assertThat(run(PageRank::new, "--input out --separator space").byKey())
        .containsOnlyKeys("0", "1", "7");
  }

  @Test
  void idsThatLookLikeAHeaderAreARecord() {
    put("links.csv", linkOf("target", "source"));
    save("out", Inlinks::new, "--input links.csv --no-header --ids text");
    String part =
        files.keySet().stream()
            .filter(name -> name.contains("part-") && text(name).startsWith("source target"))
            .findFirst()
            .orElseThrow();

    assertThat(run(PageRank::new, "--ids text --max-bad-records 1 --input " + part).byKey())
        .containsOnlyKeys("source", "target");
  }

  @Test
  void onePartIsCheckedAlone() {
    saveLabels("text");
    files.remove("out/part-00001");
    assertThat(run(PageRank::new, "--input out/part-00000").lines()).isNotEmpty();
    assertThat(run(PageRank::new, "--input out/part-*0").lines()).isNotEmpty();

    edit("out/part-00000", lines -> lines.replaceFirst("[0-9]", "x"));
    assertRefused(PageRank::new, "--input out/part-00000 --max-bad-records 1", "has changed");
    assertRefused(PageRank::new, "--input out/part-00000", "has changed");
  }

  @Test
  void globNoticesAnOutputThatHasLostAllItsParts() {
    saveLabels("text");
    files.put("other/_SUCCESS", files.get("out/_SUCCESS"));

    assertRefused(PageRank::new, "--input o*/part-*", "other does not match");
  }

  @Test
  void columnOfParquetThatIsNotReadIsCheckedToo() {
    saveLabels("parquet");
    byte[] part = files.get("out/part-00000.parquet");
    part[new String(part, ISO_8859_1).lastIndexOf("essera")] = 'E';

    assertRefused(PageRank::new, "--input out --columns 0,1", "has changed");
  }

  @Test
  void centroidsAreChecked() {
    put("points", "1.5 2\n2.5 6\n");
    save("model", KMeans::new, "--input points --k 1");
    files.get("model/centroids.fvecs")[5] ^= 1;

    assertRefused(KMeans::new, "--input points --centroids model/centroids.fvecs", "has changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "dialects", "crc32c", "bytes", "files"})
  void markersOfEarlierReleasesStateTheDialectToo(String firstOmitted) {
    List<String> ids = List.of("\"Heroes\"", "\"#1\"", "#top", "a ");
    put("odd.csv", ringOf(ids));
    put("all.csv", ringOf(ids) + ringOf(List.of("a", "Heroes", "#1", "top")));
    String odd = "--input odd.csv --no-header --ids text --output-format tsv";
    String all = "--input all.csv --no-header --ids text";
    save("labels", Components::new, odd);
    save("ranks", PageRank::new, odd);
    for (String marker : List.of("labels/_SUCCESS", "ranks/_SUCCESS")) {
      edit(marker, json -> json.replaceFirst(",\"" + firstOmitted + "\".*}", "}"));
    }
    String eachPart =
        files.keySet().stream()
            .filter(name -> name.startsWith("labels/part-"))
            .collect(joining(" --input "));

    for (String input : List.of("labels", "labels/part-*", eachPart)) {
      assertThat(run(PageRank::new, "--ids text --input " + input).byKey()).containsOnlyKeys(ids);
    }
    assertThat(run(PageRank::new, all + " --seeds ranks/part-*").byKey())
        .allSatisfy(
            (id, rank) -> assertThat(Double.parseDouble(rank) > 0).isEqualTo(ids.contains(id)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{\"name\": \"org.apache.hadoop.fs.s3a.commit.files.SuccessData/1\"}"})
  void markerOfAnotherProgramStatesNothing(String marker) {
    put("out/_SUCCESS", marker);
    put("out/part-00000", "# links\n1 2\n");

    assertThat(run(PageRank::new, "--input out").byKey()).containsOnlyKeys("1", "2");
  }

  @Test
  void damagedMarkerIsRefused() {
    saveLabels("text");
    edit("out/_SUCCESS", json -> json.substring(0, json.length() / 2));

    assertRefused(PageRank::new, "--input out", "_SUCCESS: damaged");
  }

  private void saveLabels(String format) {
    put("links", IntStream.range(10, 28).mapToObj(id -> id + " 1\n").collect(joining()));
    save("out", Components::new, "--input links --output-format " + format);
  }

  private static String ringOf(List<String> ids) {
    return IntStream.range(0, ids.size())
        .mapToObj(at -> linkOf(ids.get(at), ids.get((at + 1) % ids.size())))
        .collect(joining());
  }

  private static String linkOf(String source, String target) {
    return "\"%s\",\"%s\"\n".formatted(source.replace("\"", "\"\""), target.replace("\"", "\"\""));
  }

  private void put(String name, String text) {
    files.put(name, text.getBytes(UTF_8));
  }

  private String text(String name) {
    return new String(files.get(name), UTF_8);
  }

  private void edit(String name, UnaryOperator<String> change) {
    put(name, change.apply(text(name)));
  }

  private void save(String directory, Supplier<Job> job, String options) {
    JobResult result = run(job, options);
    result.fileNames().forEach(name -> files.put(directory + "/" + name, result.file(name)));
  }

  private JobResult run(Supplier<Job> job, String options) {
    JobTester tester = new JobTester().crashRuns(0).workers(2).partitions(2);
    files.forEach(tester::file);
    return tester.run(job, options.split(" "));
  }

  private void assertRefused(Supplier<Job> job, String options, String cause) {
    assertThatThrownBy(() -> run(job, options))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }
}
