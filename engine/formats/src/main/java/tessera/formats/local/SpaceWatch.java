package tessera.formats.local;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import tessera.protocol.DiskSpace;

/**
 * Measures a file system on a thread of its own, since a disk that hangs would hold up the asker.
 */
final class SpaceWatch {
  private static final Duration PERIOD = Duration.ofSeconds(5);

  private final File directory;
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile DiskSpace latest = DiskSpace.UNKNOWN;

  SpaceWatch(Path directory) {
    this.directory = directory.toFile();
  }

  /** The first call starts the thread, which runs until the process ends. */
  DiskSpace latest() {
    if (!started.getAndSet(true)) {
      Thread.ofPlatform().daemon().name("disk-space").start(this::measure);
    }
    return latest;
  }

  private void measure() {
    while (true) {
      latest = new DiskSpace(directory.getUsableSpace(), directory.getTotalSpace());
      LockSupport.parkNanos(PERIOD.toNanos());
    }
  }
}
