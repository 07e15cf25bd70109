package tessera.node.ensemble;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import tessera.node.cluster.DurableFiles;

/** A member's logs and snapshots. */
final class DataDirectory {
  /** The fewest that ZooKeeper agrees to keep. */
  private static final int SNAPSHOTS_KEPT = 3;

  private static final long ROOM_BYTES = 16 << 20;

  private final Path state;
  private final Path path;
  private final Path files;
  private Set<Path> lastPurged = Set.of();

  DataDirectory(Path state) {
    this.state = state;
    path = state.resolve("zookeeper");
    files = path.resolve("version-2");
  }

  FileTxnSnapLog open() throws IOException {
    Files.createDirectories(files);
    return new FileTxnSnapLog(path.toFile(), path.toFile());
  }

  /** ZooKeeper forces its logs but not its snapshots, without which it cannot read the logs. */
  void syncSnapshots() throws IOException {
    for (Path snapshot : snapshots()) {
      DurableFiles.sync(snapshot);
    }
    DurableFiles.sync(files);
    DurableFiles.sync(path);
    DurableFiles.sync(state);
  }

  /** Deletes the snapshots and logs that later snapshots have made needless. */
  void purge() throws IOException {
    Set<Path> snapshots = snapshots();
    if (snapshots.size() > SNAPSHOTS_KEPT && !snapshots.equals(lastPurged)) {
      syncSnapshots();
      PurgeTxnLog.purge(path.toFile(), path.toFile(), SNAPSHOTS_KEPT);
      lastPurged = snapshots();
    }
  }

  /** Tells a full disk from a damaged one. */
  boolean hasRoom() throws IOException {
    return Files.getFileStore(state).getUsableSpace() > ROOM_BYTES;
  }

  /** Leaves the member with an empty disk, and returns where its files went. */
  Path setAside() throws IOException {
    return Files.move(files, Files.createTempDirectory(state, "damaged-").resolve("version-2"));
  }

  private Set<Path> snapshots() throws IOException {
    Set<Path> snapshots = new TreeSet<>();
    try (DirectoryStream<Path> found = Files.newDirectoryStream(files, "snapshot.*")) {
      found.forEach(snapshots::add);
    }
    return snapshots;
  }
}
