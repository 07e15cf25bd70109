package tessera.formats.expressions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.BadRecordException;

/** Fields of CSV beside the strings of a condition. */
class UntypedTest {
  @ParameterizedTest
  @CsvSource({
    "2027-01-04 02:00:00 PM, 2027-01-04 12:00:00, 1",
    "2027-01-04 12:30 am, 2027-01-04 00:30:00, 0",
    "2027-01-04 12:30:00.5PM +01:00, 2027-01-04 11:30:00.5, 0",
    "2027-01-09 10:00:00 PST, 2027-01-04 12:00:00, 1",
    "2027-01-04 10:00:00+01:00, 2027-01, 1",
    "2027-01-04T10:00:00Z-b1, 2027-01-04, 1",
    "2027-01-04-10, 2027-01-05, -1",
    "01/02/2027, 01/03/2027, -1",
    "never, 2027-01-04, 1"
  })
  void clearOrderIsGiven(String field, String string, int order) {
    assertThat(Integer.signum(Values.compare(new Untyped(field, false), string))).isEqualTo(order);
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-04 10:00:00 PST, 2027-01-04 12:00:00",
    "2027-01-04 12:00:00, 2027-01-04 10:00:00 PST",
    "01/02/2028, 2027-01-04",
    "Feb 5 2026, 2027-01-04",
    "Jan 5 2020 PST, 2027-01-04",
    "25/01/2020 Pacific Standard Time, 2027-01-04",
    "Sa 25.01.2020, 2027-01-04",
    "Mo. 5 Jan 2020, 2027-01-04",
    "'Thursday, February 5th, 2026 at 2 pm', 2027-01-04",
    "Thu Feb 5 10:00:00 PST 2026, 2027-01-04",
    "05-SEP-2028 10:00 America/New_York, 2027-01-04"
  })
  void timeThatCannotBeReadIsNotOrderedByItsCharacters(String field, String string) {
    assertThatThrownBy(() -> Values.compare(new Untyped(field, false), string))
        .isInstanceOf(BadRecordException.class);
  }
}
