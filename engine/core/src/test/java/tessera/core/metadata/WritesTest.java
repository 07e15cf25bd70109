package tessera.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tessera.protocol.JobSpec;

class WritesTest {
  @Test
  void flagOfTheJobsOwnThatIsNamedPublishNamesNoTable() {
    assertThat(Writes.guess(job("--publish", "--rounds", "3"), Optional.empty()).table()).isEmpty();
    assertThat(Writes.guess(job("--publish", "ranks"), Optional.empty()).table()).contains("ranks");
  }

  private static JobSpec job(String... arguments) {
    return new JobSpec("job", 1, "pagerank", new byte[0], List.of(arguments), "/", 1, 0, "", 0, 0);
  }
}
