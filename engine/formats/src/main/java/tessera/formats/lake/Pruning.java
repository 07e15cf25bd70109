package tessera.formats.lake;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tessera.api.BadRecordException;
import tessera.formats.expressions.Expression;
import tessera.formats.expressions.Operator;
import tessera.formats.expressions.Values;

/**
 * Translates what it can of a condition into a library's filter, which is true wherever the
 * condition keeps a row. The condition is still applied to every row that is read.
 */
abstract class Pruning<T> {
  private static final Set<Operator> COMPARISONS =
      Set.of(
          Operator.EQUAL,
          Operator.LESS_THAN,
          Operator.LESS_THAN_OR_EQUAL,
          Operator.GREATER_THAN,
          Operator.GREATER_THAN_OR_EQUAL);

  abstract T join(Operator andOr, T left, T right);

  /**
   * It may throw {@link BadRecordException} or {@link ArithmeticException} if the column cannot
   * hold the value.
   */
  abstract Optional<T> compare(String column, Operator operator, Object value);

  /** Whether the table has a column of this very name that holds one plain value. */
  abstract boolean isPlain(String column);

  /** A part between ANDs that names a list drops only its links, and the row's page stays. */
  final Optional<T> of(Expression condition) {
    return condition
        .conjuncts()
        .filter(part -> part.columns().allMatch(this::isPlain))
        .flatMap(part -> translate(part).stream())
        .reduce((a, b) -> join(Operator.AND, a, b));
  }

  private Optional<T> translate(Expression condition) {
    if (!(condition
        instanceof Expression.Call(Operator operator, List<Expression> operands, int _))) {
      return Optional.empty();
    } else if (operator == Operator.AND || operator == Operator.OR) {
      List<T> known = operands.stream().flatMap(each -> translate(each).stream()).toList();
      return known.stream()
          .reduce((a, b) -> join(operator, a, b))
          .filter(_ -> operator == Operator.AND || known.size() == 2);
    }
    try {
      // Beyond ASCII, the libraries order text otherwise than Java does.
      return COMPARISONS.contains(operator)
              && operands.getFirst() instanceof Expression.Name name
              && operands.getLast() instanceof Expression.Constant(Object value, int _)
              && value != null
              && value.toString().chars().allMatch(each -> each < 0x80)
          ? compare(name.column(), operator, value)
          : Optional.empty();
    } catch (BadRecordException | ArithmeticException _) {
      return Optional.empty();
    }
  }

  static long whole(Object value) {
    if (Values.number(value) instanceof Long whole) {
      return whole;
    }
    throw new ArithmeticException();
  }

  static int days(Object value) {
    return BigDecimal.valueOf(micros(value))
        .divide(BigDecimal.valueOf(86_400_000_000L))
        .intValueExact();
  }

  static long micros(Object value) {
    Instant time = Values.time(value);
    return BigDecimal.valueOf(time.getEpochSecond(), -6)
        .add(BigDecimal.valueOf(time.getNano(), 3))
        .longValueExact();
  }

  static String text(Object value) {
    if (value instanceof String text) {
      return text;
    }
    throw new BadRecordException("text");
  }
}
