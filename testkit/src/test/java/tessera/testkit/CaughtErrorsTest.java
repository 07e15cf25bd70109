package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Job;
import tessera.api.Merge;
import tessera.api.Output;
import tessera.api.Partitioner;

/** What would leave a wrong result fails the job, even if the job's code catches the exception. */
class CaughtErrorsTest {
  @Test
  void exactSumThatOverflowsFailsTheJob() {
    assertFails(
        "is an exact sum with the bound 1.0",
        (tables, _) -> {
          DoubleTable sums = tables.doubles("sums", Partitioner.hash(), Merge.exactSum(1));
          var add = tables.kernel("add", partition -> partition.of(sums).update(5, 1));
          return controller -> catchThrowable(() -> controller.round(add));
        });
  }

  @Test
  void valueThatAnExactSumRefusesFailsTheJob() {
    assertFails(
        "was sent NaN",
        (tables, _) -> {
          DoubleTable sums = tables.doubles("sums", Partitioner.hash(), Merge.exactSum(1));
          var add =
              tables.kernel(
                  "add",
                  partition -> catchThrowable(() -> partition.of(sums).update(5, Double.NaN)));
          return controller -> controller.round(add);
        });
  }

  @Test
  void valueThatAnAggregateRefusesFailsTheJob() {
    assertFails(
        "was sent 3.0",
        (tables, _) -> {
          DoubleAggregate sum = tables.doubleAggregate("sum", Merge.exactSum(1));
          var add =
              tables.kernel("add", partition -> catchThrowable(() -> partition.update(sum, 3)));
          return controller -> controller.round(add);
        });
  }

  @Test
  void lineBreakInAFieldFailsTheJob() {
    assertFails("line break", writing(lines -> lines.add("sec\nond")));
  }

  @Test
  void halfOfASurrogatePairInAFieldFailsTheJob() {
    assertFails("surrogate", writing(lines -> lines.add(String.valueOf((char) 0xd83d))));
  }

  @Test
  void fieldBeyondItsArrayFailsTheJob() {
    assertFails("out of bounds", writing(lines -> lines.add(new byte[1], 0, 2)));
  }

  @Test
  void fieldOfAnotherTypeFailsAJobThatWritesParquet() {
    assertFails("same types", writing(lines -> lines.add(0.5)), "--output-format", "parquet");
  }

  private static Job writing(Consumer<Output.Lines> badField) {
    return (tables, _) -> {
      Output output = tables.output();
      var write =
          tables.kernel(
              "write",
              partition -> {
                Output.Lines lines = partition.of(output);
                lines.add(1).add("first").endLine();
                var _ = catchThrowable(() -> badField.accept(lines.add(2)));
                lines.add("third").endLine();
              });
      return controller -> controller.pass(write);
    };
  }

  private static void assertFails(String message, Job job, String... options) {
    assertThatThrownBy(() -> new JobTester().crashRuns(0).run(() -> job, options))
        .hasMessageContaining(message);
  }
}
