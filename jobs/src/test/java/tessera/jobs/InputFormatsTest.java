package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jgrapht.Graphs;
import org.jgrapht.alg.connectivity.ConnectivityInspector;
import org.jgrapht.graph.DefaultEdge;
import org.jgrapht.graph.Pseudograph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.formats.Storage;
import tessera.jobs.bfs.BreadthFirstSearch;
import tessera.jobs.cdlp.LabelPropagation;
import tessera.jobs.components.Components;
import tessera.jobs.dedup.Dedup;
import tessera.jobs.lcc.ClusteringCoefficient;
import tessera.jobs.pagerank.PageRank;
import tessera.jobs.paths.Paths;
import tessera.testkit.JobResult;
import tessera.testkit.JobTester;
import tessera.testkit.TesseraExtension;

/** Whole jobs on signed ids and bad records. The tester repeats each run with crashes. */
@ExtendWith(TesseraExtension.class)
class InputFormatsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void componentsOfSignedIdsAreLabelledByTheirSmallestSignedId(int partitions, JobTester tester)
      throws IOException {
    Random random = new Random(partitions);
    long[] ids = random.longs(500).toArray();
    long[] ends = random.ints(700, 0, ids.length).mapToLong(i -> ids[i]).toArray();
    var graph = new Pseudograph<Long, DefaultEdge>(DefaultEdge.class);
    for (int i = 0; i < ends.length; i += 2) {
      Graphs.addEdgeWithVertices(graph, ends[i], ends[i + 1]);
    }
    graph.addVertex(Long.MIN_VALUE);
    Map<String, String> expected = new HashMap<>();
    for (Set<Long> component : new ConnectivityInspector<>(graph).connectedSets()) {
      component.forEach(id -> expected.put(id.toString(), Collections.min(component).toString()));
    }
    JobResult result =
        tester
            .partitions(partitions)
            .file("edges", parquet(Row.Type.INT64, ends))
            .file("more", Long.MIN_VALUE + "\n")
            .run(Components::new, "--input=edges", "--columns=0,1", "--vertices=more");
    assertThat(result.byKey()).isEqualTo(expected);
  }

  @Test
  void optionsAndEarlierResultsTakeSignedIds(JobTester tester) throws IOException {
    tester.crashRuns(0).file("edges", parquet(Row.Type.INT32, -5, 3, 3, -7));
    assertThat(tester.run(Paths::new, "--input=edges", "--columns=0,1", "--source", "-5").lines())
        .containsExactlyInAnyOrder("-5 0.0", "3 1.0", "-7 2.0");
    tester.file("start", "-5 0.5\n3 0.125\n-7 0.375\n");
    JobResult ranks =
        tester.run(
            PageRank::new,
            "--input=edges",
            "--columns=0,1",
            "--start=start",
            "--damping=1",
            "--iterations=1");
    assertThat(ranks.byKey()).containsEntry("3", "0.625").containsKeys("-5", "-7");
  }

  @Test
  void graphalyticsJobsTakeSignedIds(JobTester tester) throws IOException {
    tester.crashRuns(0).file("edges", parquet(Row.Type.INT64, -5, 3, 3, 7, 7, -5));
    assertThat(
            tester
                .run(LabelPropagation::new, "--input=edges", "--columns=0,1", "--iterations=1")
                .lines())
        .containsExactlyInAnyOrder("-5 3", "3 -5", "7 -5");
    assertThat(
            tester
                .run(BreadthFirstSearch::new, "--input=edges", "--columns=0,1", "--source=-5")
                .lines())
        .containsExactlyInAnyOrder("-5 0", "3 1", "7 2");
    assertThat(tester.run(ClusteringCoefficient::new, "--input=edges", "--columns=0,1").lines())
        .containsExactlyInAnyOrder("-5 0.5", "3 0.5", "7 0.5");
  }

  @Test
  void idsThatNoOneTypeHoldsAreRefused(JobTester tester) throws IOException {
    tester.file("edges/signed", parquet(Row.Type.INT64, -1, 2));
    tester.file("edges/unsigned", parquet(Row.Type.UINT64, -1, 2));
    assertThatThrownBy(() -> tester.run(Components::new, "--input=edges", "--columns=0,1"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("signed has negative ids", "unsigned has ids of 2^63");
    tester.file("text", "1 2\n").file("vertices", "-1\n");
    assertThatThrownBy(() -> tester.run(Components::new, "--input=text", "--vertices=vertices"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("vertices has negative ids");
  }

  @Test
  void badRecordsAreCountedOverAllFilesAndShown(JobTester tester) {
    String good =
        IntStream.range(0, 99).mapToObj(i -> i + "," + i / 2 + "\n").collect(Collectors.joining());
    for (int day = 0; day < 5; day++) {
      tester.file("crawl/day=" + day + "/edges.csv", "from,to\noops" + day + ",1\n" + good);
    }
    JobResult result =
        tester.run(Components::new, "--input=crawl/day=*/", "--header", "--max-bad-records=5");
    assertThat(result.lines()).hasSize(99);
    assertThat(result.notes()).hasSize(7).contains("Skipped 5 bad records:");
    assertThat(result.notes().getLast()).contains("day=4/edges.csv: byte 8", "\"oops4,1\"");
    assertThatThrownBy(
            () -> tester.run(Components::new, "--input=crawl", "--header", "--max-bad-records=4"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("has 5 bad records, and --max-bad-records allows 4");
  }

  @Test
  void dedupTakesUnsignedIdsBeyondTheSignedOnlyAsText(JobTester tester) throws Exception {
    tester.crashRuns(0).file("texts", parquet(Row.Type.UINT64, -1, 2));
    assertThatThrownBy(() -> tester.run(Dedup::new, "--input=texts", "--columns=0,1"))
        .hasMessageContaining("--ids text");
    assertThat(tester.run(Dedup::new, "--input=texts", "--columns=0,1", "--ids=text").lines())
        .containsExactly("18446744073709551615 18446744073709551615");
  }

  @Test
  void listedNameThatTheOutputCannotHoldIsRefusedByTheLoad(JobTester tester) {
    tester
        .crashRuns(0)
        .file(
            "host/vertices/part-0.txt",
            "0\tcom.a\n1\tcom.m\u00f6bel\n".getBytes(StandardCharsets.ISO_8859_1))
        .file("host/edges/part-0.txt", "0\t1\n");
    assertThatThrownBy(() -> tester.run(Components::new, "--input=host", "--output-format=parquet"))
        .hasMessageContainingAll("vertices/part-0.txt", "UTF-8");
  }

  @Test
  void commonCrawlsLayoutGivesHostNamesInTheOutput(JobTester tester) {
    // Chains of 100 hosts, and a last host with no edges.
    Map<String, String> expected = new HashMap<>();
    StringBuilder[] vertices = {new StringBuilder(), new StringBuilder()};
    StringBuilder edges = new StringBuilder();
    for (int host = 0; host <= 300; host++) {
      vertices[host / 200].append(host + "\tcom.host" + host + "\t7\n");
      edges.append(host % 100 == 0 ? "" : host - 1 + "\t" + host + "\n");
      expected.put("com.host" + host, "com.host" + host / 100 * 100);
    }
    tester
        .file("host/vertices/part-0.txt", vertices[0].toString())
        .file("host/vertices/part-1.txt", vertices[1].toString())
        .file("host/edges/part-0.txt", edges.toString())
        .file("host/cc-main-host.stats", "not a part of the graph");
    assertThat(tester.run(Components::new, "--input=host").byKey()).isEqualTo(expected);

    tester.crashRuns(0);
    assertThat(tester.run(Components::new, "--input=host", "--ids=text").byKey())
        .isEqualTo(expected);
    JobResult distances =
        tester.run(
            Paths::new, "--input=host/edges", "--vertices=host/vertices", "--source=com.host290");
    assertThat(distances.byKey())
        .hasSize(301)
        .containsEntry("com.host299", "9.0")
        .containsEntry("com.host300", "Infinity");
  }

  @ParameterizedTest
  @CsvSource({"2 org.c, has no name for the vertex 1", "0 org.c, names the vertex 0 twice"})
  void everyVertexNeedsExactlyOneName(String line, String message, JobTester tester) {
    tester.partitions(1).file("cc/domain-edges.txt", "0 1\n");
    tester.file("cc/domain-vertices.txt", "0 org.a\n" + line);
    assertThatThrownBy(() -> tester.run(Components::new, "--input=cc"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  /** Two columns, given row by row. */
  static byte[] parquet(Row.Type type, long... ids) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    ColumnFormat.Encoder rows =
        Storage.output().parquet().begin(file, List.of(type, type), List.of(), false);
    for (int i = 0; i < ids.length; i += 2) {
      rows.add(new long[] {ids[i], ids[i + 1]}, new byte[0], 2);
    }
    rows.finish();
    return file.toByteArray();
  }
}
