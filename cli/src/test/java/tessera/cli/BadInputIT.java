package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.net.cluster.ClusterDirectory;

/** Each mistake gets exit status 2 and one line that names it, and leaves nothing behind. */
class BadInputIT {
  @TempDir Path work;

  @BeforeEach
  void writeInputs() throws IOException {
    Files.writeString(work.resolve("good"), "1 2\n2 3\n");
    Files.writeString(work.resolve("malformed"), "# links\n1 2\n17 abc\n2 3\n");
    Files.writeString(work.resolve("blank"), "");
    Files.writeString(work.resolve("comments"), "# nothing\n\n");
    Files.createDirectory(work.resolve("hollow"));
    ClusterDirectory.createLocal(work.resolve("one"), 1, "");
    Files.writeString(Files.createDirectory(work.resolve("occupied")).resolve("mine"), "keep");
  }

  @Test
  void helpBeforeACommandIsNoMistake() throws IOException {
    assertThat(Command.start(work, "help", "logs").exitsWith(0).out())
        .startsWith("Usage: tessera logs");
  }

  @Test
  void clusterUpLeavesAUsersDirectoryAsItIs() throws IOException {
    Command.start(work, "cluster", "up", "occupied", "--workers", 1).exitsWith(2);
    assertThat(Results.names(work.resolve("occupied"))).containsExactly("mine");
  }

  @Test
  void anInputThatIsTheOutputUnderAnotherMountIsRefused() throws IOException {
    String mount = "mount --bind data hollow";
    Files.copy(
        work.resolve("good"), Files.createDirectory(work.resolve("data")).resolve("part-00000"));
    Files.createFile(work.resolve("data/_SUCCESS"));
    List<String> probe = List.of("bash", "-c", "unshare -rm " + mount);
    assumeTrue(Command.startProgram(work, probe).status() == 0, "needs a mount namespace");
    String run =
        " && bash \"$0\"/tessera run pagerank --input hollow --output data --overwrite --workers 1";

    Command.startProgram(
            work, List.of("unshare", "-rm", "bash", "-c", mount + run, Command.HOME.toString()))
        .exitsWith(2);

    assertThat(work.resolve("data/part-00000")).hasSameTextualContentAs(work.resolve("good"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"crawl", "crawl/day", "crawl/day/part-00000"})
  void anInputThatIsTheOutputThroughAMountTableIsRefused(String input) throws IOException {
    Path part = Files.createDirectories(work.resolve("crawl/day")).resolve("part-00000");
    Files.copy(work.resolve("good"), part);
    Files.createFile(part.resolveSibling("_SUCCESS"));
    Files.writeString(
        work.resolve("hollow/core-site.xml"),
        "<configuration><property><name>fs.viewfs.mounttable.site.linkFallback</name><value>file://%s</value></property></configuration>"
            .formatted(work));
    String run =
        "HADOOP_CONF_DIR=$PWD/hollow bash \"$0\"/tessera run pagerank --input viewfs://site/$1"
            + " --output crawl/day --overwrite --workers 1";

    Command refused =
        Command.startProgram(work, List.of("bash", "-c", run, Command.HOME.toString(), input));

    assertThat(refused.exitsWith(2).err()).contains("would be replaced");
    assertThat(part).hasSameTextualContentAs(work.resolve("good"));
  }

  @Test
  void anOutputBelowASavedGraphIsNoMistake() {
    Command.start(work, "run", "import", "--input=good", "--output=graph", "--workers=1")
        .succeeds();
    List<String> rank = List.of("run", "pagerank", "--input=graph", "--workers=1", "--overwrite");

    Command.start(work, rank, "--output=graph/ranks").succeeds();
    Command.start(work, rank, "--output=graph/ranks").succeeds();
    Command.start(work, rank, "--output=graph").exitsWith(2);
  }

  /** A worker's JVM says a few things of its own first. */
  @Test
  void aWorkerDoesNotJoinWithAnAddressThatNobodyCanDial() {
    Command worker =
        Command.start(work, "worker", "--cluster", "one", "--state", "out", "--advertise", "a:1");

    assertThat(worker.exitsWith(2).err()).contains("--advertise", "no port");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          run pagerank --input malformed --output out --workers 2    | malformed:3:
          run pagerank --input missing --output out --workers 1      | missing
          run pagerank --input blank --output out --workers 1        | blank
          run pagerank --input hollow --output out --workers 1       | hollow
          run pagerank --input comments --output out --workers 1     | comments: holds no links
          run components --input comments --output out --workers 2   | comments: holds no links
          run pagerank --input good --output occupied --workers 1    | --overwrite
          run pagerank --input good --output out --iteration 3       | did you mean --iterations?
          run pagerank --input good --output out --damping -1        | --damping
          run pagerank --input good --output out --workers 0         | --workers
          run pagerank --input good --output out --workers 2B        | 1 to 1000 workers
          run pagerank --input good --output out --threads 2B        | --threads
          run pagerank --input good --output out --detach            | --cluster
          run pagerank --input good --output out --cluster hollow    | not a cluster directory
          run pagerank --output out                                  | --input
          run pagerang --input good --output out                     | no job is named pagerang
          run org.example.Labelled                                   | --jar FILE CLASS
          run --jar missing org.example.Labelled                     | missing
          run --jar good org.example.Labelled                        | jar
          plan --jar blank pagerank --input good                     | missing, empty
          generate graph --shape ring --links 10 --output out        | crawl or sites
          generate graph --shape web --links 10 --output occupied    | not empty
          generate graph --shape web --links 9 --output out --part 2/2 | I/N
          statsu                                                     | did you mean status?
          status                                                     | --cluster
          cluster down hollow                                        | not a cluster directory
          cluster init out --controllers a:1 --zookeeper z:1/root/   | z:1/root/
          cluster init occupied --controllers a:1                    | holds mine
          run pagerank --input -hello --output out --workers 1       | -hello: no such file
          run pagerank --input -h --output out --workers 1           | -h: no such file
          controller --cluster one --state out --id 60000            | ids 0 to 0
          controller --cluster one --state out --id 0 --listen a:1   | --listen
          """)
  void isRefused(String line, String named) throws IOException {
    Command command = Command.start(work, (Object[]) line.split(" ")).exitsWith(2);

    assertThat(command.err().lines())
        .singleElement()
        .asString()
        .startsWith("tessera: ")
        .contains(named);
    assertThat(command.out()).isEmpty();
    assertThat(Results.names(work.resolve("out"))).isEmpty();
    assertThat(Results.names(work.resolve("occupied"))).containsExactly("mine");
    assertThat(Results.names(work)).noneMatch(name -> name.contains("tessera"));
    assertThat(Results.processesUsing(work)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2, table get ranks -h",
    "2, table get ranks --help",
    "2, table update counters counts 7 -h",
    "2, cluster revoke directory -h",
    "2, run bfs --ids text --source --help --input good",
    "0, table get --help",
    "0, help table get",
    "0, run bfs --help",
    "0, run bfs --source 1 --help",
  })
  void helpSucceedsOnlyWhereNoValueCouldStand(int status, String line) throws IOException {
    Command command = Command.start(work, (Object[]) line.split(" ")).exitsWith(status);

    assertThat(status == 0 ? command.out() : command.err()).contains("Usage:");
    assertThat(status == 0 ? command.err() : command.out()).isEmpty();
  }
}
