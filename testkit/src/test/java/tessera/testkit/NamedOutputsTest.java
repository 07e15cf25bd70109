package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tessera.api.Codec;
import tessera.api.Column;
import tessera.api.Job;
import tessera.api.Output;

@ExtendWith(TesseraExtension.class)
class NamedOutputsTest {
  private static final List<Column> COLUMNS = List.of(Column.int64("n"), Column.float64("half"));

  /** Deals out the numbers below 300 over three passes, to an output for each remainder by 3. */
  private static final Job DEALER =
      (tables, _) -> {
        List<Output> outputs =
            List.of(
                tables.output(), tables.output("ones", COLUMNS), tables.output("twos", List.of()));
        tables.output("unused", COLUMNS);
        var write =
            tables.kernel(
                "write",
                Codec.INT,
                (partition, first) -> {
                  for (int n = first + partition.index(); n < first + 100; n += partition.count()) {
                    partition.of(outputs.get(n % 3)).add(n).add(n / 2.0).endLine();
                  }
                });
        return controller ->
            IntStream.of(0, 100, 200).forEach(first -> controller.round(write, first));
      };

  @Test
  void eachOutputHasItsOwnLinesThroughCrashes(JobTester tester) {
    JobResult result = tester.partitions(5).crashRuns(25).run(() -> DEALER);
    assertThat(result.lines()).isEqualTo(linesFrom(0));
    assertThat(result.lines("ones")).isEqualTo(linesFrom(1));
    assertThat(result.lines("twos")).isEqualTo(linesFrom(2));
    assertThat(result.lines("unused")).isEmpty();
    assertThat(result.file("ones-part-00004-2")).isNotEmpty();
  }

  @Test
  void lineThatContradictsTheColumnsFailsTheJobEvenIfCaught(JobTester tester) {
    assertRefused(tester, lines -> lines.add(1).add(2).endLine(), "half was written as INT64");
    assertRefused(tester, lines -> lines.add(1).endLine(), "a line ended without half");
    assertRefused(tester, lines -> lines.add(1), "a line ended without half");
    assertRefused(tester, lines -> lines.add(1).add(2.0).add(3), "a line has more fields");
  }

  @Test
  void programsFileMayNotTakeAPartsName(JobTester tester) {
    Job job =
        (tables, _) -> {
          Output ones = tables.output("ones", COLUMNS);
          return controller -> controller.write(ones, "ones-part-00000", new byte[1]);
        };
    assertThatThrownBy(() -> tester.run(() -> job)).hasMessageContaining("or is a part's");
  }

  private static void assertRefused(JobTester tester, Consumer<Output.Lines> line, String problem) {
    Job job =
        (tables, _) -> {
          Output output = tables.output(COLUMNS);
          var write =
              tables.kernel(
                  "write",
                  partition -> {
                    try {
                      line.accept(partition.of(output));
                    } catch (IllegalStateException _) {
                      // The job must fail all the same.
                    }
                  });
          return controller -> controller.pass(write);
        };
    assertThatThrownBy(() -> tester.run(() -> job)).hasMessageContaining(problem);
  }

  private static List<String> linesFrom(int first) {
    return IntStream.iterate(first, n -> n < 300, n -> n + 3)
        .mapToObj(n -> n + " " + n / 2.0)
        .sorted()
        .toList();
  }
}
