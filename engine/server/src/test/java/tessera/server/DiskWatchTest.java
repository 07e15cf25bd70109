package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.net.LoopScheduler;

class DiskWatchTest {
  @Test
  void aDiskIsHungFromTenSecondsIntoAWriteUntilThatEnds() {
    Semaphore disk = new Semaphore(0);
    try (LoopScheduler scheduler = new LoopScheduler(Throwable::printStackTrace)) {
      DiskWatch watch = new DiskWatch(scheduler, disk::acquireUninterruptibly);
      watch.start();
      await().until(disk::hasQueuedThreads);
      for (int tick = 0; tick < DiskWatch.HUNG_TICKS; tick++) {
        assertThat(watch.isHung()).isFalse();
        watch.tick();
      }
      assertThat(watch.problem()).contains("cannot write to its disk");

      disk.release(1_000);
      await().until(() -> !watch.isHung());
    }
  }

  @Test
  void diskThatRefusesAWriteIsReportedUntilItTakesOne(@TempDir Path parent) throws IOException {
    Path state = parent.resolve("state");
    try (LoopScheduler scheduler = new LoopScheduler(Throwable::printStackTrace)) {
      DiskWatch watch = DiskWatch.of(scheduler, state, /* checksRoom= */ true);
      watch.start();
      await().until(() -> watch.problem().contains("cannot write to its disk"));

      Files.createDirectory(state);
      await().until(() -> watch.problem().isEmpty());
    }
  }
}
