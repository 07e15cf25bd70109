package tessera.formats.expressions;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An expression that is ready to be computed for the records of a batch, with SQL's rules for null.
 */
public interface Term {
  /** One of the {@link Values}. It may throw {@link tessera.api.BadRecordException}. */
  @Nullable Object at(int record);

  /** Binds an expression's names to columns whose values have their own types. */
  static Term of(Expression expression, Function<String, Term> columns) {
    return of(expression, columns, _ -> Typing.OWN);
  }

  /** Binds an expression's names. Throws {@link Expression.Mistake} if a type is not stated. */
  static Term of(
      Expression expression, Function<String, Term> columns, Function<String, Typing> typings) {
    return new TermBinder(columns, typings).bind(expression).term();
  }

  /** Null is neither true nor false. */
  static boolean is(boolean wanted, @Nullable Object value) {
    return value != null && Values.truth(value) == wanted;
  }
}
