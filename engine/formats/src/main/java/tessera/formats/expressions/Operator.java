package tessera.formats.expressions;

import static tessera.formats.expressions.Values.Type.ANY;
import static tessera.formats.expressions.Values.Type.BOOLEAN;
import static tessera.formats.expressions.Values.Type.NUMBER;
import static tessera.formats.expressions.Values.Type.TEXT;
import static tessera.formats.expressions.Values.Type.TIME;

/** All that an expression can do. A function is called by its name here. */
public enum Operator {
  AND(2, BOOLEAN, BOOLEAN),
  OR(2, BOOLEAN, BOOLEAN),
  NOT(1, BOOLEAN, BOOLEAN),
  IS_NULL(1, ANY, BOOLEAN),
  EQUAL(2, ANY, BOOLEAN),
  NOT_EQUAL(2, ANY, BOOLEAN),
  LESS_THAN(2, ANY, BOOLEAN),
  LESS_THAN_OR_EQUAL(2, ANY, BOOLEAN),
  GREATER_THAN(2, ANY, BOOLEAN),
  GREATER_THAN_OR_EQUAL(2, ANY, BOOLEAN),
  IF(3, ANY, ANY),
  COALESCE(2, ANY, ANY),
  LEAST(2, ANY, ANY),
  GREATEST(2, ANY, ANY),
  ADD(2, NUMBER, NUMBER),
  SUBTRACT(2, NUMBER, NUMBER),
  MULTIPLY(2, NUMBER, NUMBER),
  DIVIDE(2, NUMBER, NUMBER),
  MOD(2, NUMBER, NUMBER),
  POWER(2, NUMBER, NUMBER),
  ABS(1, NUMBER, NUMBER),
  SQRT(1, NUMBER, NUMBER),
  EXP(1, NUMBER, NUMBER),
  LN(1, NUMBER, NUMBER),
  LOG2(1, NUMBER, NUMBER),
  LOG10(1, NUMBER, NUMBER),
  LOG1P(1, NUMBER, NUMBER),
  TANH(1, NUMBER, NUMBER),
  SIGN(1, NUMBER, NUMBER),
  ROUND(1, NUMBER, NUMBER),
  FLOOR(1, NUMBER, NUMBER),
  CEIL(1, NUMBER, NUMBER),
  LIKE(2, TEXT, BOOLEAN),
  STARTS_WITH(2, TEXT, BOOLEAN),
  ENDS_WITH(2, TEXT, BOOLEAN),
  CONTAINS(2, TEXT, BOOLEAN),
  LOWER(1, TEXT, TEXT),
  UPPER(1, TEXT, TEXT),
  LENGTH(1, TEXT, NUMBER),
  TO_BIGINT(1, ANY, NUMBER),
  TO_DOUBLE(1, ANY, NUMBER),
  TO_DECIMAL(1, ANY, NUMBER),
  TO_VARCHAR(1, ANY, TEXT),
  TO_TIMESTAMP(1, ANY, TIME),
  TO_DATE(1, ANY, TIME),
  TO_BOOLEAN(1, ANY, BOOLEAN),
  TRY(1, ANY, ANY),
  SUM(1, NUMBER, NUMBER),
  AVG(1, NUMBER, NUMBER),
  MIN(1, NUMBER, NUMBER),
  MAX(1, NUMBER, NUMBER);

  public final int arity;
  public final Values.Type takes;
  public final Values.Type gives;

  Operator(int arity, Values.Type takes, Values.Type gives) {
    this.arity = arity;
    this.takes = takes;
    this.gives = gives;
  }

  /** Whether {@code CAST} or {@code TRY_CAST} stands for it. */
  public boolean isCast() {
    return this == TRY || name().startsWith("TO_");
  }

  boolean testsEquality() {
    return this == EQUAL || this == NOT_EQUAL;
  }

  boolean compares() {
    return takes == ANY && arity == 2 && this != COALESCE;
  }

  /** Whether it makes one number of those of all vertices. */
  public boolean isAggregate() {
    return this == SUM || this == AVG || this == MIN || this == MAX;
  }
}
