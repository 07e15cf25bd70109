package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cli.Command.eventually;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.client.TableClient;
import tessera.net.cluster.ClusterDirectory;
import tessera.net.cluster.FreePorts;
import tessera.protocol.Identity;
import tessera.protocol.Status;

/** Roles, revocation and renewal, on one cluster of real processes that serves throughout. */
class CredentialsIT {
  @TempDir Path work;

  @Test
  void rolesHoldAndCredentialsAreReplacedAndRevokedWhileAJobRuns() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 3, 3)) {
      Stream.of(grant("read"), grant("update"), grant("submit", "--valid-for", "20d"))
          .toList()
          .forEach(Command::succeeds);
      as("submit", "run", "counters", "--detach").succeeds();
      eachRoleDoesOnlyWhatItMay();
      assertThat(cluster.start("status").succeeds().out())
          .containsOnlyOnce("Warning")
          .contains("the credentials of submit expire at");

      AtomicBoolean stop = new AtomicBoolean();
      try (ProtocolClient updater = ProtocolClient.connect(work.resolve("update"));
          ProtocolClient reader = ProtocolClient.connect(work.resolve("read"))) {
        var updates = CompletableFuture.supplyAsync(() -> countUntil(stop, updater));
        reader.status();
        revoke("read").succeeds();
        eventually().untilAsserted(() -> assertLockedOut(reader));
        replaceEveryKeyInUse(cluster, updater);
        stop.set(true);
        long acknowledged = updates.get();
        assertThat(Client.await(updater.table("counters", "counts").get(0)))
            .isEqualTo(OptionalLong.of(acknowledged));
      }

      // With the nodes' own lists gone, only the metadata store can say what was revoked.
      Status nodes = cluster.client().status();
      // This one has a node's credentials, and would tell the restarted nodes.
      cluster.client().close();
      Command.start(work, "cluster", "down", "cluster").succeeds();
      for (String state :
          Stream.concat(
                  nodes.controllers().stream().map(Status.ControllerInfo::stateDirectory),
                  nodes.workers().stream().map(Status.Worker::stateDirectory))
              .toList()) {
        Files.delete(Path.of(state, "revoked"));
      }
      Files.deleteIfExists(work.resolve("cluster/credentials/revoked.txt"));
      cluster.up();
      assertThat(as("read", "status").exitsWith(1).err()).contains("were revoked");
      assertThat(Command.start(work, "cluster", "credentials", "cluster").succeeds().out())
          .containsPattern("read +read .* revoked")
          .containsPattern("submit +submit .* valid");
    }
  }

  @Test
  void nameNeitherHidesAnExpiryNorIsJudgedWithoutTheAuthority() throws Exception {
    try (TestCluster cluster = new TestCluster(work, 1, 1)) {
      grant("update", "--name", "prod", "--valid-for", "5d").succeeds();
      grant("read", "--name", "prod").succeeds();
      grant("node").succeeds();
      assertThat(cluster.start("status").succeeds().out()).contains("of prod expire at");

      assertThat(Command.start(work, "cluster", "revoke", "node", "prod").exitsWith(2).err())
          .contains("only the authority knows");

      grant("update", "--name", "prod").succeeds();
      assertThat(cluster.start("status").succeeds().out()).doesNotContain("expire at");
    }
  }

  @Test
  void revokingANodeChangesTheDashboardsToken() throws Exception {
    ClusterDirectory.createLocal(work.resolve("cluster"), 1, "");
    Stream.of(grant("node"), grant("read")).toList().forEach(Command::succeeds);
    int port = FreePorts.take(1).getFirst();
    List<String> controller =
        List.of("controller", "--id=0", "--state=state", "--dashboard=0.0.0.0:" + port);
    Process running = as("cluster", controller.toArray()).process();
    try {
      String known = as("node", "status", "--token", "--timeout=120").succeeds().out().strip();
      revoke("read").succeeds();
      assertThat(statusOfLog(port, known)).isEqualTo(200);
      assertThat(statusOfLog(port, "")).isEqualTo(401);

      revoke("node").succeeds();

      assertThat(statusOfLog(port, known)).isEqualTo(401);
      assertThat(as("node", "status", "--token").exitsWith(1).out()).isEmpty();
      String next = as("cluster", "status", "--token").succeeds().out().strip();
      assertThat(statusOfLog(port, next)).isEqualTo(200);

      running.destroyForcibly().waitFor();
      running = as("cluster", controller.toArray()).process();
      as("cluster", "status", "--timeout=120").succeeds();
      assertThat(statusOfLog(port, known)).isEqualTo(401);
      assertThat(statusOfLog(port, next)).isEqualTo(200);
    } finally {
      running.destroyForcibly().waitFor();
    }
  }

  /** Waits while the dashboard finds no leader. */
  private static int statusOfLog(int port, String token) {
    URI log =
        URI.create("http://127.0.0.1:%d/log?job=controller-0&token=%s".formatted(port, token));
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpRequest request = HttpRequest.newBuilder(log).build();
      return eventually()
          .until(() -> http.send(request, BodyHandlers.discarding()).statusCode(), it -> it != 503);
    }
  }

  private void eachRoleDoesOnlyWhatItMay() {
    as("update", "table", "update", "counters", "counts", 7, 5).succeeds();
    List<Command> denied =
        List.of(
            as("read", "table", "update", "counters", "counts", 7, 1),
            as("update", "run", "counters", "--name", "another", "--detach"),
            as("update", "cancel", "counters"),
            as("submit", "drain", "worker-0"));
    denied.forEach(command -> assertThat(command.exitsWith(1).err()).contains("permission denied"));
    assertThat(as("submit", "worker", "--state", "impostor").exitsWith(2).err())
        .contains("it takes the role node");
    assertThat(as("read", "table", "get", "counters", "counts", 7).succeeds().out().strip())
        .isEqualTo("5");
  }

  private void replaceEveryKeyInUse(TestCluster cluster, ProtocolClient updater) throws Exception {
    Identity nodes = cluster.leader().identity();
    String client =
        ClusterDirectory.open(work.resolve("update")).credentials().identity().serialText();
    grant("update").succeeds();
    Command.start(work, "cluster", "renew", "cluster").succeeds();
    eventually().until(() -> !updater.status().identities().containsValue(nodes));
    revoke(client).succeeds();
    revoke(nodes.serialText()).succeeds();
    eventually().until(() -> updater.status().identities().size() == 6);
    Client.await(updater.table("counters", "counts").update(1, 1, "after"));
  }

  /** Adds 1 to key 0 again and again, and returns how often. */
  private static long countUntil(AtomicBoolean stop, ProtocolClient client) {
    TableClient counts = client.table("counters", "counts");
    long count = 0;
    for (; !stop.get(); count++) {
      Client.await(counts.update(0, 1, "update-" + count));
    }
    return count;
  }

  private static void assertLockedOut(ProtocolClient client) {
    assertThatThrownBy(client::status)
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.reason().refused()).isTrue())
        .hasMessageContaining("were revoked");
  }

  private Command grant(String role, String... options) {
    return Command.start(
        work, "cluster", "grant", "cluster", "--role", role, "--output", role, List.of(options));
  }

  private Command revoke(String which) {
    return Command.start(work, "cluster", "revoke", "cluster", which);
  }

  private Command as(String role, Object... words) {
    return Command.start(work, List.of(words), "--cluster", role);
  }
}
