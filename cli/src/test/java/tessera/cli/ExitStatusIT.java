package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.formats.Storage;

/** Commands succeed only if they did their work, and lose nothing if not. */
class ExitStatusIT {
  @TempDir Path work;
  private TestCluster cluster;

  @BeforeEach
  void up() throws IOException {
    cluster = new TestCluster(work, 1, 1);
    Files.writeString(work.resolve("links"), "1 2\n");
  }

  @AfterEach
  void down() {
    cluster.close();
  }

  @Test
  void rowsThatCannotBeWrittenFailTheCommand() throws IOException {
    Files.writeString(work.resolve("urls.csv"), "a,\"spam 0.99\nb\"\n");
    cluster
        .start("run", "pagerank", "--ids=text", "--input=urls.csv", "--no-header", "--publish=urls")
        .succeeds();

    assertThat(cluster.start("table", "export", "urls", "--output=out").exitsWith(2).err())
        .contains("line break");
    assertThat(cluster.start("table", "top", "urls", 2).exitsWith(2).err()).contains("line break");
    assertThat(Results.names(work.resolve("out"))).isEmpty();

    assumeTrue(Files.exists(Path.of("/dev/full")), "needs /dev/full");
    String get = "bash \"$0\"/tessera table get urls a --cluster cluster >/dev/full";
    Command.startProgram(work, List.of("bash", "-c", get, Command.HOME.toString())).exitsWith(1);
  }

  @Test
  void attachFindsItsJobFromAnyDirectoryAndFailsOnceItsTableIsLost() throws IOException {
    Path first = work.resolve("first");
    Path second = work.resolve("second");
    Files.createDirectories(first.resolve("ranks"));
    Files.createDirectories(second.resolve("ranks"));
    night(first).succeeds();
    long version = cluster.client().published("ranks").snapshot().version();

    night(second).succeeds();
    assertThat(cluster.client().published("ranks").snapshot().version()).isEqualTo(version);

    Command.start(work, "cluster", "down", "cluster").succeeds();
    Storage.files().delete(work.resolve("cluster/worker-0").toString());
    cluster.up();
    eventually().until(() -> cluster.client().publishedTables().getFirst().copies() == 0);
    assertThat(night(first).exitsWith(1).err()).contains("no copy");
  }

  @Test
  void anExportWhoseCommitFailsKeepsItsFiles() throws Exception {
    night(work).succeeds();
    Path out = work.resolve("out");
    long worker = cluster.client().status().workers().getFirst().pid();
    HeldCommit commit = new HeldCommit(out);
    Command.pause(worker);
    Command export = cluster.start("table", "export", "ranks", "--output=out", "--overwrite");
    commit.set();
    Command.resume(worker);
    commit.awaitBegun();

    // The commit fails at this, whether it finds it in the way, or cannot move a file over it.
    Files.createDirectories(out.resolve("part-00000/inner"));
    commit.release();
    assertThat(export.status()).isNotZero();
    Storage.files().delete(out.resolve("part-00000").toString());

    try (Stream<Path> files = Files.walk(out)) {
      assertThat(files.map(Path::toString))
          .anyMatch(name -> name.matches(".*/_staging-.*/part-.*"));
    }
  }

  /** The systemd units never start a node again that has exited with 2. */
  @Test
  void aDashboardPortThatIsInUseIsNoBadInput() throws IOException {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      String dashboard = "--dashboard=127.0.0.1:" + taken.getLocalPort();

      assertThat(cluster.start("controller", "--id=0", "--state=c", dashboard).exitsWith(1).err())
          .contains("--dashboard: cannot listen");
    }
  }

  @Test
  void revokingADirectoryRevokesAllThatItHasHeld() {
    List<String> grant = List.of("cluster", "grant", "cluster", "--role=read", "--output=billing");
    List<Long> serials =
        Stream.generate(() -> Command.start(work, grant).succeeds().out().strip())
            .limit(3)
            .map(HexFormat::fromHexDigitsToLong)
            .toList();

    Command.start(work, "cluster", "revoke", "cluster", "billing/").succeeds();

    assertThat(cluster.client().revoked()).containsExactlyInAnyOrderElementsOf(serials);
  }

  @Test
  void aWordThatIsADirectoryAndItsEarlierNameMeansBoth() {
    List<String> grant = List.of("cluster", "grant", "cluster", "--role=read", "--output=billing");
    Command.start(work, grant).succeeds();
    Command.start(work, grant, "--name=renamed").succeeds();

    Command.start(work, "cluster", "revoke", "cluster", "billing").succeeds();

    assertThat(cluster.client().revoked()).hasSize(2);
  }

  @Test
  void revokingADirectoryOfAnEarlierReleaseShutsOutNoNamesake() throws IOException {
    List<String> grant = List.of("cluster", "grant", "cluster", "--role=read", "--output");
    String other = Command.start(work, grant, "alice/prod").succeeds().out().strip();
    String own = Command.start(work, grant, "bob/prod").succeeds().out().strip();
    Files.delete(work.resolve("bob/prod/replaced").resolve(own));
    Files.delete(work.resolve("bob/prod/replaced/granted-at"));
    Files.delete(work.resolve("bob/prod/replaced"));

    Command revoke = Command.start(work, "cluster", "revoke", "cluster", "bob/prod");

    assertThat(revoke.exitsWith(1).err()).contains("may also have held " + other);
    assertThat(cluster.client().revoked())
        .hasSize(1)
        .doesNotContain(HexFormat.fromHexDigitsToLong(other));
  }

  private Command night(Path directory) {
    return Command.start(
        directory,
        List.of("run", "pagerank", "--input", work.resolve("links"), "--publish", "ranks"),
        List.of("--name", "night", "--attach", "--cluster", work.resolve("cluster")));
  }
}
