package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.Row;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.TableClient;

/** Backups of a user's serving job and of a published table, restored on a smaller cluster. */
class BackupIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  @Test
  void whatWasAcknowledgedIsRestoredOnceOnAnotherCluster() throws Exception {
    Path job = work.resolve("backups/visits");
    Path table = work.resolve("backups/ranks");
    int before = 2000;
    int sent = before;
    List<String> top;
    try (var old = TestCluster.withUserJar(Files.createDirectory(work.resolve("old")), 3, 1)) {
      old.start("run", "--jar", "user.jar", "org.example.Visits", "--detach").succeeds();
      old.start(
              "run", "pagerank", "--input", "generated:web?links=20K&seed=7", "--publish", "ranks")
          .succeeds();
      top = topRanks(old);
      TableClient visits = old.client().table("visits", "visits");
      send(visits, 0, before);

      Command backup = old.start("backup", "visits", "--to", job);
      TestCluster.kill(old.worker("worker-1").pid());
      var finished = CompletableFuture.runAsync(backup::succeeds);
      while (!finished.isDone()) {
        send(visits, sent, ++sent);
      }
      finished.join();
      old.start("backup", "ranks", "--to", table).succeeds();
      assertThat(old.start("backup", "ranks", "--to", job).exitsWith(2).err())
          .contains("not empty");
    }

    try (var fresh = new TestCluster(Files.createDirectory(work.resolve("new")), 1, 1)) {
      fresh.start("restore", "visits", "--from", job).succeeds();
      TableClient visits = fresh.client().table("visits", "visits");
      assertThat(total(visits)).isBetween((long) before, (long) sent);
      send(visits, 0, sent);
      assertThat(total(visits)).isEqualTo(sent);

      fresh.start("restore", "ranks", "--from", table).succeeds();
      assertThat(topRanks(fresh)).isEqualTo(top);
      assertThat(fresh.start("restore", "ranks", "--from", table).exitsWith(2).err())
          .contains("--overwrite");

      try (Stream<Path> files = Files.walk(table)) {
        Path data =
            files
                .filter(Files::isRegularFile)
                .filter(at -> !at.endsWith("_MANIFEST"))
                .findAny()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(data);
        bytes[bytes.length / 2] ^= 1;
        Files.write(data, bytes);
        assertThat(Command.start(work, "backup", "--verify", table).exitsWith(2).err())
            .contains(data + " fails its checksum");
      }
    }
  }

  @Test
  void overwriteRemovesNeitherABackupNorAJobsCheckpoints() throws Exception {
    try (var cluster = new TestCluster(work, 1, 1)) {
      cluster.start("run", "counters", "--detach", "--checkpoints", "saved/live").succeeds();
      cluster.start("table", "update", "counters", "counts", 7, 1).succeeds();
      cluster.start("backup", "counters", "--to", "backup").succeeds();
      List<Object> job = List.of("run", "components", "--input=generated:web?links=1K&seed=1");
      cluster.start(job, "--publish=labels", "--output=labels").succeeds();

      for (String output : List.of("backup", "saved/live", "saved")) {
        for (List<Object> writer : List.of(job, List.<Object>of("table", "export", "labels"))) {
          assertThat(cluster.start(writer, "--overwrite", "--output", output).exitsWith(2).err())
              .contains("replaces only a job's output");
        }
      }

      cluster.start(job, "--overwrite", "--output=labels").succeeds();
      Command.start(work, "backup", "--verify", "backup").succeeds();
    }
  }

  @Test
  void onlyTheOwnerCanReadStateCheckpointsAndBackupsButOutputIsAsUsual() throws Exception {
    Files.createDirectories(work.resolve("backup"));
    try (var cluster = new TestCluster(work, 1, 1)) {
      cluster.start("run", "counters", "--detach", "--checkpoints", "saved").succeeds();
      cluster.start("backup", "counters", "--to", "backup").succeeds();
      cluster
          .start("run", "components", "--input=generated:web?links=1K&seed=1", "--output=out")
          .succeeds();
      String checkpoints = "saved/" + Results.names(work.resolve("saved")).getFirst();
      List<Path> directories =
          Stream.of("cluster/controller-0", "cluster/worker-0", "cluster/console", checkpoints)
              .map(work::resolve)
              .toList();
      assertThat(directories).allMatch(BackupIT::isPrivate);
      assertThat(work.resolve("backup")).matches(BackupIT::isPrivate);
      assertThat(Files.getPosixFilePermissions(work.resolve("out")))
          .isEqualTo(Files.getPosixFilePermissions(Files.createDirectory(work.resolve("usual"))));

      // As an earlier release left them.
      Command.start(work, "cluster", "down", "cluster").succeeds();
      for (Path directory : directories) {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
      }
      cluster.up();
      cluster.start("table", "update", "counters", "counts", 7, 1).succeeds();
      assertThat(directories).allMatch(BackupIT::isPrivate);
    }
  }

  private static boolean isPrivate(Path directory) {
    try {
      return PosixFilePermissions.toString(Files.getPosixFilePermissions(directory))
          .equals("rwx------");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Update i adds 1 to one of ten keys, under an id of its own. */
  private static void send(TableClient table, int from, int to) {
    List<CompletableFuture<Void>> updates = new ArrayList<>();
    for (int i = from; i < to; i++) {
      updates.add(table.update(i % 10, 1, "update-" + i));
    }
    updates.forEach(ProtocolClient::await);
  }

  private static long total(TableClient table) {
    long total = 0;
    for (int key = 0; key < 10; key++) {
      total += Client.await(table.get(key)).orElse(0);
    }
    return total;
  }

  private static List<String> topRanks(TestCluster cluster) {
    return cluster.client().published("ranks").top(2000).stream().map(Row::toString).toList();
  }
}
