package tessera.formats.expressions;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.BadRecordException;

/**
 * A value is null, a Boolean, a String, a LocalDate, an Instant, {@link RawBytes}, or a number: a
 * Long, a Float, a Double or a BigDecimal. Text is read as whatever it is used as.
 */
public final class Values {
  static final String A_TIME = "a time such as 2027-01-31 23:59:00";

  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,3})?");
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)[-+]?(inf(inity)?|nan)");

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
      require(expression, typeOf(expression, columns));
    }

    private void require(Expression expression, Type found) {
      boolean fits = found == this || found == ANY || this == ANY || found == TEXT;
      if (expression instanceof Expression.Constant(String text, int _)
          && this != ANY
          && this != TEXT) {
        fits = spelledBy(text) == this;
      }
      if (!fits) {
        throw new Expression.Mistake(
            expression.position(), "expected " + description + ", found " + found.description);
      }
    }

    /**
     * The type of a string constant, or of a literal of JSON. A field's spelling gives it no type,
     * and can only be a reason to refuse. Words such as {@code NaN} are text here.
     */
    public static Type spelledBy(String text) {
      String bare = text.strip();
      if (DECIMAL.matcher(bare).matches()) {
        return NUMBER;
      } else if (bare.equalsIgnoreCase("true") || bare.equalsIgnoreCase("false")) {
        return BOOLEAN;
      }
      return Times.parse(bare).isPresent() ? TIME : TEXT;
    }

    /** A value as one of this type. It may throw {@link BadRecordException}. */
    public Object read(Object value) {
      return switch (this) {
        case BOOLEAN -> truth(value);
        case NUMBER -> number(value);
        case TIME -> value instanceof LocalDate ? value : time(value);
        case TEXT ->
            switch (value) {
              case BigDecimal exact -> exact.toPlainString();
              case Instant time -> Times.IN_SQL.format(time);
              case RawBytes _ -> value;
              default -> value.toString();
            };
        case ANY -> value;
      };
    }

    /** Its name in a {@code CAST}. */
    public String inSql() {
      return switch (this) {
        case BOOLEAN -> "BOOLEAN";
        case NUMBER -> "DECIMAL";
        case TIME -> "TIMESTAMP";
        case TEXT, ANY -> "VARCHAR";
      };
    }

    public static Type of(@Nullable Object value) {
      return switch (value) {
        case null -> ANY;
        case Boolean _ -> BOOLEAN;
        case Number _ -> NUMBER;
        case Temporal _ -> TIME;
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
        List<Type> types = new ArrayList<>();
        for (Expression operand : operands) {
          types.add(typeOf(operand, columns));
        }
        Type common =
            operator.takes != Type.ANY
                ? operator.takes
                : types.stream()
                    .filter(type -> type != Type.TEXT && type != Type.ANY)
                    .findFirst()
                    .orElse(Type.ANY);
        for (int at = 0; at < types.size(); at++) {
          common.require(operands.get(at), types.get(at));
        }
        yield operator.gives == Type.ANY ? common : operator.gives;
      }
    };
  }

  /** What JSON or WAT has without quotes. */
  public static Object ofLiteral(String text) {
    return isNotFinite(text) ? number(text) : Type.spelledBy(text).read(text);
  }

  /** Orders two values. It throws {@link BadRecordException} if they have no type in common. */
  public static int compare(Object left, Object right) {
    if (meetAsNumbers(left, right)) {
      Number a = number(left);
      Number b = number(right);
      if (a instanceof Long x && b instanceof Long y) {
        return Long.compare(x, y);
      }
      // Adding zero turns -0.0 into 0.0.
      if (a instanceof Double || b instanceof Double) {
        return Double.compare(a.doubleValue() + 0.0, b.doubleValue() + 0.0);
      }
      return a instanceof Float || b instanceof Float
          ? Float.compare(a.floatValue() + 0f, b.floatValue() + 0f)
          : exact(a).compareTo(exact(b));
    } else if (left instanceof Temporal || right instanceof Temporal) {
      return time(left).compareTo(time(right));
    } else if (left instanceof Boolean || right instanceof Boolean) {
      return Boolean.compare(truth(left), truth(right));
    } else if (left instanceof RawBytes || right instanceof RawBytes) {
      return Arrays.compareUnsigned(RawBytes.of(left), RawBytes.of(right));
    }
    return compareText(left.toString(), right.toString());
  }

  /** As {@link #compare}, but NaN if that is one of two numbers, since it has no order. */
  static double order(Object left, Object right) {
    if (!meetAsNumbers(left, right)) {
      return compare(left, right);
    }
    Number a = number(left);
    Number b = number(right);
    return Double.isNaN(a.doubleValue()) || Double.isNaN(b.doubleValue())
        ? Double.NaN
        : compare(a, b);
  }

  private static boolean meetAsNumbers(Object left, Object right) {
    return left instanceof Number || right instanceof Number;
  }

  /** Whether text spells NaN or an infinity. */
  public static boolean isNotFinite(String text) {
    String bare = text.strip();
    // Most text is spared the pattern.
    return !bare.isEmpty()
        && "fFnNyY".indexOf(bare.charAt(bare.length() - 1)) >= 0
        && NOT_FINITE.matcher(bare).matches();
  }

  /** By code points, which is the order of UTF-8. */
  static int compareText(String left, String right) {
    for (int at = 0; at < Math.min(left.length(), right.length()); at++) {
      if (left.charAt(at) != right.charAt(at)) {
        return left.codePointAt(at) - right.codePointAt(at);
      }
    }
    return left.length() - right.length();
  }

  /**
   * A Double for a Float, and an Instant for a date, since files may store one column as either.
   */
  public static @Nullable Object widened(@Nullable Object value) {
    return switch (value) {
      case Float narrow -> narrow.doubleValue();
      case LocalDate day -> time(day);
      case null, default -> value;
    };
  }

  static BigDecimal exact(Number number) {
    return number instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(number.longValue());
  }

  /** The value as a number. */
  public static Number number(Object value) {
    if (value instanceof Number number) {
      return number;
    }
    String text = value.toString().strip();
    try {
      BigDecimal exact = new BigDecimal(text);
      if (exact.scale() == 0 && exact.precision() < 19) {
        return exact.longValue();
      } else if (Math.abs((long) exact.scale()) > 100) {
        return exact.doubleValue();
      }
      return exact;
    } catch (NumberFormatException _) {
      if (!isNotFinite(text)) {
        throw new BadRecordException("a number");
      }
      return text.toLowerCase(Locale.ROOT).endsWith("nan")
          ? Double.NaN
          : text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
  }

  /** The digits of a number such as 2.0 or 1e3, if it is whole and its size is below the limit. */
  public static Optional<String> asInteger(String number, double limit) {
    try {
      BigDecimal exact = new BigDecimal(number).stripTrailingZeros();
      return exact.scale() <= 0 && Math.abs(exact.doubleValue()) < limit
          ? Optional.of(exact.toPlainString())
          : Optional.empty();
    } catch (NumberFormatException | ArithmeticException _) {
      return Optional.empty();
    }
  }

  /** The value as a time. One that names no zone is in UTC, and a date is its midnight. */
  public static Instant time(Object value) {
    return switch (value) {
      case Instant instant -> instant;
      case LocalDate day -> day.atStartOfDay().toInstant(ZoneOffset.UTC);
      default -> Times.parse(value.toString()).orElseThrow(() -> new BadRecordException(A_TIME));
    };
  }

  /** The day of that time, in UTC. */
  public static LocalDate date(Object value) {
    return LocalDate.ofInstant(time(value), ZoneOffset.UTC);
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
