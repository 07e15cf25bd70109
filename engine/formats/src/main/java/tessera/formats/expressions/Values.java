package tessera.formats.expressions;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;

/**
 * A value is null, a Boolean, a String, an Instant or a number: a Long, a Double or a BigDecimal.
 * Text is read as whatever it is used as, since CSV has no other type.
 */
public final class Values {
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T]\\d\\d:.*)?");

  /** What is known of a value before it is computed. */
  public enum Type {
    BOOLEAN("a condition"),
    NUMBER("a number"),
    TEXT("text"),
    TIME("a time"),
    ANY("a value");

    private final String description;

    Type(String description) {
      this.description = description;
    }

    /**
     * Throws {@link Expression.Mistake} unless the expression is sound, and may be of this type.
     */
    public void require(Expression expression, Function<String, Type> columns) {
      Type found = typeOf(expression, columns);
      boolean fits = found == this || found == ANY || this == ANY || found == TEXT;
      if (expression instanceof Expression.Constant(String text, int _)
          && this != ANY
          && this != TEXT) {
        fits = of(guess(text)) == this;
      }
      if (!fits) {
        throw new Expression.Mistake(
            expression.position(), "expected " + description + ", found " + found.description);
      }
    }

    private static Type of(@Nullable Object value) {
      return switch (value) {
        case null -> ANY;
        case Boolean _ -> BOOLEAN;
        case Number _ -> NUMBER;
        case Instant _ -> TIME;
        default -> TEXT;
      };
    }
  }

  private Values() {}

  private static Type typeOf(Expression expression, Function<String, Type> columns) {
    return switch (expression) {
      case Expression.Name name -> columns.apply(name.column());
      case Expression.Constant constant -> Type.of(constant.value());
      case Expression.Call(Operator operator, List<Expression> all, int position) -> {
        if (operator.isAggregate()) {
          throw new Expression.Mistake(position, "a condition sees only one record at a time");
        } else if (operator == Operator.IF) {
          Type.BOOLEAN.require(all.getFirst(), columns);
        }
        List<Expression> operands = all.subList(operator == Operator.IF ? 1 : 0, all.size());
        Type common =
            operator.takes != Type.ANY
                ? operator.takes
                : operands.stream()
                    .map(each -> typeOf(each, columns))
                    .filter(type -> type != Type.TEXT && type != Type.ANY)
                    .findFirst()
                    .orElse(Type.ANY);
        operands.forEach(each -> common.require(each, columns));
        yield operator.gives == Type.ANY ? common : operator.gives;
      }
    };
  }

  /** What text of no stated type seems to be. */
  public static Object guess(String text) {
    String bare = text.strip();
    if (DECIMAL.matcher(bare).matches()) {
      return number(bare);
    } else if (bare.equalsIgnoreCase("true") || bare.equalsIgnoreCase("false")) {
      return truth(bare);
    }
    try {
      return DATE.matcher(bare).matches() ? time(bare) : text;
    } catch (BadRecordException _) {
      return text;
    }
  }

  /** Orders two values. It throws {@link BadRecordException} if they have no type in common. */
  public static int compare(Object left, Object right) {
    if (left instanceof Number || right instanceof Number) {
      Number a = number(left);
      Number b = number(right);
      if (a instanceof Long x && b instanceof Long y) {
        return Long.compare(x, y);
      }
      // Adding zero turns -0.0 into 0.0.
      return a instanceof Double || b instanceof Double
          ? Double.compare(a.doubleValue() + 0.0, b.doubleValue() + 0.0)
          : exact(a).compareTo(exact(b));
    } else if (left instanceof Instant || right instanceof Instant) {
      return time(left).compareTo(time(right));
    }
    return left instanceof String a && right instanceof String b
        ? a.compareTo(b)
        : Boolean.compare(truth(left), truth(right));
  }

  static BigDecimal exact(Number number) {
    return number instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(number.longValue());
  }

  /** The value as a number. */
  public static Number number(Object value) {
    if (value instanceof Number number) {
      return number;
    }
    try {
      BigDecimal exact = new BigDecimal(value.toString().strip());
      if (exact.scale() == 0 && exact.precision() < 19) {
        return exact.longValue();
      } else if (Math.abs((long) exact.scale()) > 100) {
        return exact.doubleValue();
      }
      return exact;
    } catch (NumberFormatException _) {
      throw new BadRecordException("a number");
    }
  }

  /** The value as a time. One that names no zone is in UTC, and a date is its midnight. */
  public static Instant time(Object value) {
    if (value instanceof Instant instant) {
      return instant;
    }
    String text = value.toString().strip();
    try {
      if (text.length() <= 10) {
        return LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
      }
      String clock = text.substring(11).replace(" ", "").replace("UTC", "Z");
      String iso = text.substring(0, 10) + 'T' + clock;
      return clock.endsWith("Z") || clock.contains("+") || clock.contains("-")
          ? OffsetDateTime.parse(iso).toInstant()
          : LocalDateTime.parse(iso).toInstant(ZoneOffset.UTC);
    } catch (DateTimeException _) {
      throw new BadRecordException("a time such as 2027-01-31 23:59:00");
    }
  }

  /** The value as true or false. */
  public static boolean truth(Object value) {
    return value instanceof Boolean known
        ? known
        : switch (value.toString().strip().toLowerCase(Locale.ROOT)) {
          case "true", "t", "1" -> true;
          case "false", "f", "0" -> false;
          default -> throw new BadRecordException("true or false");
        };
  }
}
