package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.ProtocolClient;
import tessera.client.TableClient;
import tessera.net.cluster.FreePorts;
import tessera.protocol.Status;

/** What three and five controllers survive, and the step from three to five. */
class ControllersIT {
  @TempDir Path work;

  @AfterEach
  void stop() {
    Results.processesUsing(work).forEach(ProcessHandle::destroyForcibly);
  }

  /** A bare majority has the update. Everything stops, and two of those disks are lost. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void twoLostDisksLoseNothingOfFiveAndStopThreeOfWhichOneWasBehind(int count) throws Exception {
    try (TestCluster cluster = new TestCluster(work, 3, count)) {
      cluster.start("run", "counters", "--detach").succeeds();
      TableClient counts = cluster.client().table("counters", "counts");
      counts.update(7, 1).join();
      Status status = cluster.client().status();
      List<Status.ControllerInfo> standbys =
          status.controllers().stream().filter(each -> !each.leader()).toList();
      List<Status.ControllerInfo> lost = List.of(cluster.leader(), standbys.getLast());
      for (Status.ControllerInfo behind : standbys.subList(0, count / 2)) {
        Command.pause(behind.pid());
      }
      counts.update(7, 10).join();
      Command.start(work, "cluster", "down", "cluster").succeeds();
      for (Status.ControllerInfo each : lost) {
        Files.move(Path.of(each.stateDirectory()), work.resolve(each.id() + "-lost"));
      }
      cluster.up();

      Command read = cluster.start("table", "get", "counters", "counts", 7);
      if (count == 5) {
        assertThat(read.succeeds().out().strip()).isEqualTo("11");
      } else {
        assertThat(read.exitsWith(1).err()).contains("has seen a later record");

        // The third has run on its older records, and so has the highest epoch.
        Command.start(work, "cluster", "down", "cluster").succeeds();
        for (Status.ControllerInfo each : lost) {
          Files.move(Path.of(each.stateDirectory()), work.resolve(each.id() + "-older"));
          Files.move(work.resolve(each.id() + "-lost"), Path.of(each.stateDirectory()));
        }
        cluster.up();
        assertThat(cluster.start("table", "get", "counters", "counts", 7).succeeds().out().strip())
            .isEqualTo("11");
      }
    }
  }

  @Test
  void threeSayWhatTheySurviveAndGrowUnderLoadWithoutARestart() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 3, 3)) {
      cluster.start("run", "counters", "--detach").succeeds();
      assertThat(cluster.start("status").succeeds().out()).contains("any two controllers' disks");
      TestCluster.kill(cluster.leader().pid());
      assertThat(cluster.start("status", "--json").succeeds().out())
          .contains("\"survives_lost_controller_disks\":1");

      // This client's directory named three controllers when it was read.
      TableClient counts = cluster.client().table("counters", "counts");
      AtomicBoolean over = new AtomicBoolean();
      CompletableFuture<Long> updates =
          CompletableFuture.supplyAsync(
              () -> {
                long done = 0;
                for (; !over.get(); done++) {
                  counts.update(7, 1).join();
                }
                return done;
              });
      List<Long> workers = workersOf(cluster.client());
      Command.start(work, "cluster", "grow", "cluster").succeeds();
      assertThat(cluster.client().status().controllers()).hasSize(5);
      String firstPage =
          cluster.client().status().controllers().getFirst().dashboard() + "/api/overview";
      TestCluster.kill(cluster.client().status().controllers().getLast().pid());
      eventually()
          .untilAsserted(
              () ->
                  assertThat(Browser.get(firstPage).body())
                      .contains("\"lost_controllers\":[\"controller-4\"]"));
      assertThat(cluster.start("status").succeeds().out())
          .containsPattern("Not answering: .*controller-4");
      cluster.up();
      // Until a new controller leads, with two of the first three gone.
      while (cluster.leader().id().compareTo("controller-3") < 0) {
        TestCluster.kill(cluster.leader().pid());
        eventually().until(() -> cluster.client().status().controllers().size() == 4);
        cluster.up();
      }
      cluster
          .client()
          .status()
          .controllers()
          .subList(0, 2)
          .forEach(at -> TestCluster.kill(at.pid()));
      counts.update(8, 1).join();
      over.set(true);

      long acknowledged = updates.join();
      assertThat(counts.get(7).join()).hasValue(acknowledged);
      assertThat(workersOf(cluster.client())).isEqualTo(workers);
      assertThat(cluster.client().status().survivesLostDisks()).isEqualTo(Optional.of(2));
    }
  }

  /** Each controller has its own copy of the directory, and the new file reaches them in turn. */
  @Test
  void threeGoOnUntilAllFiveHaveTheNewList() throws Exception {
    List<String> addresses = FreePorts.take(6).stream().map(port -> "127.0.0.1:" + port).toList();
    String three = addresses.stream().limit(3).collect(Collectors.joining(","));
    assertThat(
            Command.start(work, "cluster", "init", "all", "--controllers", three).succeeds().err())
        .contains("one while one is down");
    for (int id = 0; id < 3; id++) {
      startController(id);
    }
    try (ProtocolClient client = ProtocolClient.connect(work.resolve("all"))) {
      eventually().until(() -> client.status().controllers().size() == 3);
      assertThat(grow(three).exitsWith(2).err()).contains("must name two controllers besides");
      grow(three + "," + addresses.get(3) + "," + addresses.get(4)).succeeds();
      grow(addresses.get(3) + "," + addresses.get(4)).succeeds();
      assertThat(grow(addresses.get(5)).exitsWith(2).err()).contains("five controllers already");

      Command fourth = startController(3);
      startController(4);
      copyList(2);
      eventually().until(() -> fourth.err().contains("of ids [0, 1, 2]"));
      assertThat(client.status().controllers()).hasSize(3);

      Status.ControllerInfo third = client.status().controllers().getLast();
      ProcessHandle process = ProcessHandle.of(third.pid()).orElseThrow();
      process.destroyForcibly();
      process.onExit().join();
      runController(2);
      eventually()
          .until(
              () ->
                  client.status().controllers().stream()
                      .anyMatch(each -> each.id().equals(third.id()) && each.pid() != third.pid()));

      copyList(0);
      copyList(1);
      eventually().until(() -> client.status().controllers().size() == 5);
    }
  }

  private Command grow(String controllers) {
    return Command.start(work, "cluster", "grow", "all", "--controllers", controllers);
  }

  private Command startController(int id) {
    Command.start(work, "cluster", "grant", "all", "--role", "node", "--output", "copy-" + id)
        .succeeds();
    return runController(id);
  }

  private Command runController(int id) {
    Path state = work.resolve("state-" + id);
    return Command.start(
        work, "controller", "--cluster", "copy-" + id, "--state", state, "--id", id);
  }

  private void copyList(int id) throws IOException {
    Files.copy(
        work.resolve("all/cluster.properties"),
        work.resolve("copy-" + id + "/cluster.properties"),
        StandardCopyOption.REPLACE_EXISTING);
  }

  private static List<Long> workersOf(ProtocolClient client) {
    return client.status().workers().stream().map(Status.Worker::pid).sorted().toList();
  }
}
