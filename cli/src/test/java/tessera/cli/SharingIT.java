package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.example.Labelled;
import org.example.Trapped;
import org.example.Trapped.Trap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Client;
import tessera.jobs.pagerank.PageRank;
import tessera.protocol.JobState;
import tessera.protocol.Status;

/** A nightly job and an analyst on one cluster. */
class SharingIT {
  private static final String SMALL = "generated:web?links=1K";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  private static TestCluster cluster;

  @BeforeAll
  static void up() throws Exception {
    cluster = TestCluster.withUserJar(work, 3, 3);
    grant("scheduler");
    grant("ann");
  }

  @AfterAll
  static void down() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void aLowerJobFreesItsMemoryOutlastsALeaderAndEndsWithTheSameBits() throws IOException {
    List<Object> ranking = List.of("--input", "generated:web?links=100K", "--iterations", 20);
    cluster.start("run", "pagerank", ranking, "--output", "alone").succeeds();
    long memoryBytes = cluster.client().status().workers().getFirst().processes().memoryBytes();
    List<Object> most =
        List.of("--memory", ((memoryBytes >> 20) / 5 * 3) + "m", "--min-workers", 3);
    Command analyst =
        startHeld("analyst", PageRank.class, "spread", ranking, most, List.of("--priority", -1));

    Command night = startHeld("night", Labelled.class, "count", List.of("--rounds", 10), most);

    assertThat(cluster.start("status").succeeds().out())
        .contains("giving way to night, of priority 0");
    TestCluster.kill(cluster.leader().pid());
    eventually().until(() -> job("night").state() == JobState.RECOVERING);
    assertThat(job("analyst").state()).isEqualTo(JobState.WAITING);
    assertThat(job("analyst").priority()).isEqualTo(-1);
    assertThat(job("analyst").savedRound()).isPositive();
    Files.delete(work.resolve("analyst.bait"));
    Files.delete(work.resolve("night.bait"));
    night.succeeds();
    analyst.succeeds();
    assertThat(Results.lines(work.resolve("analyst")))
        .isEqualTo(Results.lines(work.resolve("alone")));
    assertThat(Results.events(work.resolve("analyst.jsonl")))
        .extracting(Results::kind)
        .contains("continued")
        .doesNotContain("fault", "checkpoint_lost");
    cluster.up();
  }

  @Test
  void aJobIsCancelledByItsOwnerAnAdministratorOrOnPurpose() throws IOException {
    for (String name : List.of("one", "two", "three", "four")) {
      as("scheduler", "run", "counters", "--name", name, "--detach", "--min-workers", 9).succeeds();
    }

    assertThat(as("ann", "cancel", "one").exitsWith(1).err()).contains("belongs to scheduler");
    assertThat(as("ann", "status").succeeds().out())
        .containsPattern("one +waiting +0 +0 +scheduler");
    as("ann", "cancel", "one", "--any-owner").succeeds();
    cluster.start("cancel", "two").succeeds();
    grant("scheduler");
    as("scheduler", "cancel", "three").succeeds();
    try (Client ann = Client.connect(work.resolve("ann"))) {
      assertThatThrownBy(ann.job("four")::cancel).hasMessageContaining("belongs to scheduler");
      ann.anyOwner().job("four").cancel();
    }

    assertThat(Stream.of("one", "two", "three", "four"))
        .extracting(name -> cluster.client().watch(name, 0).events().getLast().get("by").orElse(""))
        .containsExactly("ann", "nodes", "scheduler", "ann");
  }

  @Test
  void aTableStaysItsOwnersThroughRepairsAndRestores() {
    List<Object> publish = List.of("run", "pagerank", "--input", SMALL, "--publish", "ranks");
    as("scheduler", publish).succeeds();
    cluster.start("backup", "ranks", "--to", "backup").succeeds();

    for (List<?> mistake :
        List.of(
            publish,
            List.of("table", "drop", "ranks"),
            List.of("table", "rollback", "ranks"),
            List.of("restore", "ranks", "--from", "backup", "--overwrite"))) {
      assertThat(as("ann", mistake).exitsWith(1).err()).contains("ranks belongs to scheduler");
    }
    as("ann", publish, "--any-owner").succeeds();
    cluster.start("restore", "ranks", "--from", "backup", "--overwrite").succeeds();
    cluster.start("restore", "copy", "--from", "backup").succeeds();

    assertThat(cluster.client().published("copy").snapshot().owner()).isEmpty();
    assertThat(as("ann", "table", "list").succeeds().out()).containsOnlyOnce("owned by scheduler");
    as("ann", "table", "drop", "ranks", "--any-owner").succeeds();
    assertThat(cluster.start("logs", cluster.leader().id()).succeeds().out())
        .contains(
            "ann replaced the table ranks, owned by scheduler", "ann dropped the table ranks");
  }

  @Test
  void pythonAndTheHttpApiHavePrioritiesAndOwners() {
    assumeTrue(Tools.hasPython(8), "needs Python");
    as("scheduler", "run", "import", "--input", SMALL, "--keep", "web").succeeds();
    String script =
        """
        import sys
        sys.path.insert(0, sys.argv[1])
        import tessera
        ann = tessera.Cluster("ann")
        ann.run("pagerank", graph="web", into="mine", name="mine", priority=-2).wait()
        try:
            ann.graph("web").drop()
        except tessera.Refused as refusal:
            print(refusal)
        print([column["owner"] for column in ann.graph("web").info()["columns"]])
        tessera.Cluster("ann", any_owner=True).graph("web").drop()
        """;

    List<String> line = List.of("python3", "-Bc", script, Markdown.ROOT + "/integrations/python");
    assertThat(Command.startProgram(work, line).succeeds().out())
        .contains("the graph web belongs to scheduler", "['ann']");
    assertThat(cluster.client().graphs()).isEmpty();
    assertThat(job("mine").priority()).isEqualTo(-2);
  }

  @Test
  void pythonReadsAGraphBesideAResultThatAnotherHasAbandoned() {
    assumeTrue(Tools.hasPython(8), "needs Python");
    String script =
        """
        import sys
        sys.path.insert(0, sys.argv[1])
        import tessera
        ann, scheduler = tessera.Cluster("ann"), tessera.Cluster("scheduler")
        ann.graph("read").load(sys.argv[2]).assign(one=1).export(publish="python-result-1-0123abcd")
        for cluster in scheduler, ann:
            value = cluster.graph("read").top("one", 1)[0][1]
            print(value, [each["owner"] for each in cluster.tables() if "python" in each["name"]])
        ann.graph("read").drop()
        """;

    List<String> line =
        List.of("python3", "-Bc", script, Markdown.ROOT + "/integrations/python", SMALL);
    assertThat(Command.startProgram(work, line).succeeds().out().lines())
        .containsExactly("1.0 ['ann']", "1.0 []");
  }

  private static void grant(String name) {
    Command.start(work, "cluster", "grant", "cluster", "--role=submit", "--output", name)
        .succeeds();
  }

  private static Command as(String name, Object... words) {
    return Command.start(
        work, Stream.concat(Stream.of(words), Stream.of("--cluster", name)).toArray());
  }

  /** Returns once the job is held in a kernel, where it stays until its bait is deleted. */
  private static Command startHeld(String name, Class<?> job, String kernel, List<?>... options)
      throws IOException {
    Path bait = Files.createFile(work.resolve(name + ".bait"));
    Command run =
        cluster.start(
            List.of("run", "--jar", "user.jar", Trapped.class.getName(), "--job", job.getName()),
            List.of("--trap", Trap.WAIT, "--kernel", kernel, "--after", 8, "--bait", bait),
            List.of("--name", name, "--output", name, "--events", name + ".jsonl"),
            List.of("--checkpoint-every", 1),
            Stream.of(options).flatMap(List::stream).toList());
    run.awaitTrap(bait);
    return run;
  }

  private static Status.Job job(String name) {
    return cluster.job(name).orElseThrow();
  }
}
