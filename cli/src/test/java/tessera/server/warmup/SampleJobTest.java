package tessera.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.api.Job;
import tessera.cli.bundled.BundledJobs;
import tessera.core.spi.JobLoader;
import tessera.formats.Storage;

/** It is in this module because only this one has the bundled jobs. */
class SampleJobTest {
  @TempDir Path state;

  private final AtomicInteger loads = new AtomicInteger();

  @Test
  void everyRunIsDoneAndLeavesNoFile() throws Exception {
    assertThat(job(() -> {}).start().get(5, TimeUnit.MINUTES)).isTrue();

    // Each run is loaded by its driver and both executors.
    assertThat(loads.get()).isGreaterThanOrEqualTo(2 * 3);
    assertThat(state).isEmptyDirectory();
  }

  @Test
  void jobThatIsStoppedAsItsExecutorsBeginEnds() throws Exception {
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    SampleJob job = job(() -> begun.complete(true));
    var _ = begun.thenRun(job::stop);

    assertThat(job.start().get(5, TimeUnit.MINUTES)).isFalse();
    assertThat(state).isEmptyDirectory();
  }

  private SampleJob job(Runnable onThirdLoad) {
    JobLoader counting =
        new JobLoader() {
          @Override
          public Job load(String name, byte[] jar) {
            if (loads.incrementAndGet() == 3) {
              onThirdLoad.run();
            }
            return BundledJobs.loader().load(name, jar);
          }
        };
    return new SampleJob(Storage.localDisk(state), counting, 100_000, 2);
  }
}
