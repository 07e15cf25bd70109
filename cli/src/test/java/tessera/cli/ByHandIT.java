package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.ProtocolClient;
import tessera.client.TableClient;
import tessera.net.cluster.FreePorts;
import tessera.protocol.Status;

/**
 * A cluster put together as on many machines: {@code cluster init}, and a command for each node.
 */
class ByHandIT {
  @TempDir Path work;

  private final List<Command> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.process().destroyForcibly().onExit().join());
  }

  @Test
  void workersJoinAreDrainedAndAreReplacedWhileNoUpdateIsLost() throws Exception {
    String address = "127.0.0.1:" + FreePorts.take(1).getFirst();
    Command.start(work, "cluster", "init", "cluster", "--controllers", address).succeeds();
    // Anybody can make this in /tmp. Executors that waited for a debugger would never serve.
    Files.createDirectory(work.resolve("throwaway-debug"));
    Command first = worker("a");
    Command second = worker("b");
    worker("c");
    start("controller", "--id", 0, "--state", "controller");
    start("run", "counters", "--min-workers", 3, "--detach").succeeds();
    assertThat(worker("a").exitsWith(2).err()).contains("in use");

    try (ProtocolClient client = ProtocolClient.connect(work.resolve("cluster"))) {
      TableClient counts = client.table("counters", "counts");
      addOneToEach(counts);
      assertThat(pids(client))
          .as("the launcher becomes the process")
          .contains(first.process().pid());

      worker("d");
      eventually().until(() -> pids(client).size() == 4);
      start("drain", "a").succeeds();
      first.process().destroyForcibly().waitFor();
      addOneToEach(counts);
      assertThat(client.watch("counters", 0).events())
          .noneMatch(event -> event.kind().equals("recovery"));

      second.process().destroyForcibly().waitFor();
      Files.move(work.resolve("b"), work.resolve("b-lost"));
      worker("b");
      addOneToEach(counts);
      assertThat(
              LongStream.range(0, 1000).mapToObj(counts::get).toList().stream()
                  .map(ProtocolClient::await))
          .containsOnly(OptionalLong.of(3));
    }
  }

  private static void addOneToEach(TableClient counts) {
    LongStream.range(0, 1000)
        .mapToObj(key -> counts.update(key, 1))
        .toList()
        .forEach(ProtocolClient::await);
  }

  private static List<Long> pids(ProtocolClient client) {
    return client.status().workers().stream().map(Status.Worker::pid).toList();
  }

  private Command worker(String name) {
    return start("worker", "--state", name, "--name", name, "--threads", 1, "--rack", name);
  }

  private Command start(Object... words) {
    nodes.add(Command.start(work, List.of(words), "--cluster", "cluster"));
    return nodes.getLast();
  }
}
