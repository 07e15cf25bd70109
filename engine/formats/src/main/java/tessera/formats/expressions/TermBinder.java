package tessera.formats.expressions;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tessera.api.BadRecordException;

/**
 * Makes a {@link Term}, and settles the type of each comparison before any record is read. The
 * first of these rules that applies does so.
 *
 * <ol>
 *   <li>A text id equals a whole constant by its digits, and is refused beside any other type.
 *   <li>If one side is a number, a time or a boolean, the other is read as one.
 *   <li>Beside a text id or a {@code CAST} to {@code VARCHAR}, a field is text.
 *   <li>Two fields without types are refused, unless one is an id that is a number.
 *   <li>Beside a string that spells a time, a field without a type or a string of JSON is a time.
 *   <li>Values are compared as they are. Text that would compare otherwise as what it may stand for
 *       is a bad record.
 * </ol>
 */
record TermBinder(Function<String, Term> columns, Function<String, Typing> typings) {
  record Bound(Expression expression, Term term, Typing typing) {
    Bound map(Typing result, UnaryOperator<Object> conversion) {
      return new Bound(
          expression,
          record -> {
            Object value = term.at(record);
            return value == null ? null : conversion.apply(value);
          },
          result);
    }

    Bound as(Typing wanted) {
      return wanted == typing && !(expression instanceof Expression.Call)
          ? this
          : map(wanted, wanted.type()::read);
    }

    Optional<String> string() {
      return expression instanceof Expression.Constant(String text, int _)
          ? Optional.of(text)
          : Optional.empty();
    }

    String cast(String type) {
      return Expression.cast(expression.columns().findFirst().orElse("x"), type);
    }
  }

  Bound bind(Expression expression) {
    return switch (expression) {
      case Expression.Name name ->
          new Bound(name, columns.apply(name.column()), typings.apply(name.column()));
      case Expression.Constant constant ->
          new Bound(constant, _ -> constant.value(), Typing.of(Values.Type.of(constant.value())));
      case Expression.Call call -> {
        List<Bound> operands = new ArrayList<>();
        for (Expression operand : call.operands()) {
          operands.add(bind(operand));
        }
        yield call.operator().compares()
            ? comparison(call, operands.getFirst(), operands.getLast())
            : call(call, operands);
      }
    };
  }

  private static Bound call(Expression.Call call, List<Bound> operands) {
    Operator operator = call.operator();
    Typing typing =
        switch (operator) {
          case TO_VARCHAR -> Typing.TEXT;
          case TRY -> operands.getFirst().typing;
          case IF, COALESCE, LEAST, GREATEST ->
              operands.get(operands.size() - 2).typing.or(operands.getLast().typing);
          default -> Typing.of(operator.gives);
        };
    return new Bound(
        call, Operations.of(operator, operands.stream().map(Bound::term).toList()), typing);
  }

  private static Bound comparison(Expression.Call call, Bound a, Bound b) {
    Typing first = a.typing.or(b.typing);
    if (first.type() != Values.Type.ANY && (isTextId(a, call) || isTextId(b, call))) {
      return besideId(call, a, b, first.type());
    } else if (first.type() != Values.Type.ANY) {
      return call(call, List.of(a.as(first), b.as(first)));
    } else if (isText(a, call) || isText(b, call)) {
      return call(call, List.of(asText(a, call), asText(b, call)));
    } else if (a.typing.isUntyped() && b.typing.isUntyped()) {
      if (a.typing != Typing.NUMBER_ID && b.typing != Typing.NUMBER_ID) {
        throw new Expression.Mistake(
            call.position(),
            "the file states no type for either side; write %s to compare numbers, %s for times, or %s for text"
                .formatted(a.cast("DECIMAL"), a.cast("TIMESTAMP"), a.cast("VARCHAR")));
      }
      return call(call, List.of(a.as(Typing.NUMBER), b.as(Typing.NUMBER)));
    } else if (!first.mayHoldTimes() || a.typing == Typing.JSON_ID || b.typing == Typing.JSON_ID) {
      return call(call, List.of(a, b));
    }
    Bound field = a.typing == first ? a : b;
    Optional<String> string = a.string().or(b::string);
    if (string.flatMap(Times::parse).isPresent()) {
      return call(call, List.of(asTime(a, field), asTime(b, field)));
    }
    boolean isPlain =
        string
            .filter(
                text ->
                    Values.Type.spelledBy(text) == Values.Type.TEXT && !Times.resemblesTime(text))
            .isPresent();
    if (!isPlain) {
      return checked(call, a, b, field);
    }
    // A word differs from every number of JSON, so a column may hold both codes and messages.
    return string.filter(Values::isNotFinite).isPresent()
        ? call(call, List.of(a, b))
        : call(call, List.of(asText(a, call), asText(b, call)));
  }

  private static boolean isTextId(Bound side, Expression.Call comparison) {
    return side.expression instanceof Expression.Name && isText(side, comparison);
  }

  /** As a number, {@code 007} would be another page's id. */
  private static Bound besideId(Expression.Call call, Bound a, Bound b, Values.Type type) {
    Bound id = isTextId(a, call) ? a : b;
    if (call.operator().testsEquality()
        && (isTextId(a, call) ? b : a).expression instanceof Expression.Constant(Long _, int _)) {
      return call(call, List.of(asText(a, call), asText(b, call)));
    }
    throw new Expression.Mistake(
        call.position(),
        "ids are text here; write %s, or compare with a string".formatted(id.cast(type.inSql())));
  }

  private static boolean isText(Bound side, Expression.Call comparison) {
    return side.typing == Typing.TEXT
        || (side.typing == Typing.JSON_ID && comparison.operator().testsEquality());
  }

  /** A number that a file states is still ordered as one. */
  private static Bound asText(Bound side, Expression.Call comparison) {
    return side.typing != Typing.OWN && comparison.operator().testsEquality()
        ? side.map(Typing.TEXT, Values.Type.TEXT::read)
        : new Bound(side.expression, side.term, Typing.TEXT);
  }

  private static Bound asTime(Bound side, Bound field) {
    Optional<Instant> constant = side.string().flatMap(Times::parse);
    if (constant.isPresent()) {
      return new Bound(side.expression, _ -> constant.get(), Typing.TIME);
    }
    return side.map(
        Typing.TIME,
        value -> Times.parse(value.toString()).orElseThrow(() -> notATime(value, field)));
  }

  private static BadRecordException notATime(Object value, Bound field) {
    return new BadRecordException(
        Values.Type.spelledBy(value.toString()) == Values.Type.NUMBER
            ? Values.A_TIME + " (for numbers such as this, compare with a number)"
            : "%s (if this is no time, %s compares its characters)"
                .formatted(Values.A_TIME, field.cast("VARCHAR")));
  }

  private static Bound checked(Expression.Call call, Bound a, Bound b, Bound field) {
    Operator operator = call.operator();
    Term term =
        record -> {
          Object left = a.term.at(record);
          Object right = b.term.at(record);
          if (left instanceof String one && right instanceof String other && !one.equals(other)) {
            requireOneReading(one, other, operator, field);
          }
          return left == null || right == null ? null : Operations.apply(operator, left, right);
        };
    return new Bound(call, term, call(call, List.of(a, b)).typing);
  }

  /** Throws if two different texts may stand for values that compare otherwise than they do. */
  private static void requireOneReading(String one, String other, Operator operator, Bound field) {
    Values.Type type = Values.Type.spelledBy(one);
    Values.Type otherType = Values.Type.spelledBy(other);
    boolean isDoubtful;
    if (type == otherType && type != Values.Type.TEXT) {
      int order = Integer.signum(Values.compare(type.read(one), type.read(other)));
      isDoubtful =
          (operator.testsEquality()
                  ? order == 0
                  : order != Integer.signum(Values.compareText(one, other)))
              && switch (type) {
                case NUMBER -> field.typing == Typing.DIRECTORY;
                case BOOLEAN -> field.typing.isUntyped();
                default -> true;
              };
    } else if (type == Values.Type.TIME || otherType == Values.Type.TIME) {
      String rest = type == Values.Type.TIME ? other : one;
      isDoubtful = Times.resemblesTime(rest) || rest.matches("[12]\\d{7,}(\\.\\d+)?");
      type = Values.Type.TIME;
    } else {
      isDoubtful =
          !operator.testsEquality() && Times.resemblesTime(one) && Times.resemblesTime(other);
      type = Values.Type.TIME;
    }
    if (isDoubtful) {
      throw new BadRecordException(
          "%s or %s in the condition, since these values compare otherwise as text"
              .formatted(field.cast(type.inSql()), field.cast("VARCHAR")));
    }
  }
}
