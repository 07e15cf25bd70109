package tessera.formats.expressions;

import java.util.function.DoubleBinaryOperator;

/**
 * The operators on doubles, with the same bits on every processor. False is 0, true is given as 1,
 * and NaN stands for null.
 */
public final class Arithmetic {
  private Arithmetic() {}

  /** As in SQL, null is not true. */
  public static boolean isTrue(double condition) {
    return Math.abs(condition) > 0;
  }

  /** For an operator of one or two numbers. The former ignores its second argument. */
  public static DoubleBinaryOperator of(Operator operator) {
    return switch (operator) {
      case AND -> (a, b) -> isTrue(a) && isTrue(b) ? 1 : 0;
      case OR -> (a, b) -> isTrue(a) || isTrue(b) ? 1 : 0;
      case NOT -> (a, _) -> a == 0 ? 1 : 0;
      case IS_NULL -> (a, _) -> Double.isNaN(a) ? 1 : 0;
      case EQUAL -> (a, b) -> a == b ? 1 : 0;
      case NOT_EQUAL -> (a, b) -> a != b ? 1 : 0;
      case LESS_THAN -> (a, b) -> a < b ? 1 : 0;
      case LESS_THAN_OR_EQUAL -> (a, b) -> a <= b ? 1 : 0;
      case GREATER_THAN -> (a, b) -> a > b ? 1 : 0;
      case GREATER_THAN_OR_EQUAL -> (a, b) -> a >= b ? 1 : 0;
      case COALESCE -> (a, b) -> Double.isNaN(a) ? b : a;
      case LEAST -> Math::min;
      case GREATEST -> Math::max;
      case ADD -> (a, b) -> a + b;
      case SUBTRACT -> (a, b) -> a - b;
      case MULTIPLY -> (a, b) -> a * b;
      case DIVIDE -> (a, b) -> a / b;
      case MOD -> (a, b) -> a % b;
      case POWER -> StrictMath::pow;
      case ABS -> (a, _) -> Math.abs(a);
      case SQRT -> (a, _) -> Math.sqrt(a);
      case EXP -> (a, _) -> StrictMath.exp(a);
      case LN -> (a, _) -> StrictMath.log(a);
      case LOG2 -> (a, _) -> log2(a);
      case LOG10 -> (a, _) -> StrictMath.log10(a);
      case LOG1P -> (a, _) -> StrictMath.log1p(a);
      case TANH -> (a, _) -> StrictMath.tanh(a);
      case SIGN -> (a, _) -> Math.signum(a);
      case ROUND -> (a, _) -> Math.rint(a);
      case FLOOR -> (a, _) -> Math.floor(a);
      case CEIL -> (a, _) -> Math.ceil(a);
      default -> throw new IllegalArgumentException(operator + " is not of one or two numbers");
    };
  }

  /** Exact for powers of two. */
  private static double log2(double number) {
    double quotient = StrictMath.log(number) / StrictMath.log(2);
    return StrictMath.pow(2, Math.rint(quotient)) == number ? Math.rint(quotient) : quotient;
  }
}
