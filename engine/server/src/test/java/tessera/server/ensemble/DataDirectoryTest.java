package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path state;

  @Test
  void fallingBackFromADamagedSnapshotIsNoticed() throws IOException {
    DataDirectory data = new DataDirectory(state);
    FileTxnSnapLog files = data.open();
    DataTree tree = new DataTree();
    files.save(tree, new ConcurrentHashMap<>(), false);
    tree.lastProcessedZxid = 7;
    Path newest = files.save(tree, new ConcurrentHashMap<>(), false).toPath();
    assertThat(new ObservedDatabase(files).loadDataBase()).isEqualTo(7);
    data.requireNewestSnapshot(files);

    Files.writeString(newest, "what a failing disk returns");
    assertThat(new ObservedDatabase(files).loadDataBase()).isZero();
    assertThatThrownBy(() -> data.requireNewestSnapshot(files)).hasMessageContaining("snapshot.7");
    files.close();
  }

  @Test
  void aSnapshotThatIsCutShortLeavesTheLastOneOfItsName() throws IOException {
    FileTxnSnapLog files = new DataDirectory(state).open();
    Path snapshot = files.save(new DataTree(), new ConcurrentHashMap<>(), false).toPath();
    byte[] whole = Files.readAllBytes(snapshot);
    DataTree cutShort =
        new DataTree() {
          @Override
          public void serialize(OutputArchive archive, String tag) throws IOException {
            throw new IOException("no power");
          }
        };
    assertThatThrownBy(() -> files.save(cutShort, new ConcurrentHashMap<>(), false))
        .hasMessage("no power");
    assertThat(snapshot).hasBinaryContent(whole);
    files.close();
  }

  @Test
  void filesThatWerePutBackFromABackupAreANewDisk(@TempDir Path backup) throws IOException {
    DataDirectory data = new DataDirectory(state);
    FileTxnSnapLog files = data.open();
    long id = data.diskId();
    files.save(new DataTree(), new ConcurrentHashMap<>(), false);
    files.close();
    assertThat(data.diskId()).isEqualTo(id);

    Path history = state.resolve("zookeeper/version-2");
    try (Stream<Path> all = Files.list(history)) {
      for (Path file : all.toList()) {
        Path copy = backup.resolve(file.getFileName());
        Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
        Files.move(copy, file, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    long next = data.diskId();

    assertThat(next).isNotEqualTo(id);
    assertThat(data.diskId()).isEqualTo(next);
  }

  @Test
  void filesThatWereWrittenOverFromABackupAreANewDisk() throws IOException {
    DataDirectory data = new DataDirectory(state);
    FileTxnSnapLog files = data.open();
    long id = data.diskId();
    files.save(new DataTree(), new ConcurrentHashMap<>(), false);
    files.close();

    Path file = state.resolve("zookeeper/version-2/disk-id");
    Object changed = Files.getAttribute(file, "unix:ctime");
    // The file system's clock may be coarse.
    while (changed.equals(Files.getAttribute(file, "unix:ctime"))) {
      Files.write(file, Files.readAllBytes(file));
    }

    assertThat(data.diskId()).isNotEqualTo(id);
  }

  @Test
  void diskOfAnEarlierReleaseKeepsItsId() throws IOException {
    DataDirectory data = new DataDirectory(state);
    FileTxnSnapLog files = data.open();
    long id = data.diskId();
    files.save(new DataTree(), new ConcurrentHashMap<>(), false);
    files.close();
    Files.delete(state.resolve("zookeeper/version-2/disk-id-inode"));

    assertThat(data.diskId()).isEqualTo(id);
  }
}
