package tessera.formats.sql;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.formats.expressions.Expression;
import tessera.formats.expressions.Expression.Call;
import tessera.formats.expressions.Expression.Constant;
import tessera.formats.expressions.Expression.Mistake;
import tessera.formats.expressions.Operator;
import tessera.formats.expressions.Values;

/**
 * Adds {@code ==}, {@code **} and integers of any size to SQL. The parser sees {@code =} and {@code
 * *} at the same positions, and {@link #power} then gives the latter its precedence.
 */
final class PythonOperators {
  private static final Pattern TOKEN =
      Pattern.compile(
          "'[^']*'|\"[^\"]*\"|==|\\*\\*|--|/[*/]|[()^&|~]|\\bif\\b(?!\\s*\\()|(?<![\\w.])\\d{19,}(?![\\w.])");
  private static final Pattern LONG_INTEGER = Pattern.compile("-?\\s*\\d{19,}");

  /** With one char for each code point, since those are what the parser's positions count. */
  private final String text;

  private final int[] lineStarts;
  private final StringBuilder sql;

  /** For each character, 1 if it opens a parenthesis and -1 if it closes one. */
  private final int[] nesting;

  PythonOperators(String written) {
    text = written.replaceAll("[\\x{10000}-\\x{10FFFF}]", "?");
    lineStarts =
        IntStream.rangeClosed(0, text.length())
            .filter(at -> at == 0 || text.charAt(at - 1) == '\n')
            .toArray();
    sql = new StringBuilder(written);
    nesting = new int[text.length()];
    for (Matcher token = TOKEN.matcher(written); token.find(); ) {
      int at = written.codePointCount(0, token.start()) + 1;
      switch (token.group()) {
        case "==", "**" -> sql.setCharAt(token.end() - 1, ' ');
        case "(" -> nesting[at - 1] = 1;
        case ")" -> nesting[at - 1] = -1;
        // The parser would silently drop the rest of "a --b".
        case "--", "/*" -> throw new Mistake(at, "an expression cannot have a comment");
        case "//" -> throw new Mistake(at, "write floor(a / b)");
        case "^" -> throw new Mistake(at, "write a power as a ** b");
        case "&", "|", "~" -> throw new Mistake(at, "join conditions with and, or and not");
        case "if" -> throw new Mistake(at, "write a choice as if(condition, a, b)");
        default -> {
          if (Character.isDigit(text.charAt(at - 1))) {
            sql.replace(token.start(), token.end(), "0".repeat(token.group().length()));
          }
        }
      }
    }
  }

  int positionOf(int line, int column) {
    return lineStarts[line - 1] + column;
  }

  String asSql() {
    return sql.toString();
  }

  /** The value of an integer, which the parser did not see if it may not fit in a long. */
  Number integerAt(int position, long parsed) {
    Matcher digits = LONG_INTEGER.matcher(text).region(position - 1, text.length());
    return digits.lookingAt()
        ? Values.number(digits.group().replaceAll("\\s", ""))
        : Long.valueOf(parsed);
  }

  boolean isPower(int position) {
    return text.startsWith("**", position - 1);
  }

  /** Raises only the last operand of a product, a sign or a power that is not in parentheses. */
  Expression power(Expression left, Expression exponent, int position) {
    int depth = 0;
    for (int at = left.position(); at < position; at++) {
      depth += nesting[at - 1];
    }
    boolean open = depth == 0 && "*/%+-".indexOf(text.charAt(left.position() - 1)) >= 0;
    return switch (left) {
      case Call(Operator operator, List<Expression> two, int at) when open ->
          new Call(operator, List.of(two.getFirst(), power(two.getLast(), exponent, position)), at);
      case Constant(Number negative, int at) when open -> {
        Expression base = new Constant(-negative.doubleValue(), at + 1);
        yield new Call(
            Operator.MULTIPLY, List.of(new Constant(-1L, at), power(base, exponent, position)), at);
      }
      default -> new Call(Operator.POWER, List.of(left, exponent), position);
    };
  }
}
