package tessera.graph;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import tessera.api.BadInputException;
import tessera.api.BadRecordException;
import tessera.api.Column;
import tessera.api.Partition;
import tessera.api.Tables;
import tessera.formats.expressions.Expression;
import tessera.formats.expressions.FormulaTerms;
import tessera.formats.expressions.Term;
import tessera.formats.expressions.Values;

/**
 * A {@code --where} on the columns of a kept graph, for a job that tests vertices itself. With
 * {@link GraphInput#from}, that option leaves the other vertices out of the graph instead.
 */
public final class VertexCondition {
  static final String MENTION = "--where: ";

  /** For the engine: some values of a column, with the bits of each as they are stored. */
  public record Stored(Column.Type type, IntToLongFunction bits) {}

  private final Expression condition;
  private final Map<String, GraphColumn> columns;

  private VertexCondition(Expression condition, Map<String, GraphColumn> columns) {
    this.condition = condition;
    this.columns = columns;
  }

  /**
   * Adds the columns that a condition in SQL names to a job's tables.
   *
   * @param declared the graph's columns that the job has declared already
   */
  public static VertexCondition declare(
      Tables tables, Graph graph, String text, List<GraphColumn> declared) {
    Expression condition = Expression.condition("--where", text);
    Map<String, GraphColumn> columns = new HashMap<>();
    declared.forEach(each -> columns.put(each.column(), each));
    for (String name : columnsOf(condition)) {
      columns.computeIfAbsent(name, _ -> GraphColumn.declare(tables, graph, name, MENTION));
    }
    return new VertexCondition(condition, columns);
  }

  /** Tests a partition's vertices, by the indexes of {@link Graph.View#indexOf}. */
  public IntPredicate in(Partition partition) {
    return bind(
        condition,
        name -> {
          GraphColumn.View view = partition.of(Objects.requireNonNull(columns.get(name)));
          return new Stored(
              view.type(),
              view.type() == Column.Type.DOUBLE
                  ? index -> Double.doubleToRawLongBits(view.getDouble(index))
                  : view::getLong);
        });
  }

  /** For the engine: the columns that it names. Throws unless it takes them for numbers. */
  public static List<String> columnsOf(Expression condition) {
    try {
      Values.Type.BOOLEAN.require(condition, _ -> Values.Type.NUMBER);
    } catch (Expression.Mistake e) {
      throw new BadInputException(MENTION + e.getMessage());
    }
    List<String> names = condition.columns().distinct().toList();
    for (String name : names) {
      if (GraphColumn.isReserved(name)) {
        throw new BadInputException(
            MENTION + name + " is no column; save it as one with the job iterate, and test that");
      }
    }
    return names;
  }

  /** For the engine: tests the values at an index. */
  public static IntPredicate bind(Expression condition, Function<String, Stored> columns) {
    Term term = FormulaTerms.of(condition, name -> termOf(name, columns.apply(name)));
    return index -> {
      try {
        return Term.is(true, term.at(index));
      } catch (BadRecordException e) {
        throw new BadInputException(MENTION + "for some vertex, " + e.getMessage());
      }
    };
  }

  private static Term termOf(String name, Stored column) {
    IntToLongFunction bits = column.bits;
    return switch (column.type) {
      case ID ->
          throw new BadInputException(MENTION + "the column " + name + " holds ids, not numbers");
      case DOUBLE -> index -> Double.longBitsToDouble(bits.applyAsLong(index));
      case UINT64 ->
          index -> {
            long value = bits.applyAsLong(index);
            return value < 0 ? new BigDecimal(Long.toUnsignedString(value)) : (Object) value;
          };
      default -> bits::applyAsLong;
    };
  }
}
