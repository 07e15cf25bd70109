package tessera.formats.expressions;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.formats.optional.OptionalLibraries;

/** A parsed expression. Each position is that of a character in its text, from 1. */
public sealed interface Expression {
  /** A column, or a field such as {@code outlinks.rel}. */
  record Name(String column, int position) implements Expression {}

  /** One of the {@link Values}. */
  record Constant(@Nullable Object value, int position) implements Expression {}

  /** An operator or a function, with as many operands as it takes. */
  record Call(Operator operator, List<Expression> operands, int position) implements Expression {}

  /** Throws {@link Mistake}. */
  interface Parser {
    Expression parse(String text);
  }

  /** What is wrong at one place. */
  final class Mistake extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Mistake(int position, String problem) {
      super("at character " + position + ": " + problem);
    }
  }

  int position();

  /** Parses an option's value, which must be true or false. */
  static Expression condition(String option, String text) {
    return parse(
        option,
        text,
        parsed -> {
          Values.Type.BOOLEAN.require(parsed, _ -> Values.Type.ANY);
          return parsed;
        });
  }

  /** Parses an option's value that is the bare name of a column, or a {@code CAST}. */
  static Expression column(String option, String text) {
    if (!text.matches("(?is)\\s*(try_)?cast\\s*\\(.*")) {
      return new Name(text, 1);
    }
    return parse(
        option,
        text,
        parsed -> {
          Values.Type.ANY.require(parsed, _ -> Values.Type.ANY);
          if (parsed.columns().findAny().isEmpty()) {
            throw new Mistake(1, "expected a column");
          }
          return parsed;
        });
  }

  /** A {@code CAST} of a column, as a user would write it. */
  static String cast(String column, String type) {
    return "CAST(%s AS %s)"
        .formatted(column.matches("[A-Za-z_][\\w.]*") ? column : '"' + column + '"', type);
  }

  /** Parses an option's value, and gives it a meaning, which may throw {@link Mistake} too. */
  static <T> T parse(String option, String text, Function<Expression, T> meaning) {
    try {
      return meaning.apply(
          OptionalLibraries.instance(Parser.class, "tessera.formats.sql.SqlExpressions")
              .parse(text));
    } catch (Mistake e) {
      throw new BadInputException("%s \"%s\", %s".formatted(option, text, e.getMessage()));
    }
  }

  /** The columns that it names. */
  default Stream<String> columns() {
    return partsWithin(_ -> true)
        .flatMap(part -> part instanceof Name name ? Stream.of(name.column) : Stream.empty());
  }

  /** The conditions that AND joins at its top. */
  default Stream<Expression> conjuncts() {
    return partsWithin(operator -> operator == Operator.AND);
  }

  /** What remains, from left to right, when calls of these operators are taken apart. */
  private Stream<Expression> partsWithin(Predicate<Operator> operators) {
    Stream.Builder<Expression> parts = Stream.builder();
    for (Deque<Expression> rest = new ArrayDeque<>(List.of(this)); !rest.isEmpty(); ) {
      Expression next = rest.pop();
      if (next instanceof Call call && operators.test(call.operator)) {
        call.operands.reversed().forEach(rest::push);
      } else {
        parts.add(next);
      }
    }
    return parts.build();
  }
}
