package tessera.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static tessera.interop.HdfsCluster.BLOCK_BYTES;
import static tessera.interop.Store.FILES;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.FileInput;
import tessera.core.input.Split;
import tessera.core.spi.FileStore;
import tessera.formats.Storage;
import tessera.formats.optional.OptionalLibraries;
import tessera.formats.remote.Parallel;

class HdfsIT {
  private final byte[] bytes = Store.randomBytes(20_000_000);

  @Test
  void splitsStayInsideBlocksAndNameTheirHosts(@TempDir Path local) throws IOException {
    Path file = Files.writeString(local.resolve("links"), "1000 2000000\n".repeat(200_000));
    String location = HdfsCluster.freshLocation();
    HdfsCluster.shell("-Ddfs.blocksize=" + BLOCK_BYTES, "-put", file, location);
    List<Split> splits = Storage.links(FILES).split(location, 700_000);
    assertThat(splits)
        .hasSize(5)
        .allMatch(split -> split.start() / BLOCK_BYTES == (split.end() - 1) / BLOCK_BYTES)
        .allMatch(split -> split.hosts().contains("127.0.0.1"));
    assertThat(Store.links(location, 700_000).length).isEqualTo(3 * 200_000);
  }

  @Test
  void anInputIsFoundInTheOutputUnderAnotherNameOfTheNameNode() throws IOException {
    String output = Store.HDFS.freshDirectory();
    FILES.makeDirectory(output + "/links");
    String sameOutput = output.replace("127.0.0.1", "localhost");
    assertThat(FILES.liesIn(output + "/links", output)).isTrue();
    assertThat(FILES.liesIn(sameOutput + "/links", output)).isTrue();
    assertThat(FILES.liesIn(sameOutput + "-links", output)).isFalse();
  }

  @Test
  void fileUnderTwoNamesIsRefused() throws IOException {
    String directory = Store.HDFS.freshDirectory();
    Store.write(directory + "/links", new byte[1]);
    for (String other :
        List.of(directory.replace("127.0.0.1", "localhost"), directory + "//links")) {
      FileInput both = FileInput.of(directory).withLocations(List.of(directory, other));
      assertThatThrownBy(() -> Storage.links(FILES).split(both, 100)).hasMessageContaining("twice");
    }
  }

  @Test
  void fileThatIsNotClosedIsRefused() throws IOException {
    String directory = Store.HDFS.freshDirectory();
    Store.write(directory + "/closed", new byte[1]);
    try (FileStore.Writer file = FILES.create(directory + "/open")) {
      file.write(bytes, 0, 1 << 20);
      for (String input : List.of(directory, directory + "/open", directory + "/*")) {
        assertThatThrownBy(() -> Storage.links(FILES).split(input, 100))
            .hasMessageContaining("has not closed it");
      }
      assertThat(Storage.links(FILES).split(directory + "/c*", 100)).hasSize(1);
    }
  }

  @Test
  void blocksOfALargeDirectoryAreAllFoundHoweverItHasChangedSinceItWasListed() throws IOException {
    String directory = Store.HDFS.freshDirectory();
    List<String> files =
        new ArrayList<>(IntStream.range(1000, 3500).mapToObj(n -> directory + "/" + n).toList());
    Parallel.forEach(files, 16, file -> Store.write(file, new byte[0]));
    assertThat(FILES.list(directory)).hasSameSizeAs(files);
    FILES.delete(files.remove(999));
    for (String name : List.of("0", "1999a", "2999a", "z")) {
      files.add(directory + "/" + name);
      Store.write(files.getLast(), new byte[0]);
    }
    assertThat(FILES.blocks(directory).keySet()).isEqualTo(Set.copyOf(files));
  }

  @Test
  void aPrivateDirectoryIsForItsOwnerAlone() throws IOException {
    String directory = Store.HDFS.freshDirectory();
    FILES.makePrivate(directory);
    assertThat(HdfsCluster.shell("-ls", "-d", directory)).contains("drwx------");
  }

  @Test
  void aRefusalNamesTheLocationAndLeavesOutTheServersStack() {
    String location = HdfsCluster.freshLocation() + "/a:b";
    assertThatIOException()
        .isThrownBy(() -> FILES.makeDirectory(location))
        .withMessageStartingWith(location + ": ")
        .withMessageNotContaining("\n");
  }

  @Test
  void aWriteSurvivesADataNodeThatFallsSilentInTheMiddleOfIt() throws Exception {
    String location = Store.HDFS.freshDirectory() + "/file";
    try (FileStore.Writer file = FILES.create(location)) {
      file.write(bytes, 0, 7_000_000);
      try (var _ = HdfsCluster.silence(0)) {
        file.write(bytes, 7_000_000, bytes.length - 7_000_000);
        file.commit();
        assertThat(Arrays.mismatch(Store.read(location), bytes)).isEqualTo(-1);
      }
    }
    awaitThreeCopiesOfNewFiles();
  }

  @Test
  void aReadSurvivesAllButOneDataNodeFallingSilentInTheMiddleOfIt() throws Exception {
    awaitThreeCopiesOfNewFiles();
    String location = Store.HDFS.freshDirectory() + "/file";
    Store.write(location, bytes);
    byte[] read = new byte[bytes.length];
    try (FileStore.Reader file = FILES.open(location)) {
      file.read(0, read, 0, 1_000_000);
      try (var _ = HdfsCluster.silence(1);
          var _ = HdfsCluster.silence(2)) {
        file.read(1_000_000, read, 1_000_000, read.length - 1_000_000);
        assertThat(Arrays.mismatch(Store.read(location), bytes)).isEqualTo(-1);
      }
    }
    assertThat(Arrays.mismatch(read, bytes)).isEqualTo(-1);
  }

  @Test
  void aWriteThatCannotFinishEndsWhenItIsInterrupted() throws Exception {
    String location = Store.HDFS.freshDirectory() + "/file";
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    try (var _ = HdfsCluster.silence(0);
        var _ = HdfsCluster.silence(1);
        var _ = HdfsCluster.silence(2);
        FileStore.Writer file = FILES.create(location)) {
      file.write(1);
      Thread writer =
          Thread.ofPlatform()
              .start(
                  () -> {
                    try {
                      file.commit();
                      failure.complete(null);
                    } catch (IOException e) {
                      failure.complete(e);
                    }
                  });
      await().until(() -> writer.getState() == Thread.State.TIMED_WAITING);
      writer.interrupt();
      assertThat(failure.get()).isInstanceOf(InterruptedIOException.class);
    }
  }

  @Test
  void writeIsNotConfirmedWithOneCopy() throws Exception {
    String location = Store.HDFS.freshDirectory() + "/file";
    FutureTask<Integer> copiesWhenConfirmed =
        new FutureTask<>(
            () -> {
              try {
                Store.write(location, Arrays.copyOf(bytes, 1_000_000));
              } catch (IOException _) {
                // The DataNodes took over a minute to come back, so nothing was confirmed.
                awaitThreeCopiesOfNewFiles();
                Store.write(location, Arrays.copyOf(bytes, 1_000_000));
              }
              return HdfsCluster.copies(location);
            });
    try (var _ = HdfsCluster.takeDown(1);
        var _ = HdfsCluster.takeDown(2)) {
      Thread.ofPlatform().start(copiesWhenConfirmed);
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> copiesWhenConfirmed.isDone() || HdfsCluster.copies(location) == 1);
    }
    awaitThreeCopiesOfNewFiles();
    assertThat(copiesWhenConfirmed.get()).isGreaterThan(1);
    assertThat(Arrays.equals(Store.read(location), Arrays.copyOf(bytes, 1_000_000))).isTrue();
  }

  @Test
  void irreplaceableFileIsNotConfirmedWithOneCopyThroughAnotherConnector() throws Exception {
    String location = Store.HDFS.freshDirectory() + "/file";
    FileStore connector =
        OptionalLibraries.instance(FileStore.class, "tessera.formats.hdfs.HadoopFiles");
    awaitThreeCopiesOfNewFiles();
    writeIrreplaceable(connector, location);
    try (var _ = HdfsCluster.takeDown(1);
        var _ = HdfsCluster.takeDown(2)) {
      assertThatIOException()
          .isThrownBy(() -> writeIrreplaceable(connector, location))
          .withMessageContaining("would not survive");
    }
    awaitThreeCopiesOfNewFiles();
  }

  @Test
  void irreplaceableFileGetsAsManyCopiesAsThereAreDataNodes() throws Exception {
    String location = Store.HDFS.freshDirectory() + "/file";
    awaitThreeCopiesOfNewFiles();
    writeIrreplaceable(FILES, location);
    assertThat(HdfsCluster.copies(location)).isEqualTo(3);
    try (var _ = HdfsCluster.takeDown(1)) {
      writeIrreplaceable(FILES, location);
      assertThat(HdfsCluster.copies(location)).isEqualTo(2);
    }
    awaitThreeCopiesOfNewFiles();
  }

  private void writeIrreplaceable(FileStore files, String location) throws IOException {
    try (FileStore.Writer file = files.createIrreplaceable(location)) {
      file.write(bytes, 0, 1_000_000);
      file.commit();
    }
  }

  /** Shows that a DataNode which answers again is used again. */
  private static void awaitThreeCopiesOfNewFiles() throws IOException {
    String location = Store.HDFS.freshDirectory() + "/probe";
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              Store.write(location, new byte[1]);
              return HdfsCluster.copies(location) == HdfsCluster.DATA_NODES;
            });
  }
}
