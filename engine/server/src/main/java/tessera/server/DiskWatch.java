package tessera.server;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.task.Ticks;
import tessera.protocol.spi.Scheduler;

/**
 * Notices that a controller's disk hangs or is full, by a write now and then. Time is counted in
 * ticks, so that a pause of the whole process is not taken for one of its disk.
 */
final class DiskWatch {
  static final int HUNG_TICKS = 10 * Ticks.PER_SECOND;

  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private static final int ROOM_BYTES = 2 << 20;

  /** Throws if the disk refuses what a controller must be able to write. */
  interface Write {
    void run() throws IOException;
  }

  private final Scheduler scheduler;
  private final Write write;
  private volatile String refusal = "";
  private volatile boolean writing;
  private volatile int ticksWriting;

  DiskWatch(Scheduler scheduler, Write write) {
    this.scheduler = scheduler;
    this.write = write;
  }

  /** An embedded ensemble finds out by itself that the disk is full, so it needs no such check. */
  static DiskWatch of(Scheduler scheduler, Path directory, boolean checksRoom) {
    return new DiskWatch(
        scheduler,
        () -> {
          force(directory.resolve("hang-probe"));
          if (checksRoom) {
            requireRoom(directory.resolve("write-probe"));
          }
        });
  }

  private static void requireRoom(Path file) throws IOException {
    try {
      Files.write(file, new byte[ROOM_BYTES]);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static void force(Path file) {
    try (FileChannel probe =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      probe.write(ByteBuffer.allocate(1));
      probe.force(false);
    } catch (IOException e) {
      LOG.debug("the disk answers, but with an error: {}", e.toString());
    }
  }

  void start() {
    scheduler.schedule(PERIOD, this::probe);
  }

  private void probe() {
    writing = true;
    scheduler.start(
        "probe-disk",
        () -> {
          tryToWrite();
          writing = false;
          scheduler.post(
              () -> {
                ticksWriting = 0;
                start();
              });
        });
  }

  private void tryToWrite() {
    try {
      write.run();
      refusal = "";
    } catch (IOException e) {
      if (refusal.isEmpty()) {
        LOG.warn("this controller cannot write to its disk: {}", e.getMessage());
      }
      refusal = "cannot write to its disk: " + e.getMessage();
    }
  }

  /** On the event loop. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop sets it.
  void tick() {
    if (writing && ++ticksWriting == HUNG_TICKS) {
      LOG.warn("this controller {}", problem());
    }
  }

  boolean isHung() {
    return ticksWriting >= HUNG_TICKS;
  }

  /** In words that follow the controller's name; or empty. */
  String problem() {
    return isHung() ? "cannot write to its disk: it does not answer" : refusal;
  }
}
