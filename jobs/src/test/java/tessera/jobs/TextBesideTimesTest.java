package tessera.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.jobs.pagerank.PageRank;
import tessera.testkit.JobTester;

/** Conditions on fields of CSV that mention a time, but cannot be read as one. */
class TextBesideTimesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"Sale ends May 5", "May 5", "10am", "01/02/2028", "2027-01-04 10:00 Meeting"})
  void anyTextIsTestedForEqualityByACast(String field) {
    assertThat(keepsAsText(field, "a != '2027-01-05' AND '2027-01-05' <> a")).isTrue();
    assertThat(keepsAsText(field, "a = '2027-01-05' OR a IN ('2027-01-06', '2027-01-07')"))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"Sale ends May 5, true", "Open until 10:30 pm, true", "1-2-34 Shibuya, false"})
  void proseIsOrderedAsTextByACast(String field, boolean isGreater) {
    assertThat(keepsAsText(field, "a > '2027-01-05'")).isEqualTo(isGreater);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-01-04 16:00:00 PST", "Jan 5 2027"})
  void timeThatCannotBeReadIsABadRecordBesideATime(String field) {
    assertThatThrownBy(() -> keeps(field, "a = '2027-01-05'"))
        .hasMessageContainingAll("log.csv:2", "expected a time");
  }

  private static boolean keepsAsText(String field, String condition) {
    assertThatThrownBy(() -> keeps(field, condition)).hasMessageContaining("CAST(a AS VARCHAR)");
    return keeps(field, condition.replaceAll("\\ba\\b", "CAST(a AS VARCHAR)"));
  }

  private static boolean keeps(String field, String condition) {
    return new JobTester()
        .crashRuns(0)
        .file("log.csv", "src,dst,a\n1,2,%s\n3,4,home\n".formatted(field))
        .run(
            PageRank::new,
            "--input=log.csv",
            "--iterations=1",
            "--header",
            "--where=src = 3 OR " + condition)
        .byKey()
        .containsKey("1");
  }
}
