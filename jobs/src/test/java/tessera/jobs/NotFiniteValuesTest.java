package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobTester;

/** NaN and the infinities mean in text what they mean in Parquet. */
class NotFiniteValuesTest {
  @ParameterizedTest
  @CsvSource({
    "NaN, 1799020800.5, 3",
    "nan, -inf, 3",
    "-nan, -5, 3",
    "nan, 2027-01-04, 3",
    "nan, '', 2 3",
    "NaN, nan, 2 3",
    "inf, Infinity, 2 3",
    "-Infinity, -5, 3",
    "5, +inf, 3",
    "name, nano, 3",
    "Ann, Nan, 3",
    "inf, pro, 3"
  })
  void nanIsAsEarlyAsNull(String first, String second, String targets) {
    assertThat(
            pages(
                "log.csv",
                "src,dst,at\n1,2,%s\n1,3,%s\n".formatted(first, second),
                "--header",
                "--latest-by=at"))
        .containsExactlyInAnyOrder(("1 " + targets).split(" "));
  }

  @ParameterizedTest
  @CsvSource({
    "NaN, 5, a > b OR a <= b OR a = b, false",
    "5, nan, a < b, false",
    "-inf, -5, a < b, true",
    "NaN, 5, a = a, false",
    "nan, inf, a > b, false",
    "inf, Infinity, a = b, true"
  })
  void twoFieldsOfCsvAreNumbersOnlyByACast(String a, String b, String condition, boolean holds) {
    assertThat(keepsAs("DECIMAL", a, b, condition)).isEqualTo(holds);
  }

  @ParameterizedTest
  @CsvSource({
    "Nan, Nan, a = b AND a <= b, true",
    "Nan, Nan, a <> b, false",
    "inf, Infinity, a = b, false",
    "Inf, Nan, a < b, true",
    "-inf, inf, a < b AND a = a, true",
    "nan, eng, a > b AND a = 'nan' AND a <> 'NaN', true"
  })
  void twoFieldsOfCsvAreTextOnlyByACast(String a, String b, String condition, boolean holds) {
    assertThat(keepsAs("VARCHAR", a, b, condition)).isEqualTo(holds);
  }

  private static boolean keepsAs(String type, String a, String b, String condition) {
    String cast = "CAST(a AS %s)".formatted(type);
    assertThatThrownBy(() -> keeps(a, b, condition)).hasMessageContaining(cast);
    return keeps(a, b, condition.replaceAll("\\ba\\b", cast));
  }

  private static boolean keeps(String a, String b, String condition) {
    String log = "src,dst,a,b\n1,2,%s,%s\n3,4,0,0\n".formatted(a, b);
    return pages("log.csv", log, "--header", "--where=src = 3 OR " + condition).contains("1");
  }

  /** Spark writes them as strings. */
  @ParameterizedTest
  @CsvSource({
    "NaN, a > b OR b < a, false",
    "-Infinity, a < b, true",
    "NaN, a = 'NaN' AND b <> 'NaN', true"
  })
  void stringsOfJsonMeetNumbersAsNumbers(String a, String condition, boolean holds) {
    String log =
        "{\"src\":3,\"dst\":4,\"a\":0,\"b\":0}\n{\"src\":1,\"dst\":2,\"a\":\"%s\",\"b\":-5}\n"
            .formatted(a);

    assertThat(pages("log.jsonl", log, "--where=src = 3 OR " + condition).contains("1"))
        .isEqualTo(holds);
  }

  private static Set<String> pages(String name, String text, String... options) {
    return new JobTester()
        .crashRuns(0)
        .file(name, text)
        .run(
            PageRank::new,
            Stream.concat(Stream.of("--input=" + name, "--iterations=1"), Stream.of(options))
                .toArray(String[]::new))
        .byKey()
        .keySet();
  }
}
