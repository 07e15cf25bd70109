package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.ProtocolClient;
import tessera.net.cluster.ClusterDirectory;

/**
 * Opens a cluster that 05501d78 left while one of its three controllers was down, so that a worker
 * had the third copy of its records. {@code src/test/saved-state/witness/regenerate} made it.
 */
class WitnessUpgradeIT {
  private static final Path ARCHIVE =
      Path.of("src/test/saved-state/witness/cluster.zip").toAbsolutePath();

  @TempDir Path work;

  /** The saved cluster gets new credentials and free ports. */
  @BeforeEach
  void unpack() throws IOException {
    ClusterDirectory fresh = ClusterDirectory.createLocal(work.resolve("cluster"), 3, "");
    Tools.run("jar", "--extract", "--file", ARCHIVE, "--dir", work);
    Path file = work.resolve("cluster/cluster.properties");
    String settings = Files.readString(file);
    for (int id = 0; id < 3; id++) {
      String key = "controller." + id + "=";
      settings = settings.replaceFirst(key + ".*", key + fresh.portsOf(id));
    }
    Files.writeString(file, settings);
    assertThat(copies()).isNotEmpty();
  }

  @AfterEach
  void stop() {
    Results.processesUsing(work).forEach(ProcessHandle::destroyForcibly);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyUpdateAndJarIsKept(boolean onlyTheWitnessHasThem) throws IOException {
    if (onlyTheWitnessHasThem) {
      loseTheControllersThatWereUp();
    }
    try (TestCluster cluster = new TestCluster(work, 3, 3)) {
      checkUpdates(cluster.client());
      eventually().until(() -> copies().isEmpty());
      assertThat(cluster.client().status().survivesLostDisks()).isEqualTo(Optional.of(2));

      cluster.killEverything();
      cluster.up();
      checkUpdates(cluster.client());
    }
  }

  @Test
  void clusterCanGrowAsItIsUpgraded() throws IOException {
    loseTheControllersThatWereUp();
    Command.start(work, "cluster", "grow", "cluster").succeeds();
    try (TestCluster cluster = new TestCluster(work, 3, 5)) {
      checkUpdates(cluster.client());
    }
  }

  @Test
  void leaderWaitsForTheWitnessAndNamesIt() throws IOException {
    loseTheControllersThatWereUp();
    for (int id = 0; id < 3; id++) {
      start("controller", "--id", id, "--state", "cluster/controller-" + id);
    }
    List<Path> witnesses = copies().stream().map(at -> at.getParent().getParent()).toList();
    IntStream.range(0, 3)
        .mapToObj(id -> work.resolve("cluster/worker-" + id))
        .filter(state -> !witnesses.contains(state))
        .forEach(state -> start("worker", "--threads", 1, "--state", state));

    Command read = start("table", "get", "counters", "counts", 7, "--timeout", 30);
    assertThat(read.exitsWith(1).err()).contains("waits for worker-", "may hold records");

    try (TestCluster cluster = new TestCluster(work, 3, 3)) {
      checkUpdates(cluster.client());
    }
  }

  @Test
  void workersThatStartWithoutTheirDisksAreNotTakenForTheWitnesses() throws IOException {
    loseTheControllersThatWereUp();
    for (int id = 0; id < 3; id++) {
      start("controller", "--id", id, "--state", "cluster/controller-" + id);
      start("worker", "--threads", 1, "--name", "worker-" + id, "--state", "unmounted-" + id);
    }
    try (ProtocolClient client = ProtocolClient.connect(work.resolve("cluster"))) {
      eventually().until(() -> client.status().workers().size() == 3);
      assertThat(start("table", "list", "--timeout", 10).exitsWith(1).err())
          .contains("waits for worker-");
      client.status().workers().forEach(worker -> TestCluster.kill(worker.pid()));
    }

    try (TestCluster cluster = new TestCluster(work, 3, 3)) {
      checkUpdates(cluster.client());
    }
  }

  private static void checkUpdates(ProtocolClient client) {
    assertThat(client.table("counters", "counts").get(7).join()).hasValue(11);
    assertThat(client.table("tally", "counts").get(7).join()).hasValue(100);
  }

  private Command start(Object... words) {
    return Command.start(work, List.of(words), "--cluster", "cluster");
  }

  private void loseTheControllersThatWereUp() throws IOException {
    String absent = Files.readString(work.resolve("absent")).strip();
    for (String name : List.of("controller-0", "controller-1", "controller-2")) {
      if (!name.equals(absent)) {
        Files.move(work.resolve("cluster").resolve(name), work.resolve(name + "-lost"));
      }
    }
  }

  private List<Path> copies() throws IOException {
    Stream.Builder<Path> all = Stream.builder();
    for (int id = 0; id < 3; id++) {
      Path folder = work.resolve("cluster/worker-" + id + "/metadata-copy");
      if (Files.exists(folder)) {
        try (Stream<Path> files = Files.list(folder)) {
          files.forEach(all);
        }
      }
    }
    return all.build().toList();
  }
}
