package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An input that is larger than the executors' memory, and the files that then hold it. */
@EnabledOnOs(OS.LINUX)
class LocalFilesIT {
  /** 146 MiB, for two heaps of 64. */
  private static final List<String> KMEANS =
      List.of("--input", "generated:vectors?count=300K", "--k", "4", "--iterations", "4");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  @Test
  void aDamagedFileIsRebuiltAndAllFilesGoWithTheJob() throws Exception {
    try (TestCluster cluster = TestCluster.withUserJar(work, 2, 1)) {
      cluster.start("run", "kmeans", KMEANS, "--output", "ample").succeeds();
      Path bait = Files.createFile(work.resolve("bait"));
      Command run =
          cluster.start(
              "run",
              UserJar.held("tessera.jobs.kmeans.KMeans", "assign", 2, bait),
              KMEANS,
              List.of("--memory", "128m", "--output", "scarce", "--events", "events"));
      long worker = run.awaitTrap(bait);

      assertThat(temporaryFilesOf(worker)).isNotEmpty();
      for (Path open : temporaryFilesOf(worker)) {
        try (RandomAccessFile file = new RandomAccessFile(open.toFile(), "rw")) {
          file.seek(file.length() / 2);
          file.writeLong(-1);
        }
      }
      Files.delete(bait);
      run.succeeds();

      assertThat(Files.readString(work.resolve("events"))).contains("does not match its checksum");
      assertThat(Results.lines(work.resolve("scarce")))
          .isEqualTo(Results.lines(work.resolve("ample")));
      assertThat(work.resolve("scarce/centroids.fvecs"))
          .hasSameBinaryContentAs(work.resolve("ample/centroids.fvecs"));
      eventually().until(() -> temporaryFilesOf(worker).isEmpty());
    }
  }

  @Test
  void changesThatReplaceNearlyAllEdgesNeedNoMoreMemory() throws Exception {
    Files.writeString(work.resolve("changes"), "0 1\n");
    String run =
        "run pagerank --input generated:web?links=8M&fan-out=8M --changes changes --iterations 1"
            + " --workers 1 --threads 1 --memory 128m --output ranks";
    Command.start(work, List.of(run.split(" "))).succeeds();
    assertThat(Results.lines(work.resolve("ranks"))).hasSize(2);
  }

  @Test
  void earlierRanksNeedNoMemoryOfTheirOwn() throws Exception {
    Files.writeString(work.resolve("links"), "0 1\n1 0\n");
    Stream<String> gone = IntStream.range(2, 3_000_000).mapToObj(page -> page + " 1e-7");
    Files.write(work.resolve("earlier"), Stream.concat(Stream.of("0 0.1", "1 0.3"), gone).toList());
    String run =
        "run pagerank --input links --start earlier --iterations 1"
            + " --workers 1 --threads 1 --memory 128m --output ranks";
    Command.start(work, List.of(run.split(" "))).succeeds();
    assertThat(Results.lines(work.resolve("ranks"))).hasSize(2);
  }

  @Test
  void seedsNeedNoMemoryOfTheirOwn() throws Exception {
    Stream<String> links = IntStream.range(0, 500_000).mapToObj(page -> page + " " + page / 2);
    Files.write(work.resolve("halves"), links.toList());
    Stream<String> twice = IntStream.range(0, 4_000_000).mapToObj(line -> "" + line % 2_000_000);
    Files.write(work.resolve("seeds"), twice.toList());
    String run =
        "run pagerank --input halves --seeds seeds --iterations 0"
            + " --workers 1 --threads 1 --memory 128m --output seeded";

    assertThat(Command.start(work, List.of(run.split(" "))).succeeds().err())
        .contains("1500000 of 2000000 seeds are not in the graph");
    assertThat(Results.lines(work.resolve("seeded"))).hasSize(500_000);
  }

  private static List<Path> temporaryFilesOf(long worker) {
    return ProcessHandle.of(worker)
        .orElseThrow()
        .children()
        .flatMap(child -> temporaryFilesIn(child.pid()).stream())
        .toList();
  }

  /** They have no names, so only the process's descriptors lead to them. */
  private static List<Path> temporaryFilesIn(long pid) {
    try (Stream<Path> open = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return open.filter(LocalFilesIT::isTemporary).toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static boolean isTemporary(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().endsWith(".tmp (deleted)");
    } catch (IOException _) {
      return false;
    }
  }
}
