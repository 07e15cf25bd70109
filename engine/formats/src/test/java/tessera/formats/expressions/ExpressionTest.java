package tessera.formats.expressions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadInputException;

class ExpressionTest {
  private static final Map<String, Object> RECORD =
      Map.of(
          "status",
          "200",
          "id",
          9007199254740993L,
          "f",
          0.7f,
          "nan",
          Double.NaN,
          "url",
          "https://a.com/x.pdf",
          "t",
          Instant.parse("2027-01-05T10:00:00Z"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      status = 200 AND status > 30 | true
      status NOT IN (404, 500) AND status BETWEEN 200 AND 299 | true
      status NOT IN (404, absent) |
      NOT absent = 1 |
      absent = 1 OR status = 200 | true
      absent = 1 AND status = 404 | false
      absent = 1 AND status = 200 |
      18446744073709551615 - 18446744073709551614 == 1 and -9223372036854775808 + 9223372036854775807 == -1 | true
      absent IS NOT NULL | false
      nan >= 0.7 or nan > 1 or 1 < nan or 1 <= nan or nan = nan or sqrt(-f) > 0 | false
      nan <> nan and nan <> 1 | true
      lower('NaN') > 1 or lower('-inf') > 1 or not upper('Infinity') > 1 | false
      f = 0.7 and f >= 0.7 and f * 2 = 1.4 and -f = -0.7 and f < 0.7000001 | true
      floor(id) % 2 = 1 and ceil(id + 0.5) - id = 1 and round(2.5) = 2 and round(-3.5) = -4 | true
      url <> '😀😀' and 5 ** 3 = 125 and (1 + 1) ** 3 = 8 and id < 1750000000000000000 | true
      '😀' > 'ｚ' | true
      t = '2027-01-05T11:00:00+0100' and t = 'Tue, 5 Jan 2027 10:00:00 GMT' and t = '20270105T0200-08' | true
      t = '2027/1/5 10:00 UTC' and t = '2027-01-05 11:00:00,000 Europe/Paris' and t = '2027-01-05 02:00:00 -0800 PST' | true
      status == 200 and url != '==' and not contains('a**b', '* ') | true
      3 * 2 ** 3 ** 2 / 2 == 768 and (3 * 2) ** 2 == 36 and (2 ** 3) ** 2 == 64 | true
      -2 ** 2 == -4 and (-2) ** 2 == 4 and -status ** 2 == -40000 and 2 ** -1 ** 2 * 4 == 2 | true
      mod(7, 4) ** 2 == 9 and 7 % 2 ** 2 == 3 and 2 * (1 + 2) ** 2 == 18 and 5 -2 ** 2 == 1 | true
      min(3, 1, 2) == 1 and max(3, status) == 200 and log2(2 ** 29) == 29 and log(1) == 0 | true
      CAST(status AS BIGINT) = 200 and CAST(id AS VARCHAR) = '9007199254740993' and CAST('1e3' AS INT) = 1000 | true
      CAST(t AS DATE) = DATE '2027-01-05' and CAST('t' AS BOOLEAN) and CAST('0.1' AS DOUBLE) = 1e-1 | true
      TRY_CAST(url AS DECIMAL) IS NULL and TRY_CAST(0.5 AS BIGINT) IS NULL and TRY_CAST(status AS DECIMAL) = 200 | true
      t = '2027-01-05T11:00+01:00[Europe/Paris]' and t = '2027-01-05 11:00:00+01' and t = '2027-01-05T10:00:00.000Z' | true
      id % 2 = 1 AND id - 1 <> id | true
      CAST(t AS VARCHAR) = '2027-01-05 10:00:00' and CAST(CAST(t AS DATE) AS VARCHAR) = '2027-01-05' | true
      CAST(DATE '2027-01-05' AS VARCHAR) = '2027-01-05' and CAST(least(t, DATE '2027-01-04') AS VARCHAR) = '2027-01-04' | true
      CAST(CAST(DATE '2027-01-05' AS TIMESTAMP) AS VARCHAR) = '2027-01-05 00:00:00' and DATE '2027-01-05' < t | true
      CAST(TIMESTAMP '2027-01-05 11:00:00.250+01:00' AS VARCHAR) = '2027-01-05 10:00:00.25' | true
      url LIKE 'http_://%.pdf' AND url NOT LIKE '%.com' | true
      t >= DATE '2027-01-05' AND t = '2027-01-05 11:00:00+01:00' | true
      CASE WHEN starts_with(upper(url), 'HTTPS') THEN -power(2, 3) ELSE 0 END / 16 = -0.5 | true
      """)
  void aConditionIsTrueFalseOrNullAsInSql(String text, @Nullable Boolean expected) {
    assertThat(Term.of(Expression.condition("--where", text), name -> _ -> RECORD.get(name)).at(0))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      status = = 200 | at character 10
      a = 1 AND exec('rm') | at character 11: there is no function exec
      a = (SELECT 1) | at character 5: expected a column
      a + 'x' > 1 | at character 5: expected a number
      a ** 2 == = 4 | at character 11
      a --b > 0 | at character 3: an expression cannot have a comment
      a ^ 2 > 0 | at character 3: write a power as a ** b
      1 < sum(a) | at character 5: a condition sees only one record
      CAST(a AS DECIMAL(5,2)) > 1 | at character 1: CAST takes BIGINT
      CAST(a AS DATE) > 1 | expected a time
      a + 1 | expected a condition
      a = '😀' or a ^ 2 > 0 | at character 14
      t > DATE '2027-13-01' | at character 5: expected a time
      """)
  void aMistakeIsReportedWithItsPosition(String text, String message) {
    assertThatThrownBy(() -> Expression.condition("--where", text))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void firstTrueBranchOfALongCaseCounts() {
    for (int branches : new int[] {45, 2500}) {
      String cases =
          IntStream.range(0, branches)
              .mapToObj(
                  i ->
                      "WHEN %s <= %d THEN 'kind%d'\n"
                          .formatted(i % 2 == 0 ? "absent" : "status", 170 + i, i))
              .collect(Collectors.joining());

      aConditionIsTrueFalseOrNullAsInSql("CASE " + cases + " ELSE 'other' END = 'kind31'", true);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void expressionThatIsTooDeepOrTooLargeIsRefused() {
    for (String text :
        List.of(
            "1 + ".repeat(20_000) + "1 > 0",
            "NOT ".repeat(2000) + "TRUE",
            "(".repeat(30) + "TRUE" + " BETWEEN FALSE AND TRUE)".repeat(30))) {
      aMistakeIsReportedWithItsPosition(text, " too ");
    }
    aConditionIsTrueFalseOrNullAsInSql("1 + ".repeat(490) + "1 = 491", true);
    aConditionIsTrueFalseOrNullAsInSql(
        "if(FALSE, 'a', ".repeat(60) + "'b'" + ")".repeat(60) + " = 'b'", true);
  }
}
