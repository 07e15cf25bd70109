package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.metadata.TreeEntries;

class DataDirectoryTest {
  @TempDir Path state;

  /** A cluster that grows restarts its members, perhaps just after one has joined. */
  @Test
  void restartBetweenALeadersSnapshotAndTheNextWriteKeepsTheId() throws Exception {
    DataDirectory data = new DataDirectory(state);
    join(data, Histories.endingAt(5));

    assertThat(idAfterRestart()).isEqualTo(data.disk.get());
  }

  @Test
  void logThatFollowedALeadersSnapshotIsMissed() throws Exception {
    DataDirectory data = new DataDirectory(state);
    join(data, Histories.endingAt(5));
    Path log = Files.write(data.files.resolve("log.8"), new byte[1 << 20]);
    data.purge();
    Files.delete(log);

    assertThat(idAfterRestart()).isNotEqualTo(data.disk.get());
  }

  @Test
  void writeThatALeaderHadBegunWhenItDiedCostsNoId() throws Exception {
    DataDirectory data = new DataDirectory(state);
    data.startedAt = Optional.of(Histories.version(6));

    assertThat(join(data, Histories.withSuccessorFrom(5))).isEqualTo(data.disk.get());
  }

  @Test
  void writeThatMayHaveBeenConfirmedIsNotGivenUpUnderTheSameId() throws Exception {
    DataDirectory data = new DataDirectory(state);
    data.startedAt = Optional.of(Histories.version(6));

    assertThat(join(data, Histories.endingAt(5))).isNotEqualTo(data.disk.get());
  }

  /** Takes a leader's snapshot, and returns the id that the disk had before. */
  private static long join(DataDirectory data, Map<String, byte[]> entries) throws Exception {
    DataTree tree = new DataTree();
    tree.lastProcessedZxid = 7;
    String values = TreeEntries.ROOT + "/values";
    create(tree, TreeEntries.ROOT, new byte[0]);
    create(tree, values, new byte[0]);
    for (Map.Entry<String, byte[]> each : entries.entrySet()) {
      byte[] value = each.getValue();
      byte[] inline = ByteBuffer.allocate(1 + value.length).put(1, value).array();
      create(tree, values + "/" + each.getKey(), inline);
    }
    FileTxnSnapLog files = data.open();
    long before = data.disk.get();
    files.save(tree, new ConcurrentHashMap<>(), true);
    files.close();
    return before;
  }

  private static void create(DataTree tree, String path, byte[] data) throws KeeperException {
    tree.createNode(path, data, List.of(), 0, -1, 1, 0);
  }

  private long idAfterRestart() throws IOException {
    DataDirectory data = new DataDirectory(state);
    data.open().close();
    return data.disk.get();
  }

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
