package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.net.cluster.DurableFiles;

class StateDirectoryTest {
  @TempDir Path directory;

  @Test
  void aNameIsMadeOnceAndKept() throws IOException {
    try (StateDirectory state = StateDirectory.lock(directory)) {
      assertThat(state.claim("ours", "worker", "", "first")).isEqualTo("first");
    }
    try (StateDirectory state = StateDirectory.lock(directory)) {
      assertThat(state.claim("ours", "worker", "", "second")).isEqualTo("first");
    }
  }

  @Test
  void dotDotAfterALinkLeadsWhereTheSystemSaysUnlessTheStateIsElsewhere() throws IOException {
    Path target = Files.createDirectories(directory.resolve("disk/inner"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), target);
    try (StateDirectory state = StateDirectory.lock(link.resolve("../new"))) {
      assertThat(state.path).isEqualTo(directory.toRealPath().resolve("disk/new"));
    }

    try (StateDirectory state = StateDirectory.lock(directory.resolve("old"))) {
      state.claim("ours", "worker", "", "first");
    }
    try (StateDirectory state = StateDirectory.lock(link.resolve("../old"))) {
      assertThat(state.claim("ours", "worker", "", "second")).isEqualTo("first");
    }
  }

  @Test
  void aDamagedStampIsWrittenAgainWithTheSameOwner() throws IOException {
    Path stamp = directory.resolve("node.properties");
    try (StateDirectory state = StateDirectory.lock(directory)) {
      state.claim("ours", "worker", "", "first");
      byte[] whole = Files.readAllBytes(stamp);
      for (int at = 0; at < whole.length; at++) {
        byte[] flipped = whole.clone();
        flipped[at] ^= (byte) (1 << at % 8);
        byte[] cut = Arrays.copyOf(whole, at);
        for (byte[] damaged : List.of(flipped, cut, Arrays.copyOf(cut, whole.length))) {
          Files.write(stamp, damaged);
          assertThatThrownBy(() -> state.claim("theirs", "worker", "", "second"))
              .hasMessageContaining("another cluster");
          assertThat(state.claim("ours", "worker", "", "second")).isEqualTo("first");
          assertThat(stamp).hasBinaryContent(whole);
        }
      }
    }
  }

  @Test
  void withNoOwnerLeftItIsStampedAsNewAndKeepsItsFiles() throws IOException {
    Files.writeString(directory.resolve("node.properties"), "what a failing disk returns");
    Path files = Files.createDirectory(directory.resolve("checkpoint-files"));
    try (StateDirectory state = StateDirectory.lock(directory)) {
      assertThat(state.claim("ours", "worker", "given", "")).isEqualTo("given");
    }
    assertThat(files).exists();
  }

  /** If this must change, so must the number in it. */
  @Test
  void theStampKeepsItsBytesAndAnotherFormatIsRefusedUntouched() throws IOException {
    Path stamp = directory.resolve("node.properties");
    try (StateDirectory state = StateDirectory.lock(directory)) {
      state.claim("ours", "worker", "first", "");
      assertThat(stamp).hasContent("owner=2,ours,worker,first\nchecksum=eafe0aa3\n");

      DurableFiles.writeSealed(stamp, "owner=3,ours,worker,first");
      assertThatThrownBy(() -> state.claim("ours", "worker", "first", ""))
          .hasMessageContaining("another version");
      assertThat(stamp).content().startsWith("owner=3,");
    }
  }

  @Test
  void nobodyElseCanUseIt() throws IOException {
    try (StateDirectory state = StateDirectory.lock(directory)) {
      state.claim("ours", "worker", "first", "");
      assertThatThrownBy(() -> StateDirectory.lock(directory)).hasMessageContaining("in use");
      assertThatThrownBy(() -> state.claim("theirs", "worker", "first", ""))
          .hasMessageContaining("another cluster");
      assertThatThrownBy(() -> state.claim("ours", "worker", "second", ""))
          .hasMessageContaining("belongs to first");
      assertThatThrownBy(() -> state.claim("ours", "controller", "", ""))
          .hasMessageContaining("belongs to first");
    }
  }

  @Test
  void copyIsRefusedUntilItsOriginalIsGone() throws IOException {
    Path original = directory.resolve("prod");
    Path copy = Files.createDirectory(directory.resolve("trial"));
    startOn(original);
    try (Stream<Path> files = Files.list(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }

    assertThatThrownBy(() -> startOn(copy)).hasMessageContaining("is a copy of");
    startOn(Files.createSymbolicLink(directory.resolve("link"), original));
    Files.move(original, directory.resolve("retired"));
    startOn(copy);
  }

  private static void startOn(Path path) throws IOException {
    try (StateDirectory state = StateDirectory.lock(path)) {
      state.claim("ours", "controller", "controller-0", "controller-0");
      state.refuseIfCopied();
    }
  }
}
