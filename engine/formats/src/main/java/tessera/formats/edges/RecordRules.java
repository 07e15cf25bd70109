package tessera.formats.edges;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.formats.expressions.Expression;
import tessera.formats.expressions.Operator;
import tessera.formats.expressions.Term;
import tessera.formats.expressions.Typing;
import tessera.formats.expressions.Values;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;
import tessera.formats.records.ValueType;

/** Applies {@code --where} and {@code --latest-by} to the records of one split. */
final class RecordRules {
  /** Stands for {@code LIST IS NULL}. No column has this name. */
  private static final String NULL_LIST = "\0";

  private final Schema schema;
  private final Selection selection;
  private final FirstPassResults firstPass;
  private final List<Term> ofRecord = new ArrayList<>();

  /**
   * The conditions that name a field of the list of targets. They leave out links, and not pages.
   */
  private final List<Term> ofLink = new ArrayList<>();

  private final Term version;
  private @Nullable RecordBatch batch;
  private int nextRange;

  /** The batch's column that was read last, whose value an error shows. */
  int lastColumn;

  RecordRules(
      LinkRules.Reading rules, Schema schema, Selection selection, FirstPassResults firstPass) {
    this.schema = schema;
    this.selection = selection;
    this.firstPass = firstPass;
    for (Expression condition : rules.where().stream().flatMap(Expression::conjuncts).toList()) {
      try {
        add(condition);
      } catch (Expression.Mistake e) {
        throw refusal("--where", e);
      }
    }
    if (rules.latestBy().stream().flatMap(Expression::columns).anyMatch(this::isInList)) {
      throw new BadInputException(
          schema.location() + ": --latest-by needs one value for each record, and not a list");
    }
    try {
      version = rules.latestBy().map(this::termOf).orElse(_ -> null);
    } catch (Expression.Mistake e) {
      throw refusal("--latest-by", e);
    }
    if (rules.latestBy().orElse(null) instanceof Expression.Call) {
      // Both passes must take the same records for bad, though only the first needs the value.
      ofRecord.add(
          record -> {
            var _ = version.at(record);
            return true;
          });
    }
  }

  private void add(Expression condition) {
    Values.Type.BOOLEAN.require(condition, this::typeOf);
    Expression bound =
        condition.columns().anyMatch(this::mayBeTheList) ? withNullList(condition) : condition;
    boolean isOfLinks = bound.columns().anyMatch(this::isInList);
    if (!isOfLinks) {
      ofRecord.add(termOf(bound));
    }
    if (isOfLinks || bound.columns().anyMatch(NULL_LIST::equals)) {
      ofLink.add(termOf(condition));
    }
  }

  private Term termOf(Expression expression) {
    return Term.of(
        expression,
        name -> name.equals(NULL_LIST) ? this::hasNullList : column(name),
        name -> name.equals(NULL_LIST) ? Typing.BOOLEAN : typingOf(name));
  }

  private BadInputException refusal(String option, Expression.Mistake mistake) {
    return new BadInputException(
        "%s: %s, %s; the file has %s"
            .formatted(schema.location(), option, mistake.getMessage(), schema));
  }

  boolean keepsRecord(RecordBatch records, int record) {
    batch = records;
    return allHold(ofRecord, record);
  }

  boolean keepsLink(int record) {
    return allHold(ofLink, record);
  }

  /** Positions must ascend from call to call. */
  boolean isSuperseded(long position) {
    long[] ranges = firstPass.superseded();
    while (nextRange < ranges.length && ranges[nextRange + 1] < position) {
      nextRange += 2;
    }
    return nextRange < ranges.length && ranges[nextRange] <= position;
  }

  @Nullable Object versionOf(int record) {
    return version.at(record);
  }

  private static boolean allHold(List<Term> conditions, int record) {
    for (int i = 0; i < conditions.size(); i++) {
      if (!Term.is(true, conditions.get(i).at(record))) {
        return false;
      }
    }
    return true;
  }

  /** The first lines of JSON may not show that the targets are a list. */
  private boolean mayBeTheList(String name) {
    int column = schema.resolve("--where", name);
    Schema.Field field = schema.field(column);
    return field.list().isEmpty()
        ? schema.format() == Schema.Format.JSON && selection.columns().indexOf(column) == 1
        : field.isWholeList();
  }

  /** Elsewhere the list's name stands for each of its elements. */
  private Expression withNullList(Expression part) {
    if (!(part instanceof Expression.Call call)) {
      return part;
    }
    return call.operator() == Operator.IS_NULL
            && call.operands().getFirst() instanceof Expression.Name name
            && mayBeTheList(name.column())
        ? new Expression.Name(NULL_LIST, call.position())
        : new Expression.Call(
            call.operator(),
            call.operands().stream().map(this::withNullList).toList(),
            call.position());
  }

  private boolean hasNullList(int record) {
    RecordBatch records = Objects.requireNonNull(batch);
    return records.hasNullList(record) || (!records.exploded && records.column(1).missing[record]);
  }

  private boolean isInList(String name) {
    return !name.equals(NULL_LIST)
        && !schema.field(schema.resolve("--where", name)).list().isEmpty();
  }

  /** A column of nothing but nulls is often given an integer type, so a number may be anything. */
  private Values.Type typeOf(String name) {
    Schema.Field field = schema.field(schema.resolve("--where", name));
    return switch (field.element()) {
      case TIME -> Values.Type.TIME;
      // One directory's value does not show the type of its column.
      case BOOLEAN ->
          field.origin() == Schema.Origin.DIRECTORY ? Values.Type.ANY : Values.Type.BOOLEAN;
      default -> Values.Type.ANY;
    };
  }

  private Term column(String name) {
    int inFile = schema.resolve("--where", name);
    int column = selection.columns().indexOf(inFile);
    Schema.Field field = schema.field(inFile);
    boolean isDirectory = field.origin() == Schema.Origin.DIRECTORY;
    // A batch has text for any id that is wanted as text.
    boolean isNumber = schema.format() == Schema.Format.PARQUET && field.element().isNumber();
    return record -> {
      lastColumn = column;
      Object value = Objects.requireNonNull(batch).valueAt(column, record);
      if (value != null && isDirectory) {
        return value.toString();
      }
      return isNumber && value instanceof String ? Values.number(value) : value;
    };
  }

  private Typing typingOf(String name) {
    int inFile = schema.resolve("--where", name);
    int column = selection.columns().indexOf(inFile);
    boolean isTextId = column < selection.textColumns();
    if (schema.field(inFile).origin() == Schema.Origin.DIRECTORY) {
      return isTextId ? Typing.TEXT : Typing.DIRECTORY;
    }
    return switch (schema.format()) {
      case TEXT, CSV -> isTextId ? Typing.TEXT : column < 2 ? Typing.NUMBER_ID : Typing.FIELD;
      case JSON -> isTextId ? Typing.JSON_ID : Typing.JSON;
      case PARQUET ->
          isTextId && schema.field(inFile).element() == ValueType.TEXT ? Typing.TEXT : Typing.OWN;
    };
  }
}
