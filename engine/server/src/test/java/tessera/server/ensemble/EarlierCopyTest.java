package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.core.metadata.KnownDisks;

class EarlierCopyTest {
  @TempDir Path state;

  @Test
  void copyIsKnownThoughATransactionCameBetweenItsStampAndItsLog() throws IOException {
    Path stamp = Files.createFile(state.resolve("node.properties"));
    long stamped = Files.getLastModifiedTime(stamp).toMillis();
    Path files = Files.createDirectories(new DataDirectory(state).files);
    try (FileTxnLog log = new FileTxnLog(files.toFile())) {
      for (int zxid = 1; zxid <= 2; zxid++) {
        long millis = stamped + (zxid == 1 ? -60_000 : 5000);
        var header = new TxnHeader(1, zxid, zxid, millis, ZooDefs.OpCode.createSession);
        log.append(new Request(1, zxid, header.getType(), header, new CreateSessionTxn(1), zxid));
      }
      log.commit();
    }
    assertThat(EarlierCopy.isIn(state)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void youngStampOrCopiedLogShowsACopyForGood(boolean younger, boolean copiedLog)
      throws IOException {
    Path stamp = Files.createFile(state.resolve("node.properties"));
    DataDirectory data = new DataDirectory(state);
    long millis = Files.getLastModifiedTime(stamp).toMillis() + (younger ? -5000 : 5000);
    try (FileTxnLog log = new FileTxnLog(Files.createDirectories(data.files).toFile())) {
      var header = new TxnHeader(1, 1, 1, millis, ZooDefs.OpCode.createSession);
      log.append(new Request(1, 1, header.getType(), header, new CreateSessionTxn(1), 1));
      log.commit();
    }
    if (copiedLog) {
      Files.setLastModifiedTime(data.files.resolve("log.1"), FileTime.fromMillis(0));
    }

    assertThat(EarlierCopy.isIn(state)).isEqualTo(younger || copiedLog);
    Files.createFile(data.files.resolve("snapshot.0"));
    data.disk.load();
    assertThat(KnownDisks.predatesFormat10(data.disk.get())).isEqualTo(!younger && !copiedLog);
    assertThat(EarlierCopy.isIn(state)).isEqualTo(younger || copiedLog);
  }
}
