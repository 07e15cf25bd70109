package tessera.formats.expressions;

import java.util.List;
import java.util.function.Function;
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
    return switch (this) {
      case Name name -> Stream.of(name.column);
      case Constant _ -> Stream.empty();
      case Call call -> call.operands.stream().flatMap(Expression::columns);
    };
  }

  /** The conditions that AND joins at its top. */
  default Stream<Expression> conjuncts() {
    return this instanceof Call call && call.operator == Operator.AND
        ? call.operands.stream().flatMap(Expression::conjuncts)
        : Stream.of(this);
  }
}
