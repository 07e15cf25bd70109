package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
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
}
