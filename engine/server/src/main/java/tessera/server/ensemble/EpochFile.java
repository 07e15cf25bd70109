package tessera.server.ensemble;

import java.io.IOException;
import java.nio.file.Path;
import tessera.net.cluster.DurableFiles;

/**
 * One of ZooKeeper's two epochs, with a checksum after the line that ZooKeeper reads. Without it, a
 * flipped bit could let a stale history win an election, or make a member refuse every leader. A
 * damaged epoch counts as the least that it can be, which the guard allows for as on any old disk.
 */
final class EpochFile {
  private final Path file;
  private volatile long epoch;

  EpochFile(Path file, long least) throws IOException {
    this.file = file;
    epoch = DurableFiles.readSealed(file).map(Long::parseLong).orElse(-1L);
    if (epoch < least) {
      set(least);
    }
  }

  long get() {
    return epoch;
  }

  synchronized void set(long newEpoch) throws IOException {
    DurableFiles.writeSealed(file, Long.toString(newEpoch));
    epoch = newEpoch;
  }
}
