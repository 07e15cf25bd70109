package tessera.formats.sql;

import io.trino.sql.parser.ParsingException;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.ArithmeticBinaryExpression;
import io.trino.sql.tree.ArithmeticUnaryExpression;
import io.trino.sql.tree.BetweenPredicate;
import io.trino.sql.tree.BooleanLiteral;
import io.trino.sql.tree.Cast;
import io.trino.sql.tree.CoalesceExpression;
import io.trino.sql.tree.ComparisonPredicate;
import io.trino.sql.tree.DecimalLiteral;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.DoubleLiteral;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.GenericLiteral;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.IfExpression;
import io.trino.sql.tree.InListExpression;
import io.trino.sql.tree.InPredicate;
import io.trino.sql.tree.IsNullPredicate;
import io.trino.sql.tree.LikePredicate;
import io.trino.sql.tree.LogicalExpression;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NotExpression;
import io.trino.sql.tree.NullLiteral;
import io.trino.sql.tree.Predicated;
import io.trino.sql.tree.SearchedCaseExpression;
import io.trino.sql.tree.StringLiteral;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import tessera.formats.expressions.Expression;
import tessera.formats.expressions.Expression.Constant;
import tessera.formats.expressions.Expression.Mistake;
import tessera.formats.expressions.Operator;
import tessera.formats.expressions.Values;

/** Translates Trino's syntax tree. Whatever is not listed here, such as a subquery, is refused. */
public final class SqlExpressions implements Expression.Parser {
  private static final Map<String, String> SYNONYMS =
      Map.of("log", "ln", "pow", "power", "mean", "avg");

  /** Whatever uses an expression walks it recursively, and an operand each time that it occurs. */
  private static final int MOST_LEVELS = 500;

  private static final int MOST_NODES = 1_000_000;

  @Override
  public Expression parse(String text) {
    PythonOperators python = new PythonOperators(text);
    Translation translation = new Translation(python);
    try {
      Expression parsed = translation.of(new SqlParser().createExpression(python.asSql()));
      var _ = checkedSize(parsed, 1);
      return parsed;
    } catch (StackOverflowError _) {
      // Its depth is known only once it has been built.
      throw tooDeep(1);
    } catch (ParsingException e) {
      throw new Mistake(
          python.positionOf(e.getLineNumber(), e.getColumnNumber()),
          e.getErrorMessage().replaceFirst("\\. Expecting: .{60,}", ""));
    }
  }

  private static int checkedSize(Expression expression, int level) {
    if (level > MOST_LEVELS) {
      throw tooDeep(expression.position());
    }
    int nodes = 1;
    if (expression instanceof Expression.Call call) {
      for (Expression operand : call.operands()) {
        nodes += checkedSize(operand, level + 1);
      }
    }
    if (nodes > MOST_NODES) {
      throw new Mistake(
          expression.position(),
          "this is too large, since IN and BETWEEN compute the value that they test for each comparison");
    }
    return nodes;
  }

  private static Mistake tooDeep(int at) {
    return new Mistake(
        at,
        "operators are nested too deeply; group a long chain with parentheses, to at most %d levels"
            .formatted(MOST_LEVELS));
  }

  private record Translation(PythonOperators python) {
    Expression of(Node node) {
      int at = positionOf(node);
      return switch (node) {
        case Identifier name -> new Expression.Name(name.getValue(), at);
        case DereferenceExpression field
            when field.getField().isPresent()
                && of(field.getBase()) instanceof Expression.Name base ->
            new Expression.Name(base.column() + "." + field.getField().get().getValue(), at);
        case NullLiteral _ -> new Constant(null, at);
        case BooleanLiteral value -> new Constant(value.getValue(), at);
        case LongLiteral value -> new Constant(python.integerAt(at, value.getParsedValue()), at);
        case DoubleLiteral value -> new Constant(value.getValue(), at);
        case DecimalLiteral value ->
            new Constant(Values.number(value.getValue().replace("_", "")), at);
        case StringLiteral value -> new Constant(value.getValue(), at);
        case GenericLiteral value when value.getType().matches("(?i)date|timestamp") -> {
          Values.Type.TIME.require(new Constant(value.getValue(), at), _ -> Values.Type.ANY);
          boolean isDate = value.getType().equalsIgnoreCase("date");
          yield new Constant(
              isDate ? Values.date(value.getValue()) : Values.time(value.getValue()), at);
        }
        case Cast cast -> {
          Expression converted = call(castTo(cast.getType(), at), at, of(cast.getExpression()));
          yield cast.isSafe() ? call(Operator.TRY, at, converted) : converted;
        }
        case LogicalExpression all ->
            fold(
                Operator.valueOf(all.getOperator().name()),
                at,
                all.getTerms().stream().map(this::of));
        case CoalesceExpression all ->
            fold(Operator.COALESCE, at, all.getOperands().stream().map(this::of));
        case NotExpression not -> call(Operator.NOT, at, of(not.getValue()));
        case ArithmeticUnaryExpression signed ->
            call(
                Operator.MULTIPLY,
                at,
                new Constant(
                    signed.getSign() == ArithmeticUnaryExpression.Sign.MINUS ? -1L : 1L, at),
                of(signed.getValue()));
        case ArithmeticBinaryExpression both when python.isPower(at) ->
            python.power(of(both.getLeft()), of(both.getRight()), at);
        case ArithmeticBinaryExpression both ->
            call(
                both.getOperator() == ArithmeticBinaryExpression.Operator.MODULO
                    ? Operator.MOD
                    : Operator.valueOf(both.getOperator().name()),
                at,
                of(both.getLeft()),
                of(both.getRight()));
        case IfExpression choice ->
            call(
                Operator.IF,
                at,
                of(choice.getCondition()),
                of(choice.getTrueValue()),
                choice.getFalseValue().map(this::of).orElse(new Constant(null, at)));
        case SearchedCaseExpression cases ->
            choice(
                at,
                cases.getWhenClauses().stream().map(clause -> of(clause.getOperand())).toList(),
                cases.getWhenClauses().stream().map(clause -> of(clause.getResult())).toList(),
                cases.getDefaultValue().map(this::of).orElse(new Constant(null, at)));
        case Predicated tested -> test(of(tested.getValue()), tested.getPredicate());
        case FunctionCall function
            when !function.isDistinct()
                && function.getChildren().size() == function.getArguments().size() ->
            function(function, at);
        default -> throw unsupported(at);
      };
    }

    private Expression test(Expression value, Node test) {
      int at = positionOf(test);
      return switch (test) {
        case ComparisonPredicate other ->
            call(Operator.valueOf(other.getOperator().name()), at, value, of(other.getRight()));
        case IsNullPredicate absent ->
            negated(absent.isNegated(), call(Operator.IS_NULL, at, value));
        case LikePredicate like when like.getEscape().isEmpty() ->
            negated(like.isNegated(), call(Operator.LIKE, at, value, of(like.getPattern())));
        case BetweenPredicate range when !range.isSymmetric() ->
            negated(
                range.isNegated(),
                call(
                    Operator.AND,
                    at,
                    call(Operator.GREATER_THAN_OR_EQUAL, at, value, of(range.getMin())),
                    call(Operator.LESS_THAN_OR_EQUAL, at, value, of(range.getMax()))));
        case InPredicate in when in.getValueList() instanceof InListExpression list ->
            negated(
                in.isNegated(),
                fold(
                    Operator.OR,
                    at,
                    list.getValues().stream()
                        .map(each -> call(Operator.EQUAL, at, value, of(each)))));
        default -> throw unsupported(at);
      };
    }

    private Expression function(FunctionCall function, int at) {
      String name = function.getName().toString();
      String standard = SYNONYMS.getOrDefault(name.toLowerCase(Locale.ROOT), name);
      Operator operator =
          Stream.of(Operator.values())
              .filter(each -> !each.isCast() && each.name().equalsIgnoreCase(standard))
              .findFirst()
              .orElseThrow(() -> new Mistake(at, "there is no function " + name));
      List<Expression> operands =
          function.getArguments().stream().map(each -> of(each.getValue())).toList();
      if (operands.size() > 1 && (operator == Operator.MIN || operator == Operator.LEAST)) {
        return fold(Operator.LEAST, at, operands.stream());
      } else if (operands.size() > 1
          && (operator == Operator.MAX || operator == Operator.GREATEST)) {
        return fold(Operator.GREATEST, at, operands.stream());
      } else if (operands.size() != operator.arity) {
        throw new Mistake(
            at,
            "%s takes %d argument%s"
                .formatted(name, operator.arity, operator.arity == 1 ? "" : "s"));
      }
      return new Expression.Call(operator, operands, at);
    }

    private int positionOf(Node node) {
      return node.getLocation().map(at -> python.positionOf(at.line(), at.column())).orElse(1);
    }
  }

  private static Operator castTo(Node type, int at) {
    return switch (type.toString().toUpperCase(Locale.ROOT)) {
      case "BIGINT", "INTEGER", "INT" -> Operator.TO_BIGINT;
      case "DOUBLE" -> Operator.TO_DOUBLE;
      case "DECIMAL", "NUMERIC" -> Operator.TO_DECIMAL;
      case "VARCHAR", "STRING", "TEXT" -> Operator.TO_VARCHAR;
      case "TIMESTAMP" -> Operator.TO_TIMESTAMP;
      case "DATE" -> Operator.TO_DATE;
      case "BOOLEAN" -> Operator.TO_BOOLEAN;
      default ->
          throw new Mistake(
              at, "CAST takes BIGINT, DOUBLE, DECIMAL, VARCHAR, TIMESTAMP, DATE or BOOLEAN");
    };
  }

  private static Mistake unsupported(int at) {
    return new Mistake(at, "expected a column, a constant, a comparison, arithmetic or a function");
  }

  private static Expression negated(boolean negated, Expression test) {
    return negated ? call(Operator.NOT, test.position(), test) : test;
  }

  /** The result of the first condition that is true, as a balanced tree. */
  private static Expression choice(
      int at, List<Expression> conditions, List<Expression> results, Expression otherwise) {
    int count = conditions.size();
    if (count == 0) {
      return otherwise;
    }
    int half = Math.max(1, count / 2);
    return call(
        Operator.IF,
        at,
        fold(Operator.OR, at, conditions.stream().limit(half)),
        choice(
            at,
            conditions.subList(0, half - 1),
            results.subList(0, half - 1),
            results.get(half - 1)),
        choice(at, conditions.subList(half, count), results.subList(half, count), otherwise));
  }

  /** The tree is balanced, so that a long list cannot overflow the stack. */
  private static Expression fold(Operator operator, int at, Stream<Expression> operands) {
    List<Expression> all = operands.toList();
    int half = all.size() / 2;
    return half == 0
        ? all.getFirst()
        : call(
            operator,
            at,
            fold(operator, at, all.stream().limit(half)),
            fold(operator, at, all.stream().skip(half)));
  }

  private static Expression call(Operator operator, int at, Expression... operands) {
    return new Expression.Call(operator, List.of(operands), at);
  }
}
