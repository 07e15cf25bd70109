package tessera.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.TableClient;
import tessera.protocol.Status;

/** A cluster that starts from its store alone. */
class FromStoreIT {
  private static final int KEYS = 4;

  @TempDir Path scratch;
  private final List<Path> clusters = new ArrayList<>();

  @AfterEach
  void stopClusters() {
    clusters.forEach(cluster -> Machine.run(Machine.tessera("cluster", "down", cluster)));
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "HDFS", "S3"})
  void everyAcknowledgedUpdateOutlivesEveryDisk(Store kind) throws Exception {
    String store = kind.freshLocation();
    Path old = up("old", "--store", store);
    Path numbers = Files.writeString(scratch.resolve("numbers"), "1\n2\n");
    Path jar = Machine.jarOfInputCounters(scratch);
    run(old, "run --jar %s InputCounters --input %s --sum 3 --name sums --detach", jar, numbers);
    run(old, "run import --input generated:web?links=5K --keep web");
    run(old, "run pagerank --graph web --publish ranks");
    String top = run(old, "table top ranks 10");
    AtomicLongArray acknowledged = new AtomicLongArray(KEYS);
    try (Client client = Client.connect(old)) {
      for (int key = 0; key < KEYS; key++) {
        keepAdding(client.table("sums", "counts"), key, acknowledged);
      }
      await().atMost(Duration.ofMinutes(2)).until(() -> acknowledged.get(0) >= 20);
      killAll(old);
    }
    Machine.run("rm", "-r", old, jar, numbers);
    clusters.remove(old);

    Path heir = up("heir", "--store", store, "--from-store");

    try (Client client = Client.connect(heir)) {
      TableClient counts = client.table("sums", "counts");
      for (int key = 0; key < KEYS; key++) {
        Client.await(counts.update(key, 1000));
        assertThat(Client.await(counts.get(key)).orElseThrow() - 1000)
            .isBetween(acknowledged.get(key), acknowledged.get(key) + 1);
      }
    }
    assertThat(run(heir, "table top ranks 10")).isEqualTo(top);
    run(heir, "run pagerank --graph web --publish again");
    assertThat(run(heir, "table top again 10")).isEqualTo(top);
  }

  @Test
  void badUsesChangeNothingAndAReplacedClusterHalts() throws Exception {
    String store = Store.LOCAL.freshLocation();
    Path heir = scratch.resolve("heir");
    assertThat(refusal("cluster up %s --from-store", heir)).contains("needs --store");
    String fromStore = "cluster up %s --store " + store + " --from-store";
    assertThat(refusal(fromStore, heir)).contains("holds no cluster's records");
    Path old = serve(up("old", "--store", store), 5);
    assertThat(refusal(fromStore, old)).contains("already holds a cluster");
    Path other = serve(up("other", "--store", store), 7);
    assertThat(refusal(fromStore, heir)).contains("2 clusters", idOf(old), idOf(other));
    assertThat(heir).doesNotExist();
    run(old, "table update counters counts 1 5");

    up("heir", "--store", store, "--from-store", "--records", idOf(old));

    run(heir, "table update counters counts 1 1");
    assertThat(run(heir, "table get counters counts 1")).isEqualToIgnoringNewLines("11");
    assertThat(run(other, "table get counters counts 1")).isEqualToIgnoringNewLines("7");
    for (String line : List.of("table get counters counts 1", "cancel counters")) {
      assertThat(refusal(line + " --cluster %s", old)).contains("another cluster was started");
    }
    assertThat(refusal("cluster up %s", old)).contains("another cluster was started");
  }

  private static void keepAdding(TableClient table, int key, AtomicLongArray acknowledged) {
    var _ =
        table
            .update(key, 1)
            .thenRunAsync(
                () -> {
                  acknowledged.incrementAndGet(key);
                  keepAdding(table, key, acknowledged);
                });
  }

  private static void killAll(Path cluster) throws IOException {
    try (ProtocolClient client = ProtocolClient.connect(cluster)) {
      Status status = client.status();
      List<ProcessHandle> all =
          Stream.concat(
                  status.controllers().stream().map(Status.ControllerInfo::pid),
                  status.workers().stream().map(Status.Worker::pid))
              .flatMap(pid -> ProcessHandle.of(pid).stream())
              .flatMap(node -> Stream.concat(Stream.of(node), node.descendants()))
              .toList();
      all.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private Path up(String name, String... options) {
    Path cluster = scratch.resolve(name);
    ProcessBuilder up =
        Machine.tessera("cluster", "up", cluster, "--workers=2", "--threads=1", "--controllers=1");
    up.command().addAll(List.of(options));
    Machine.run(up);
    clusters.add(cluster);
    return cluster;
  }

  private static Path serve(Path cluster, long value) {
    run(cluster, "run counters --detach");
    run(cluster, "table update counters counts 1 %d", value);
    return cluster;
  }

  private static String idOf(Path cluster) throws IOException {
    return Files.readString(cluster.resolve("cluster.properties"))
        .replaceAll("(?s).*\nid=(\\w+).*", "$1");
  }

  private static String run(Path cluster, String line, Object... values) {
    return Machine.run(command(line + " --cluster " + cluster, values));
  }

  private static String refusal(String line, Object... values) throws Exception {
    Process process = command(line, values).start();
    String message = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(message).isNotZero();
    return message;
  }

  @SuppressWarnings("AnnotateFormatMethod") // Not worth a dependency on the annotations.
  private static ProcessBuilder command(String line, Object... values) {
    return Machine.tessera((Object[]) line.formatted(values).split(" ", -1));
  }
}
