package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Status;

/** A night on a kept graph, through the command line, while real processes are killed. */
class KeptGraphsIT {
  private static final List<String> LINKS = List.of("--input", "generated:web?links=300K&seed=7");
  private static final List<String> CHANGES = List.of("--changes", "changes.txt");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  private int commands;

  @Test
  void killsDuringEachChangeLeaveTheGraphAndItsColumnsWhole() throws IOException {
    Files.writeString(work.resolve("changes.txt"), "5 900000001\n");
    Files.writeString(work.resolve("spam.csv"), "spam,id\n0.5,900000001\n");
    try (TestCluster cluster = new TestCluster(work, 3, 1)) {
      runAndKill(cluster, "run", "import", LINKS, "--keep", "web");
      runAndKill(cluster, "run", "pagerank", "--graph", "web", "--into", "pr");
      runAndKill(cluster, "run", "import", "--graph", "web", CHANGES);
      cluster
          .start("graph", "load", "web", "--input", "spam.csv", "--header", "--columns", "id,spam")
          .succeeds();
      cluster.start("backup", "web", "--to", "backup").succeeds();

      Command.start(work, "cluster", "grant", "cluster", "--output", "reader", "--role", "read")
          .succeeds();
      assertThat(
              Command.start(work, "graph", "list", "--json", "--cluster", "reader")
                  .succeeds()
                  .out())
          .contains("\"name\":\"spam\",\"type\":\"double\"");
      assertThat(
              Command.start(work, "graph", "get", "web", "5", "--cluster", "reader")
                  .succeeds()
                  .out())
          .matches("id 5\npr \\S+\nspam 0.0\n-> 900000001\n");
      assertThat(
              Command.start(work, "graph", "drop", "web", "--cluster", "reader").exitsWith(1).err())
          .contains("needs the role submit");

      Status status = cluster.client().status();
      List<Long> nodes =
          Stream.concat(
                  status.controllers().stream().map(Status.ControllerInfo::pid),
                  status.workers().stream().map(Status.Worker::pid))
              .toList();
      var dropped =
          cluster
              .client()
              .send(
                  new Request.DropKept("web", cluster.client().kept("web").versionsOf(_ -> true)));
      restart(cluster, nodes);
      assertThat(dropped.join()).isInstanceOf(Reply.Accepted.class);
      assertThat(cluster.client().graphs()).isEmpty();

      cluster.start("restore", "copy", "--from", "backup").succeeds();
      cluster.start("graph", "export", "copy", "--output", "exported").succeeds();
      cluster.start("run", "pagerank", LINKS, "--output", "ranks").succeeds();
      cluster.start("run", "pagerank", LINKS, CHANGES, "--output", "changed").succeeds();
      cluster.start("run", "pagerank", "--graph", "copy", "--output", "kept").succeeds();
    }

    List<String> changed = Results.lines(work.resolve("changed"));
    assertThat(Results.lines(work.resolve("kept"))).isEqualTo(changed);
    Map<String, String> ranks =
        Results.lines(work.resolve("ranks")).stream()
            .collect(Collectors.toMap(KeptGraphsIT::idOf, line -> line + " 0.0"));
    assertThat(Results.lines(work.resolve("exported")))
        .isEqualTo(
            changed.stream()
                .map(line -> ranks.getOrDefault(idOf(line), "900000001 0.0 0.5"))
                .toList());
  }

  /**
   * Kills a worker as soon as the job has loaded, which is when an import begins to keep its graph.
   */
  private void runAndKill(TestCluster cluster, Object... words) {
    Path events = work.resolve("events-" + commands);
    long victim = cluster.client().status().workers().get(commands++).pid();
    Command job =
        cluster.start(Stream.concat(Stream.of(words), Stream.of("--events", events)).toArray());
    eventually().until(() -> Command.read(events).contains("loaded") || !job.process().isAlive());
    TestCluster.kill(victim);
    eventually().until(() -> ProcessHandle.of(victim).isEmpty());
    cluster.up();
    job.succeeds();
  }

  private void restart(TestCluster cluster, List<Long> nodes) {
    nodes.forEach(TestCluster::kill);
    eventually().until(() -> Results.processesUsing(work).isEmpty());
    cluster.up();
  }

  private static String idOf(String line) {
    return line.substring(0, line.indexOf(' '));
  }
}
