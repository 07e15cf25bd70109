package tessera.formats.expressions;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import tessera.api.BadRecordException;

/** What each {@link Operator} does to {@link Values}, with SQL's rules for null. */
final class Operations {
  private Operations() {}

  static Term of(Operator operator, List<Term> operands) {
    Term first = operands.getFirst();
    Term last = operands.getLast();
    return switch (operator) {
      case AND, OR ->
          record -> {
            boolean decisive = operator == Operator.OR;
            Object a = first.at(record);
            Object b = Term.is(decisive, a) ? a : last.at(record);
            return a != null || Term.is(decisive, b) ? b : null;
          };
      case IS_NULL -> record -> first.at(record) == null;
      case IF -> record -> (Term.is(true, first.at(record)) ? operands.get(1) : last).at(record);
      case TRY ->
          record -> {
            try {
              return first.at(record);
            } catch (BadRecordException _) {
              return null;
            }
          };
      case COALESCE ->
          record -> {
            Object a = first.at(record);
            return a == null ? last.at(record) : a;
          };
      default ->
          record -> {
            Object a = first.at(record);
            Object b = operator.arity == 1 ? a : last.at(record);
            return a == null || b == null ? null : apply(operator, a, b);
          };
    };
  }

  static Object apply(Operator operator, Object a, Object b) {
    return switch (operator) {
      case NOT -> !Values.truth(a);
      case EQUAL -> Values.order(a, b) == 0;
      case NOT_EQUAL -> Values.order(a, b) != 0;
      case LESS_THAN -> Values.order(a, b) < 0;
      case LESS_THAN_OR_EQUAL -> Values.order(a, b) <= 0;
      case GREATER_THAN -> Values.order(a, b) > 0;
      case GREATER_THAN_OR_EQUAL -> Values.order(a, b) >= 0;
      case LEAST -> Values.compare(a, b) <= 0 ? a : b;
      case GREATEST -> Values.compare(a, b) >= 0 ? a : b;
      case LIKE -> isLike(a.toString(), b.toString());
      case STARTS_WITH -> a.toString().startsWith(b.toString());
      case ENDS_WITH -> a.toString().endsWith(b.toString());
      case CONTAINS -> a.toString().contains(b.toString());
      case LOWER -> a.toString().toLowerCase(Locale.ROOT);
      case UPPER -> a.toString().toUpperCase(Locale.ROOT);
      case LENGTH -> (long) a.toString().codePointCount(0, a.toString().length());
      case TO_BIGINT -> whole(Values.number(a));
      case TO_DOUBLE -> Values.number(a).doubleValue();
      case TO_DECIMAL -> Values.number(a);
      case TO_VARCHAR -> Values.Type.TEXT.read(a);
      case TO_TIMESTAMP -> Values.time(a);
      case TO_DATE -> Values.date(a);
      case TO_BOOLEAN -> Values.truth(a);
      default -> calculate(operator, Values.number(a), Values.number(b));
    };
  }

  private static long whole(Number number) {
    try {
      return number instanceof Long whole
          ? whole
          : new BigDecimal(number.toString()).longValueExact();
    } catch (NumberFormatException | ArithmeticException _) {
      throw new BadRecordException("a whole number of 64 bits");
    }
  }

  /** Whole numbers and decimals stay exact where they can, so that large ids lose no digits. */
  private static Number calculate(Operator operator, Number a, Number b) {
    boolean exact = !(a instanceof Double || b instanceof Double);
    if (exact && (a instanceof Float || b instanceof Float)) {
      return calculate(operator, (double) a.floatValue(), (double) b.floatValue()).floatValue();
    }
    double x = a.doubleValue();
    double y = b.doubleValue();
    if (y == 0 && (operator == Operator.DIVIDE || operator == Operator.MOD)) {
      throw new BadRecordException("a divisor other than 0");
    }
    return switch (operator) {
      case ADD -> exact ? Values.exact(a).add(Values.exact(b)) : x + y;
      case SUBTRACT -> exact ? Values.exact(a).subtract(Values.exact(b)) : x - y;
      case MULTIPLY -> exact ? Values.exact(a).multiply(Values.exact(b)) : x * y;
      case MOD -> exact ? Values.exact(a).remainder(Values.exact(b)) : x % y;
      case ABS -> exact ? Values.exact(a).abs() : Math.abs(x);
      case FLOOR -> exact ? Values.exact(a).setScale(0, RoundingMode.FLOOR) : Math.floor(x);
      case CEIL -> exact ? Values.exact(a).setScale(0, RoundingMode.CEILING) : Math.ceil(x);
      case ROUND -> exact ? Values.exact(a).setScale(0, RoundingMode.HALF_EVEN) : Math.rint(x);
      default -> Arithmetic.of(operator).applyAsDouble(x, y);
    };
  }

  /** After a mismatch only the last % takes more, so no pattern needs exponential time. */
  private static boolean isLike(String text, String pattern) {
    int next = 0;
    int afterWildcard = -1;
    int resume = 0;
    for (int at = 0; at < text.length(); ) {
      int wanted = next < pattern.length() ? pattern.charAt(next) : -1;
      if (wanted == '%') {
        afterWildcard = ++next;
        resume = at;
      } else if (wanted == '_' || wanted == text.charAt(at)) {
        at += wanted == '_' ? Character.charCount(text.codePointAt(at)) : 1;
        next++;
      } else if (afterWildcard < 0) {
        return false;
      } else {
        next = afterWildcard;
        at = ++resume;
      }
    }
    return pattern.substring(next).replace("%", "").isEmpty();
  }
}
