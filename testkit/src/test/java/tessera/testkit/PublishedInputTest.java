package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.Codec;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.Output;
import tessera.api.PublishedInput;
import tessera.api.Records;

/** Testing a job that reads a published table. */
@ExtendWith(TesseraExtension.class)
class PublishedInputTest {
  private static final Job COPY =
      (tables, _) -> {
        var counts =
            PublishedInput.declare(tables, "counts", "counts", PublishedInput.Mode.REQUIRED);
        Output output = tables.output();
        var copy =
            tables.kernel(
                "copy",
                partition ->
                    partition
                        .of(counts)
                        .forEach(
                            row ->
                                partition
                                    .of(output)
                                    .add(row.getText(0))
                                    .add(row.getLong(1))
                                    .endLine()));
        return controller -> controller.pass(copy);
      };

  @Test
  void jobReadsGivenRowsThroughCrashes(JobTester tester) {
    tester.published("counts", List.of(List.of("a", 1), List.of("b", 2L)));

    assertThat(tester.run(() -> COPY).lines()).containsExactly("a 1", "b 2");
  }

  @Test
  void oneLookupMayTakeLongerThanAHolderHasForARequest(JobTester tester) {
    long[] keys = LongStream.range(0, 16_000).toArray();
    tester
        .crashRuns(0)
        .published("ranks", LongStream.of(keys).mapToObj(key -> List.of(key, 2 * key)).toList());
    Job look =
        (tables, _) -> {
          var ranks =
              PublishedInput.declare(tables, "ranks", "ranks", PublishedInput.Mode.REQUIRED);
          var check =
              tables.kernel(
                  "check",
                  partition -> {
                    if (partition.index() == 0) {
                      assertThat(
                              partition.of(ranks).getAll(keys).stream()
                                  .map(row -> row.orElseThrow().getLong(1))
                                  .toList())
                          .isEqualTo(LongStream.of(keys).map(key -> 2 * key).boxed().toList());
                    }
                  });
          return controller -> controller.pass(check);
        };

    var _ = tester.run(() -> look);
  }

  @Test
  void jobReadsWhatAnotherJobPublishes(JobTester tester) {
    Job countLines =
        (tables, options) -> {
          var text =
              Records.declare(
                  tables,
                  "text",
                  Records.lines(FileInput.from(options), line -> line.getString(0)));
          var counts = tables.objects("counts", Codec.STRING, Codec.LONG, Long::sum);
          Output output = tables.output();
          var count =
              tables.kernel(
                  "count",
                  partition ->
                      partition.of(text).forEach(line -> partition.of(counts).update(line, 1L)));
          var write =
              tables.kernel(
                  "write",
                  partition ->
                      partition
                          .of(counts)
                          .forEach(
                              (line, times) ->
                                  partition.of(output).add(line).add(times).endLine()));
          return controller -> {
            controller.round(count);
            controller.pass(write);
          };
        };
    tester
        .crashRuns(2)
        .file("text", "b\na\nb\n")
        .published("counts", () -> countLines, "--input", "text");

    assertThat(tester.run(() -> COPY).lines()).containsExactly("a 1", "b 2");
  }

  @Test
  void tableThatCannotBePublishedIsNamed(JobTester tester) {
    tester.published("counts", List.of(List.of("a", 1), List.of("a", 2)));

    assertThatThrownBy(() -> tester.run(() -> COPY))
        .hasMessageStartingWith("could not publish the table counts");
  }

  @Test
  void missingTableSuggestsTheClusterOption(JobTester tester) {
    assertThatThrownBy(() -> tester.run(() -> COPY))
        .hasMessageContainingAll("no published table named counts", "--cluster");
  }
}
