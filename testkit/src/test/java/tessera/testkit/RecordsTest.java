package tessera.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.Codec;
import tessera.api.Fields;
import tessera.api.FileInput;
import tessera.api.Job;
import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Options;
import tessera.api.Output;
import tessera.api.Partitioner;
import tessera.api.Program;
import tessera.api.Records;
import tessera.api.Tables;

/** Tables of parsed records, scanned and cached, in whole jobs. */
@ExtendWith(TesseraExtension.class)
@Tag("slow")
class RecordsTest {
  private static final String RATINGS =
      IntStream.range(0, 3000)
          .mapToObj(i -> (1 + i % 5) + "\ta remark\t" + i % 3 + "\n")
          .collect(Collectors.joining("", "stars\tremark\tuser\n", ""));

  record Rating(long user, long stars) {
    static Rating parse(Fields row) {
      if (row.getLong(1) > 5) {
        throw new BadRecordException("at most 5 stars");
      }
      return new Rating(row.getLong(0), row.getLong(1));
    }
  }

  /** Adds up each user's stars, three times over, in a kernel that swallows exceptions. */
  private static final class Stars implements Job {
    @Override
    public Program declare(Tables tables, Options options) {
      Records.Source<Rating> source =
          Records.columns(FileInput.from(options), List.of("user", "stars"), Rating::parse);
      Records<Rating> ratings =
          options.text("--mode").equals("cache")
              ? Records.declare(tables, "ratings", source.cached(Codec.ofRecord(Rating.class)))
              : Records.declare(tables, "ratings", source);
      LongTable sums = tables.longs("sums", Partitioner.hash(), Merge.sum());
      Output output = tables.output();
      var add =
          tables.kernel(
              "add",
              partition -> {
                try {
                  partition.of(ratings).forEach(r -> partition.of(sums).update(r.user, r.stars));
                } catch (BadInputException _) {
                  // The job must fail all the same.
                }
              });
      var write =
          tables.kernel(
              "write",
              p -> p.of(sums).forEach((user, sum) -> p.of(output).add(user).add(sum).endLine()));
      return controller -> {
        IntStream.range(0, 3).forEach(_ -> controller.round(add));
        controller.pass(write);
      };
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--mode=scan", "--mode=cache"})
  void everyGoodRecordCountsOnceThroughCrashes(String mode, JobTester tester) {
    tester.crashRuns(6).file("in/a", RATINGS).file("in/b.csv", "user,stars\n7,9\n7,2\nx,1\n");
    JobResult result =
        tester.run(Stars::new, "--input=in", "--header", "--max-bad-records=2", mode);

    assertThat(result.lines()).containsExactly("0 9000", "1 9000", "2 9000", "7 6");
    assertThat(String.join("\n", result.notes()))
        .contains("Skipped 2 bad records", "b.csv: byte 11: expected at most 5 stars");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--mode=scan", "--mode=cache"})
  void badRecordFailsTheJobWithItsLine(String mode, JobTester tester) {
    tester.file("in", RATINGS + "4\tfine\tbob\n");
    assertThatThrownBy(() -> tester.run(Stars::new, "--input=in", "--header", mode))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("/in:3002: expected a whole number in column user", "bob");
  }

  @Test
  void limitOnBadRecordsIsForTheWholeInput(JobTester tester) {
    tester.file("in/a", "1 9\n1 1\n").file("in/b", "2 9\n");
    assertThatThrownBy(
            () -> tester.run(Stars::new, "--input=in", "--max-bad-records=1", "--mode=scan"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("the input has 2 bad records");
  }

  @Test
  void missingColumnIsNamed(JobTester tester) {
    tester.crashRuns(0).file("in.csv", "who,stars\n1,2\n");
    assertThatThrownBy(() -> tester.run(Stars::new, "--input=in.csv", "--header", "--mode=scan"))
        .hasMessageContaining("the job reads user,stars, but the file has the columns who, stars");
    assertThat(
            tester
                .run(Stars::new, "--input=in.csv", "--header", "--columns=who,1", "--mode=scan")
                .lines())
        .containsExactly("1 6");
  }

  @Test
  void otherExceptionOfAParserShowsTheRecordAndHowToSkipIt(JobTester tester) {
    Job job =
        (tables, options) -> {
          Records<LocalDate> days =
              Records.declare(
                  tables,
                  "days",
                  Records.columns(
                      FileInput.from(options),
                      List.of("user", "day"),
                      row -> LocalDate.parse(row.getString(1))));
          var read = tables.kernel("read", partition -> partition.of(days).forEach(_ -> {}));
          return controller -> controller.pass(read);
        };
    tester.file("in.csv", "1,2020-01-31\n2,yesterday\n");

    assertThatThrownBy(() -> tester.run(() -> job, "--input=in.csv", "--max-bad-records=5"))
        .hasMessageContainingAll(
            "DateTimeParseException",
            "on the record \"2,yesterday\"",
            "throw BadRecordException to skip it");
  }
}
