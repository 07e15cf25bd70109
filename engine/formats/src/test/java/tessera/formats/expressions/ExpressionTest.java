package tessera.formats.expressions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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
      status == 200 and url != '==' and not contains('a**b', '* ') | true
      3 * 2 ** 3 ** 2 / 2 == 768 and (3 * 2) ** 2 == 36 and (2 ** 3) ** 2 == 64 | true
      -2 ** 2 == -4 and (-2) ** 2 == 4 and -status ** 2 == -40000 and 2 ** -1 ** 2 * 4 == 2 | true
      mod(7, 4) ** 2 == 9 and 7 % 2 ** 2 == 3 and 2 * (1 + 2) ** 2 == 18 and 5 -2 ** 2 == 1 | true
      min(3, 1, 2) == 1 and max(3, status) == 200 and log2(2 ** 29) == 29 and log(1) == 0 | true
      id % 2 = 1 AND id - 1 <> id | true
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
      a + 1 | expected a condition
      t > DATE '2027-13-01' | at character 5: expected a time
      """)
  void aMistakeIsReportedWithItsPosition(String text, String message) {
    assertThatThrownBy(() -> Expression.condition("--where", text))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(message);
  }
}
