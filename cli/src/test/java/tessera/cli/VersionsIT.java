package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tessera.protocol.Frames;

/** This release beside another one, which is made by changing one file in one of its jars. */
class VersionsIT {
  private static final int OTHER = 9999;
  private static final int OTHER_BUILD = Frames.BUILD ^ 1;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path work;

  @AfterEach
  void stop() {
    Results.processesUsing(work).forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void nodesOfDifferentBuildsRefuseEachOtherAndBothSayWhy() throws Exception {
    Path changes = work.resolve("changes");
    Path checksum = Files.createDirectories(changes.resolve("tessera/protocol")).resolve("build");
    Files.writeString(checksum, Integer.toHexString(OTHER_BUILD).substring(1));
    Path other = releaseWith(changes);
    String refusal = "build %x of Tessera and this process runs %x; use one release";
    List<Object> place = List.of("--cluster", work.resolve("cluster"));
    try (TestCluster cluster = new TestCluster(work, 1, 1)) {
      Command worker = Command.startFrom(other, work, "worker", place, "--state", "stranger");
      Path log = work.resolve("cluster/console/controller-0.txt");
      eventually().until(() -> worker.err().contains(refusal.formatted(Frames.BUILD, OTHER_BUILD)));
      eventually()
          .until(() -> Command.read(log).contains(refusal.formatted(OTHER_BUILD, Frames.BUILD)));
      assertThat(cluster.client().status().workers()).hasSize(1);

      Command status = Command.startFrom(other, work, "status", place);
      assertThat(status.exitsWith(1).err()).contains(refusal.formatted(Frames.BUILD, OTHER_BUILD));
      assertThat(status.out()).isEmpty();
    }
  }

  @Test
  void metadataOfAnotherFormatIsRefusedAndLeftUnchanged() throws Exception {
    String term =
        Files.readString(
            Markdown.ROOT.resolve("engine/core/src/main/java/tessera/core/metadata/Term.java"));
    Path other =
        releaseWith(
            Tools.compile(work, "Term", term.replaceFirst("FORMAT = \\d+", "FORMAT = " + OTHER)));
    try (TestCluster cluster = new TestCluster(work, 1, 1)) {
      cluster.start("run", "counters", "--detach").succeeds();
      cluster.start("table", "update", "counters", "counts", 7, 42).succeeds();
      Command.start(work, "cluster", "down", "cluster").succeeds();

      Command.startFrom(other, work, "cluster", "up", "cluster").succeeds();
      assertThat(cluster.start("table", "get", "counters", "counts", 7).exitsWith(1).err())
          .contains("this release reads " + OTHER, "the build that started them");
      assertThat(cluster.start("run", "counters", "--name", "new", "--detach").exitsWith(1).err())
          .contains("this release reads " + OTHER);
      Command.start(work, "cluster", "down", "cluster").succeeds();

      cluster.up();
      assertThat(cluster.start("table", "get", "counters", "counts", 7).succeeds().out())
          .isEqualTo("42\n");
    }
  }

  private Path releaseWith(Path changes) throws IOException {
    Path lib = Files.createDirectories(work.resolve("other/lib"));
    Files.copy(Command.HOME.resolve("tessera"), lib.resolveSibling("tessera"));
    try (Stream<Path> files = Files.list(Command.HOME.resolve("lib"))) {
      for (Path file : files.filter(each -> !each.toString().endsWith(".aot")).toList()) {
        Path copy = Files.copy(file, lib.resolve(file.getFileName()));
        if (copy.getFileName().toString().matches("tessera-(core|protocol).*")) {
          Tools.run("jar", "uf", copy, "-C", changes, ".");
        }
      }
    }
    return lib.getParent();
  }
}
