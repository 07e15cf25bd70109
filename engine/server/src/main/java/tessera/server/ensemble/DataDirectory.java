package tessera.server.ensemble;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapshotInfo;
import org.apache.zookeeper.server.persistence.Util;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.metadata.Ancestry;
import tessera.net.cluster.DurableFiles;
import tessera.protocol.Message.MetadataVersion;
import tessera.server.metadata.TreeEntries;

/**
 * A member's logs and snapshots.
 *
 * <p>Left to itself, a member that catches up by a snapshot keeps its old log, which then has a
 * gap; as a leader it later passes that log on as if it were whole. So every member that joins a
 * leader takes a snapshot from it, which replaces all that the member had.
 *
 * <p>ZooKeeper also writes its own snapshots in place and unforced, over the last one if nothing
 * has changed, though it cannot read its logs without one. Here each is whole on disk before it has
 * its name.
 */
final class DataDirectory {
  /** The fewest that ZooKeeper agrees to keep. */
  private static final int SNAPSHOTS_KEPT = 3;

  private static final String DRAFT = "draft";
  private static final String ONE_OF_THREE = "one-of-three";
  private static final String HISTORY = "{log,snapshot}.*";
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final long ROOM_BYTES = 16 << 20;

  /** More than ZooKeeper allocates for a log at a time. */
  private static final int PROBE_BYTES = 2 << 20;

  private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);

  private final Path state;
  private final Path path;
  final Path files;
  final Branches branches;
  final DiskId disk;

  /** While this exists, the files that a leader's snapshot replaces go here. */
  private final Path leaving;

  /** The version of the metadata that the member started with, until a snapshot replaces that. */
  volatile Optional<MetadataVersion> startedAt = Optional.empty();

  private Set<Path> lastPurged = Set.of();

  /** Why the last {@link #probe} failed, or empty. */
  volatile String writeProblem = "";

  DataDirectory(Path state) {
    this.state = state;
    path = state.resolve("zookeeper");
    files = path.resolve("version-2");
    leaving = path.resolve("leaving");
    branches = new Branches(path);
    disk = new DiskId(files, () -> EarlierCopy.isIn(state));
  }

  FileTxnSnapLog open() throws IOException {
    Files.createDirectories(files);
    DurableFiles.sync(path);
    DurableFiles.sync(state);
    install();
    disk.load();
    return new FileTxnSnapLog(path.toFile(), path.toFile()) {
      @Override
      public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean forced)
          throws IOException {
        synchronized (DataDirectory.this) {
          String name = Util.makeSnapshotName(tree.lastProcessedZxid);
          Path draft = path.resolve(DRAFT);
          try {
            new FileSnap(path.toFile()).serialize(tree, sessions, draft.toFile(), true);
            if (forced) {
              keepUnlessIncludedIn(tree);
            }
            // ZooKeeper forces only a snapshot that came from the leader.
            Path place = forced ? path : files;
            Files.move(draft, place.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.sync(place);
          } finally {
            Files.deleteIfExists(draft);
          }
          if (forced) {
            rollLog();
            install();
          }
          return files.resolve(name).toFile();
        }
      }
    };
  }

  private void keepUnlessIncludedIn(DataTree received) throws IOException {
    var ancestry = new Ancestry(key -> TreeEntries.read(received, key));
    if (startedAt.filter(version -> !ancestry.accountsFor(version)).isPresent()) {
      // It can no longer vouch for what it has acknowledged.
      disk.renew();
    }
    if (startedAt.filter(version -> !ancestry.includes(version)).isPresent()) {
      Files.createDirectories(leaving);
      DurableFiles.sync(path);
    }
    startedAt = Optional.empty();
  }

  /** Puts a snapshot from the leader in place of the history. A crash only makes it start over. */
  private synchronized void install() throws IOException {
    for (Path received : list(path, "snapshot.*")) {
      if (Files.exists(leaving)) {
        Path kept = Files.createDirectories(leaving.resolve(files.getFileName()));
        for (Path replaced : list(files, HISTORY)) {
          Files.move(replaced, kept.resolve(replaced.getFileName()));
        }
        DurableFiles.sync(kept);
        DurableFiles.sync(leaving);
        branches.keep(leaving);
      }
      for (Path replaced : list(files, HISTORY)) {
        Files.delete(replaced);
      }
      disk.expectNoLog();
      DurableFiles.sync(files);
      Files.move(received, files.resolve(received.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(files);
      DurableFiles.sync(path);
    }
  }

  /**
   * ZooKeeper falls back from a damaged snapshot to an older one, and replays the logs in between
   * without noticing if one of them is cut short. That history has a gap, yet could win an
   * election.
   */
  void requireNewestSnapshot(FileTxnSnapLog loaded) throws IOException {
    SnapshotInfo read = loaded.getLastSnapshotInfo();
    for (Path snapshot : snapshots()) {
      long zxid = Util.getZxidFromName(snapshot.getFileName().toString(), "snapshot");
      if (read != null && zxid > read.zxid) {
        throw new IOException(snapshot + " is damaged");
      }
    }
  }

  /** Deletes the snapshots and logs that later snapshots have made needless. */
  synchronized void purge() throws IOException {
    disk.noticeLog();
    Set<Path> snapshots = snapshots();
    if (snapshots.size() > SNAPSHOTS_KEPT && !snapshots.equals(lastPurged)) {
      PurgeTxnLog.purge(path.toFile(), path.toFile(), SNAPSHOTS_KEPT);
      lastPurged = snapshots();
    }
  }

  /** Whether the member last ran as one of three. */
  boolean isOneOfThree() {
    return Files.exists(path.resolve(ONE_OF_THREE));
  }

  void setOneOfThree(boolean is) throws IOException {
    if (!is && Files.deleteIfExists(path.resolve(ONE_OF_THREE))) {
      DurableFiles.sync(path);
    } else if (is && !isOneOfThree()) {
      try {
        Files.createFile(Files.createDirectories(path).resolve(ONE_OF_THREE));
      } catch (IOException e) {
        LOG.debug("a restart as the ensemble grows would wait for all five: {}", e.toString());
      }
    }
  }

  /** Tries a write, and returns whether the disk took it. */
  boolean probe() {
    Path probe = state.resolve("write-probe");
    String problem = "";
    try {
      try {
        Files.write(probe, new byte[PROBE_BYTES]);
      } finally {
        Files.deleteIfExists(probe);
      }
    } catch (IOException e) {
      problem = "cannot write to its disk: " + e.getMessage();
    }
    if (!problem.isEmpty() && writeProblem.isEmpty()) {
      LOG.warn("this controller {}; it neither votes nor leads until it can", problem);
    }
    writeProblem = problem;
    return problem.isEmpty();
  }

  void awaitWritable() throws InterruptedException {
    while (!probe()) {
      Thread.sleep(PROBE_PERIOD);
    }
  }

  /** Tells a full disk from a damaged one. */
  boolean hasRoom() throws IOException {
    return Files.getFileStore(state).getUsableSpace() > ROOM_BYTES;
  }

  /** Leaves the member with an empty disk, and returns where its files went. */
  Path setAside(String why) throws IOException {
    return Files.move(files, Files.createTempDirectory(state, why + "-").resolve("version-2"));
  }

  private Set<Path> snapshots() throws IOException {
    return list(files, "snapshot.*");
  }

  private static Set<Path> list(Path directory, String pattern) throws IOException {
    Set<Path> paths = new TreeSet<>();
    try (DirectoryStream<Path> found = Files.newDirectoryStream(directory, pattern)) {
      found.forEach(paths::add);
    }
    return paths;
  }
}
