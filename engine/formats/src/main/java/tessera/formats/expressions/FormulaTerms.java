package tessera.formats.expressions;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Term} that agrees with a formula: NaN is null, and {@link Arithmetic} says what
 * null and a division by 0 give. Whole numbers still keep all their digits.
 */
public final class FormulaTerms {
  private FormulaTerms() {}

  /** Binds an expression's names to columns of numbers. */
  public static Term of(Expression expression, Function<String, Term> columns) {
    Term term =
        switch (expression) {
          case Expression.Name name -> columns.apply(name.column());
          case Expression.Constant constant -> _ -> constant.value();
          case Expression.Call(Operator operator, List<Expression> all, int _) -> {
            Term[] operands = new Term[all.size()];
            for (int at = 0; at < operands.length; at++) {
              operands[at] = of(all.get(at), columns);
            }
            yield call(operator, List.of(operands));
          }
        };
    return record -> {
      Object value = term.at(record);
      return value instanceof Double real && real.isNaN() ? null : value;
    };
  }

  private static Term call(Operator operator, List<Term> operands) {
    Term first = operands.getFirst();
    Term last = operands.getLast();
    return switch (operator) {
      case AND -> record -> Term.is(true, first.at(record)) && Term.is(true, last.at(record));
      case OR -> record -> Term.is(true, first.at(record)) || Term.is(true, last.at(record));
      case NOT -> record -> Term.is(false, first.at(record));
      case IS_NULL, IF, COALESCE, TRY -> Operations.of(operator, operands);
      default ->
          operator.isCast() || operator.takes == Values.Type.TEXT
              ? Operations.of(operator, operands)
              : record -> {
                Object a = first.at(record);
                return apply(operator, a, operator.arity == 1 ? a : last.at(record));
              };
    };
  }

  private static Object apply(Operator operator, @Nullable Object a, @Nullable Object b) {
    boolean divides = operator == Operator.DIVIDE || operator == Operator.MOD;
    if (a != null && b != null && !(divides && asDouble(b) == 0)) {
      return Operations.apply(operator, a, b);
    } else if (operator.gives == Values.Type.BOOLEAN) {
      return operator == Operator.NOT_EQUAL;
    }
    return Arithmetic.of(operator).applyAsDouble(asDouble(a), asDouble(b));
  }

  private static double asDouble(@Nullable Object value) {
    return value == null ? Double.NaN : Values.number(value).doubleValue();
  }
}
