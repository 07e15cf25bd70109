package tessera.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.protocol.JobSpec;

class AttachTest {
  @TempDir Path first;
  @TempDir Path second;

  @ParameterizedTest
  @CsvSource({
    "--input /data/links --iterations 30 --publish ranks, true",
    "--input=hdfs://nn/day=*/ --undirected, true",
    "--input generated:web?links=1M, true",
    "--input links, false",
    "--input=links, false",
    "--input day-*, false",
    "--input /data/links --output results/today, false",
  })
  void workingDirectoryMattersOnlyToRelativePaths(String arguments, boolean same)
      throws IOException {
    Files.createFile(first.resolve("links"));

    assertThat(Attach.isSameJob(job(arguments, first), Optional.empty(), job(arguments, second)))
        .isEqualTo(same);
    assertThat(Attach.isSameJob(job(arguments, first), Optional.empty(), job(arguments, first)))
        .isTrue();
  }

  @Test
  void flagOfTheJobsOwnThatIsNamedPublishNamesNoTable() {
    assertThat(Attach.tableOf(job("--publish --rounds 3", first))).isEmpty();
    assertThat(Attach.tableOf(job("--publish ranks", first))).contains("ranks");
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
