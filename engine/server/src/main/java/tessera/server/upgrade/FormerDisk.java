package tessera.server.upgrade;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import tessera.net.cluster.DurableFiles;

/** The id by which format 8 knew a controller's disk; see {@code WitnessRecords}. */
public final class FormerDisk {
  private FormerDisk() {}

  /**
   * The id beside ZooKeeper's files, or 0. A copy of the files has none, since it may be a backup:
   * no copy keeps a file's inode and time of change, even one that is written over the original.
   */
  public static long idIn(Path files) throws IOException {
    Path file = files.resolve("disk-id");
    Optional<String> id = DurableFiles.readSealed(file);
    if (id.isEmpty()) {
      return 0;
    }
    String inode =
        Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "unix:ctime");
    boolean original =
        DurableFiles.readSealed(files.resolve("disk-id-inode")).equals(Optional.of(inode));
    try (DirectoryStream<Path> snapshots = Files.newDirectoryStream(files, "snapshot.*")) {
      return original && snapshots.iterator().hasNext() ? Long.parseLong(id.get()) : 0;
    }
  }
}
