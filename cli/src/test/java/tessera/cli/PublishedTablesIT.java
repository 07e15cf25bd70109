package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cli.Command.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.Row;
import tessera.client.Client;
import tessera.client.PublishedTable;
import tessera.client.RequestException;
import tessera.client.TableSnapshot;
import tessera.protocol.Status;

/**
 * Published tables, through the command line and the Java client, on one cluster of real processes.
 */
class PublishedTablesIT {
  private static final String GRAPH = "generated:web?links=100K&seed=7";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  private static TestCluster cluster;

  @BeforeAll
  static void up() throws IOException {
    cluster = new TestCluster(work, 3, 1);
  }

  @AfterAll
  static void down() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void tableHasTheJobsOutputAfterARestartWithTwoEmptyDisks() throws IOException {
    cluster
        .start("run", "pagerank", "--input", GRAPH, "--publish", "ranks", "--output", "out")
        .succeeds();
    List<String> lines = Results.lines(work.resolve("out"));
    List<Status.Worker> workers = cluster.client().status().workers();

    cluster.killEverything();
    eventually().until(() -> Results.processesUsing(work).isEmpty());
    for (Status.Worker worker : workers.subList(0, 2)) {
      try (Stream<Path> files = Files.walk(Path.of(worker.stateDirectory(), "checkpoint-files"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Files.delete(file);
        }
      }
    }
    cluster.up();

    cluster.start("table", "export", "ranks", "--output", "exported").succeeds();
    assertThat(Results.lines(work.resolve("exported"))).isEqualTo(lines);
    PublishedTable ranks = cluster.client().published("ranks");
    List<String> ids = lines.stream().map(line -> line.split(" ")[0]).toList();
    assertThat(Client.await(ranks.getAll(ids)).stream().map(row -> row.orElseThrow().toString()))
        .isEqualTo(lines);
    assertThat(Client.await(ranks.getAll(List.of("-1", "text", "99999999"))))
        .containsOnly(Optional.empty());
    List<String> byRank =
        lines.stream()
            .sorted(
                Comparator.comparingDouble((String line) -> -Double.parseDouble(line.split(" ")[1]))
                    .thenComparingLong(line -> Long.parseLong(line.split(" ")[0])))
            .toList();
    // More than the shards keep ready, and more than there are.
    for (int count : new int[] {2000, 3500, lines.size() + 1}) {
      assertThat(ranks.top(count).stream().map(Row::toString))
          .isEqualTo(byRank.subList(0, Math.min(count, lines.size())));
    }
    assertThat(cluster.start("table", "top", "ranks", 3).succeeds().out().lines())
        .isEqualTo(byRank.subList(0, 3));
  }

  @Test
  void snapshotKeepsItsVersionWhileTheNameMovesOnAndIsDropped() throws IOException {
    Files.writeString(work.resolve("monday"), "a.org/x b.org/y\n");
    Files.writeString(work.resolve("tuesday"), "b.org/y c.org/z\n");
    rankUrls("monday");
    PublishedTable urls = cluster.client().published("urls");
    TableSnapshot monday = urls.snapshot();
    assertThat(Client.await(urls.get("a.org/x"))).isPresent();

    assertThat(rankUrls("tuesday").err()).contains("1 of 2 pages are new");

    assertThat(Client.await(urls.get("a.org/x"))).isEmpty();
    assertThat(Client.await(monday.get("a.org/x"))).isPresent();
    Command.start(work, "cluster", "grant", "cluster", "--role", "read", "--output", "reader")
        .succeeds();
    assertThat(asReader("get", "urls", "c.org/z").succeeds().out())
        .isEqualTo(Client.await(urls.get("c.org/z")).orElseThrow().getDouble(1) + "\n");
    JsonNode listed = Results.json(asReader("list", "--json").succeeds().out());
    assertThat(listed.findValuesAsText("name")).contains("urls");
    assertThat(asReader("drop", "urls").exitsWith(1).err()).contains("permission denied");

    cluster.start("table", "drop", "urls").succeeds();

    assertThatThrownBy(() -> Client.await(urls.get("c.org/z")))
        .isInstanceOf(RequestException.class)
        .hasMessageContaining("no published table named urls");
  }

  @Test
  void exportHasTheColumnNamesThatTheJobDeclared() throws IOException {
    Files.writeString(work.resolve("text"), "a b a\n");
    cluster.start("run", "wordcount", "--input=text", "--publish=words").succeeds();

    cluster
        .start("table", "export", "words", "--output=words", "--output-format=parquet")
        .succeeds();

    cluster
        .start("run", "wordcount", "--input=words", "--columns=word", "--output=again")
        .succeeds();
    assertThat(Results.lines(work.resolve("again"))).containsExactlyInAnyOrder("a 1", "b 1");
    assertThat(cluster.client().published("words").snapshot().files()).isEmpty();
  }

  private static Command rankUrls(String input) {
    List<String> table = List.of("--start-table", "urls", "--publish", "urls");
    return cluster.start("run", "pagerank", "--ids", "text", "--input", input, table).succeeds();
  }

  private static Command asReader(String... words) {
    return Command.start(work, "table", List.of(words), "--cluster", "reader");
  }
}
