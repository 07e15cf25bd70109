package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.core.metadata.KnownDisks;
import tessera.net.cluster.DurableFiles;

class DiskIdTest {
  @TempDir Path files;
  private Path id;

  @BeforeEach
  void writeAsFormat8Did() throws IOException {
    id = files.resolve("disk-id");
    DurableFiles.writeSealed(id, "-77");
    DurableFiles.writeSealed(
        files.resolve("disk-id-inode"),
        Files.getAttribute(id, "unix:ino") + " " + Files.getAttribute(id, "unix:ctime"));
    Files.createFile(files.resolve("snapshot.0"));
    Files.write(files.resolve("log.1"), new byte[1 << 20]);
    assertThat(load()).isEqualTo(-77);
  }

  @Test
  void diskWithoutASnapshotGetsANewId() throws IOException {
    Files.delete(files.resolve("snapshot.0"));

    assertThat(load()).isNotEqualTo(-77);
  }

  @Test
  void filesThatWerePutBackFromABackupGetANewId() throws IOException {
    Path copy = Files.copy(id, files.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.move(copy, id, StandardCopyOption.REPLACE_EXISTING);

    assertThat(load()).isNotEqualTo(-77);
  }

  @Test
  void filesThatWereWrittenOverFromABackupGetANewId() throws IOException {
    Object changed = Files.getAttribute(id, "unix:ctime");
    // The file system's clock may be coarse.
    while (changed.equals(Files.getAttribute(id, "unix:ctime"))) {
      Files.write(id, Files.readAllBytes(id));
    }

    assertThat(load()).isNotEqualTo(-77);
  }

  @Test
  @Tag("known-bug")
  void changeOfOwnerDoesNotMakeACopy() throws IOException {
    Object changed = Files.getAttribute(id, "unix:ctime");
    while (changed.equals(Files.getAttribute(id, "unix:ctime"))) {
      Files.setOwner(id, Files.getOwner(id));
    }

    long loaded = load();
    assertThrows(AssertionError.class, () -> assertThat(loaded).isEqualTo(-77));
  }

  @Test
  void logThatAloneWasPutBackGivesANewId() throws IOException {
    Files.setLastModifiedTime(files.resolve("log.1"), FileTime.fromMillis(0));

    assertThat(load()).isNotEqualTo(-77);
  }

  @Test
  void logThatWasPutBackGivesOnlyOneNewIdEachTime() throws IOException {
    putLogBack();
    long first = load();
    assertThat(load()).isEqualTo(first).isNotEqualTo(-77);

    putLogBack();
    assertThat(load()).isNotEqualTo(first);
  }

  /** Returns once the file system's clock, which may be coarse, has moved on. */
  private void putLogBack() throws IOException {
    Path log = Files.setLastModifiedTime(files.resolve("log.1"), FileTime.fromMillis(0));
    Path clock = files.resolve("clock");
    do {
      Files.write(clock, new byte[1]);
    } while (Files.getAttribute(clock, "unix:ctime").equals(Files.getAttribute(log, "unix:ctime")));
  }

  @Test
  void logThatWasEmptiedOrDeletedGivesANewId() throws IOException {
    Files.write(files.resolve("log.1"), new byte[0]);
    long emptied = load();
    Files.delete(files.resolve("log.1"));

    assertThat(emptied).isNotIn(-77L, load());
  }

  @Test
  void newIdOutlastsARestart() throws IOException {
    Files.delete(id);
    long first = load();

    assertThat(load()).isEqualTo(first).isNotEqualTo(-77);
  }

  @Test
  void onlyFilesThatFormat9LeftInPlaceCountAsItsDisk() throws IOException {
    Files.delete(id);
    Files.delete(files.resolve("disk-id-inode"));
    assertThat(load()).matches(KnownDisks::predatesFormat10).isEqualTo(load());

    Files.delete(files.resolve("log.1"));
    assertThat(KnownDisks.predatesFormat10(load())).isFalse();
  }

  @Test
  void startThatEndsBeforeItsLastWriteKeepsTheId() throws IOException {
    loadWithoutTheLastWrite();

    assertThat(load()).isEqualTo(-77);
  }

  @Test
  void upgradeThatEndsBeforeItsLastWriteStillHasTheDiskOfFormat9() throws IOException {
    Files.delete(id);
    Files.delete(files.resolve("disk-id-inode"));
    loadWithoutTheLastWrite();

    assertThat(load()).matches(KnownDisks::predatesFormat10);
  }

  @Test
  void recordOfAnEarlierStartGivesANewId() throws IOException {
    byte[] earlier = Files.readAllBytes(files.resolve("disk-id-inode"));
    assertThat(load()).isEqualTo(-77);
    Files.write(files.resolve("disk-id-inode"), earlier);

    assertThat(load()).isNotEqualTo(-77);
  }

  private void loadWithoutTheLastWrite() throws IOException {
    Path draft = Files.createDirectory(files.resolve("disk-id-inode.draft"));
    Path obstacle = Files.createFile(draft.resolve("obstacle"));
    var _ = load();
    Files.delete(obstacle);
    Files.delete(draft);
  }

  private long load() throws IOException {
    DiskId disk = new DiskId(files, () -> false);
    disk.load();
    return disk.get();
  }
}
