package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.protocol.Status;

/** {@code cluster up} brings back a cluster of three controllers, with all that it had saved. */
class ClusterUpIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path work;

  @AutoClose private static TestCluster cluster;
  private static int added;

  @BeforeAll
  static void up() throws IOException {
    // By default there are three controllers.
    Command.start(work, "cluster", "up", "cluster", "--workers", 3, "--threads", 1).succeeds();
    cluster = new TestCluster(work, 3, 3);
    cluster.start("run", "counters", "--detach").succeeds();
  }

  /** Controllers are counted from the leader, which is 0. */
  @ParameterizedTest
  @ValueSource(strings = {"0", "1", "2", "01", "02", "12", "012"})
  void afterAnyControllersAreKilled(String victims) {
    add();
    Status.ControllerInfo leader = cluster.leader();
    for (Status.ControllerInfo controller : cluster.client().status().controllers()) {
      if (victims.contains("" + Math.floorMod(number(controller) - number(leader), 3))) {
        TestCluster.kill(controller.pid());
      }
    }
    comesBackWhole();
  }

  @Test
  void afterEveryNodesSmallFilesAreDamaged() throws IOException {
    add();
    Status before = cluster.client().status();
    Command.start(work, "cluster", "down", "cluster").succeeds();
    for (Status.Worker worker : before.workers()) {
      damage(Path.of(worker.stateDirectory()), "node.properties", "mark");
    }
    for (Status.ControllerInfo controller : before.controllers()) {
      damage(Path.of(controller.stateDirectory()), "node.properties");
    }
    damage(work.resolve("cluster/controller-1/zookeeper/version-2"), "acceptedEpoch");
    damage(work.resolve("cluster/controller-2/zookeeper/version-2"), "currentEpoch");
    comesBackWhole();
    assertThat(names(cluster.client().status())).isEqualTo(names(before));
  }

  @Test
  void afterAStateDirectoryIsMovedAndLinkedBack() throws IOException {
    add();
    Command.start(work, "cluster", "down", "cluster").succeeds();
    Path state = work.resolve("cluster/worker-1");
    Files.createSymbolicLink(state, Files.move(state, work.resolve("other-disk")));
    comesBackWhole();
  }

  @Test
  void afterAControllersDiskIsLost() throws IOException {
    add();
    Command.start(work, "cluster", "down", "cluster").succeeds();
    Files.move(work.resolve("cluster/controller-0"), work.resolve("lost"));
    comesBackWhole();
  }

  private static void damage(Path directory, String... names) throws IOException {
    for (String name : names) {
      Files.writeString(directory.resolve(name), "what a failing disk returns");
    }
  }

  private static void add() {
    cluster.start("table", "update", "counters", "counts", 7, 1).succeeds();
    added++;
  }

  private static void comesBackWhole() {
    cluster.up();
    assertThat(cluster.client().status().controllers()).hasSize(3);
    assertThat(cluster.start("table", "get", "counters", "counts", 7).succeeds().out().strip())
        .isEqualTo(String.valueOf(added));
  }

  private static int number(Status.ControllerInfo controller) {
    return Integer.parseInt(controller.id().substring("controller-".length()));
  }

  private static List<String> names(Status status) {
    return status.workers().stream().map(worker -> worker.member().name()).sorted().toList();
  }
}
