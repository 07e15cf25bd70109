package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Output;
import tessera.api.Records;
import tessera.testkit.cluster.SingleJobRun;
import tessera.testkit.world.World;

@ExtendWith(TesseraExtension.class)
class TsvOutputTest {
  private static final String CITIES = "New York,8\nSan Luis Obispo,1\n";

  private static final Job COPY =
      (tables, options) -> {
        Records<List<String>> rows =
            Records.declare(
                tables,
                "rows",
                Records.columns(
                    FileInput.from(options),
                    List.of("city", "size"),
                    row -> List.of(row.getString(0), row.getString(1))));
        Output output = tables.output();
        var copy =
            tables.kernel(
                "copy",
                partition ->
                    partition
                        .of(rows)
                        .forEach(
                            row -> partition.of(output).add(row.get(0)).add(row.get(1)).endLine()));
        return controller -> controller.pass(copy);
      };

  @Test
  void fieldsAreSeparatedByTabsThroughCrashes(JobTester tester) {
    JobResult result =
        tester.file("in.csv", CITIES).run(() -> COPY, "--input=in.csv", "--output-format=tsv");

    assertThat(result.lines()).containsExactly("New York\t8", "San Luis Obispo\t1");
    assertThat(result.byKey()).containsEntry("New York", "8");
  }

  @ParameterizedTest
  @CsvSource({"none,.tsv", "zstd,.tsv.zst"})
  void fieldsWithSpacesAreReadBackWhole(String compression, String extension, JobTester tester) {
    List<String> options =
        List.of("--input=in.csv", "--output-format=tsv", "--output-compression=" + compression);
    Map<String, byte[]> written =
        new SingleJobRun(
                () -> COPY,
                options,
                Map.of(World.SHARED + "/in.csv", CITIES.getBytes(StandardCharsets.UTF_8)))
            .run(2, 2, 0, _ -> {})
            .requireDone()
            .files();
    written.forEach((name, content) -> tester.file("written/" + name, content));

    assertThat(written.keySet()).anyMatch(name -> name.endsWith(extension));
    assertThat(
            tester.crashRuns(0).run(() -> COPY, "--input=written", "--output-format=tsv").lines())
        .containsExactly("New York\t8", "San Luis Obispo\t1");
  }

  @Test
  void tabInAFieldFailsTheJob(JobTester tester) {
    tester.file("in.csv", "a\tb,1\n");

    assertThatThrownBy(() -> tester.run(() -> COPY, "--input=in.csv", "--output-format=tsv"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("holds a tab");
  }

  @ParameterizedTest
  @CsvSource({"text", "tsv"})
  void lineBreakInAFieldFailsTheJob(String format, JobTester tester) {
    tester.file("in.csv", "\"a\nb\",1\n");

    assertThatThrownBy(() -> tester.run(() -> COPY, "--input=in.csv", "--output-format=" + format))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("holds a line break");
  }
}
