package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.ProtocolClient;
import tessera.protocol.JobSpec;

/** A cluster that is given a store while it runs. */
class DefaultStoreIT {
  @TempDir Path work;

  @Test
  void earlierClientsAndRetriedJobsUseTheStore() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 1, 1)) {
      ProtocolClient client = cluster.client();
      Files.writeString(work.resolve("links"), "1 2\n".repeat(10_000) + "1 broken\n");
      List<String> night =
          List.of("run", "pagerank", "--input=links", "--publish=ranks", "--name=night");
      cluster.start(night).exitsWith(2);
      List<String> done =
          List.of(
              "run",
              "components",
              "--input=generated:web?links=1K",
              "--publish=parts",
              "--output=parts",
              "--name=done");
      cluster.start(done).succeeds();
      assertThat(cluster.start(done, "--attach", "--store=own").exitsWith(1).err())
          .contains("without --store");

      Command.start(work, "cluster", "grant", "cluster", "--role=submit", "--output=granted")
          .succeeds();
      Command.start(work, "cluster", "up", "cluster", "--store=usual").succeeds();

      client.submit(
          new JobSpec("open", 1, "counters", new byte[0], List.of(), "/", 1, 1, "", 0, 0));
      assertThat(client.specification("open").store()).endsWith("/usual");
      client.cancel("open");

      Command.start(work, "run", "counters", "--detach", "--cluster=granted").succeeds();
      assertThat(client.specification("counters").store()).endsWith("/usual");

      cluster.start(night, "--attach").exitsWith(2);
      assertThat(client.specification("night").store()).endsWith("/usual");
      cluster.start(night, "--attach", "--store=own").exitsWith(2);
      assertThat(client.specification("night").store()).endsWith("/own");
    }
  }
}
