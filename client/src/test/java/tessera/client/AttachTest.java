package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.protocol.JobSpec;

class AttachTest {
  @TempDir Path first;
  @TempDir Path second;

  @Test
  void workingDirectoryMattersOnlyToRelativePaths() {
    JobSpec job = job("--input links", first);
    assertThat(Attach.isSameJob(job, true, job("--input links", first))).isTrue();
    assertThat(Attach.isSameJob(job, true, job("--input links", second))).isFalse();
    assertThat(Attach.isSameJob(job, false, job("--input links", second))).isTrue();
  }

  @Test
  void jobThatWasRunAgainIsFoundWithoutItsOverwrite() {
    JobSpec plain = job("--output ranks", first);
    JobSpec again = job("--output ranks --overwrite", first);
    assertThat(Attach.isSameJob(again, true, plain)).isTrue();
    assertThat(Attach.isSameJob(plain, true, again)).isFalse();
  }

  @Test
  void storeIsTheSameInAnotherSpelling() {
    JobSpec job = job("--publish ranks", first).withStore("s3://b/store");
    assertThat(Attach.hasSameSettings(job, job.withStore("s3a://b/store"))).isTrue();
    assertThat(Attach.hasSameSettings(job, job.withStore("s3://b/store/"))).isTrue();
    assertThat(Attach.hasSameSettings(job, job.withStore("s3a://b/other"))).isFalse();
    assertThat(
            Attach.hasSameSettings(
                job.withStore("hdfs:///b/store"), job.withStore("hdfs://b/store")))
        .isFalse();
  }

  private static JobSpec job(String arguments, Path directory) {
    return new JobSpec(
        "job",
        1,
        "pagerank",
        new byte[0],
        List.of(arguments.split(" ")),
        directory.toString(),
        1,
        0,
        "",
        0,
        0);
  }
}
