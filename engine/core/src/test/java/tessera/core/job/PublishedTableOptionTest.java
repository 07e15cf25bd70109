package tessera.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.protocol.JobSpec;

class PublishedTableOptionTest {
  @Test
  void flagOfTheJobsOwnThatIsNamedPublishNamesNoTable() {
    assertThat(Arguments.publishedTable(job("--publish", "--rounds", "3"))).isEmpty();
    assertThat(Arguments.publishedTable(job("--publish", "ranks"))).contains("ranks");
  }

  private static JobSpec job(String... arguments) {
    return new JobSpec("job", 1, "pagerank", new byte[0], List.of(arguments), "/", 1, 0, "", 0, 0);
  }
}
