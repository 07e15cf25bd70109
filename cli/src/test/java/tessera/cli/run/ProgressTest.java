package tessera.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.core.wire.Event;
import tessera.core.wire.Event.Field;

class ProgressTest {
  @Test
  void publishedInputIsReportedWithItsVersion() {
    assertThat(shown("loaded", Field.of("table_version", 3)))
        .startsWith("Loaded version 3 of a published table in ");
    assertThat(shown("loaded", Field.of("records", 5), Field.of("table_version", 3)))
        .startsWith("Loaded 5 records and version 3 of a published table in ");
  }

  @Test
  void inputsWithoutCountsAreNotReportedAsVectors() {
    assertThat(shown("loaded")).startsWith("Loaded the job's inputs in ");
    assertThat(shown("loaded", Field.of("table_version", 0)))
        .startsWith("Loaded the job's inputs in ");
  }

  @Test
  void roundShowsOnlyTheJobsOwnAggregates() {
    assertThat(shown("round", Field.of("published_rows", 0), Field.of("changed", 2)))
        .contains("changed 2")
        .doesNotContain("published_rows");
  }

  private static String shown(String kind, Field... fields) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new Progress(new PrintStream(out, true, UTF_8), false)
        .show(new Event(1, kind, List.of(fields)));
    return out.toString(UTF_8);
  }
}
