package tessera.formats.parquet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import tessera.api.BadInputException;
import tessera.core.input.Split;
import tessera.core.input.TablePart;
import tessera.formats.records.Schema;
import tessera.formats.records.TableColumns;
import tessera.formats.records.ValueType;
import tessera.formats.records.Width;

/**
 * A Parquet file's columns, and the fields of its structs under names such as {@code outlinks.url}.
 * A column may lie within one list, in any layout that the format's backward-compatibility rules
 * allow. A map is a list of structs with the fields {@code key} and {@code value}. Lists of lists
 * cannot be read.
 */
final class ParquetColumns {
  /**
   * One of the schema's fields.
   *
   * @param path its place in the file's own schema
   * @param elementLevel within a list, the least definition level of an element; otherwise 0
   * @param id the number by which a table knows it, or -1
   * @param declared as its table has it now, which may be with a wider type
   */
  record Column(
      Schema.Field field,
      List<String> path,
      int elementLevel,
      int id,
      Optional<TablePart.Column> declared) {
    Column(Schema.Field field, List<String> path, int elementLevel, int id) {
      this(field, path, elementLevel, id, Optional.empty());
    }
  }

  private final MessageType all;
  private final List<Column> top = new ArrayList<>();
  private final List<Column> nested = new ArrayList<>();
  private final Schema schema;

  private final Optional<RangeIndex> index;

  ParquetColumns(Split split, MessageType all, Optional<RangeIndex> inFooter) {
    String location = split.location();
    this.all = all;
    if (all.getFields().isEmpty()) {
      throw new BadInputException(location + ": damaged Parquet file: it has no columns");
    }
    Column root = new Column(new Schema.Field("", ValueType.NESTED, ""), List.of(), 0, -1);
    all.getFields().forEach(field -> top.add(describe(field, field.getName(), root)));
    index =
        inFooter
            .filter(range -> !all.containsField(range.name()) && split.part().isEmpty())
            .filter(
                range ->
                    !range.countsRows()
                        || split.settings().columns().stream()
                            .anyMatch(range.name()::equalsIgnoreCase));
    index.ifPresent(range -> top.add(new Column(range.field(), List.of(), 0, -1)));
    split
        .part()
        .ifPresentOrElse(
            this::takeColumnsOf, () -> split.settings().columns().forEach(this::addIfWithinNulls));
    schema = new Schema(location, Schema.Format.PARQUET, fieldsOf(top), fieldsOf(nested));
  }

  /**
   * Arrow gives no type to lists that are all empty or null, so their elements may have any field.
   */
  private void addIfWithinNulls(String name) {
    Stream.concat(top.stream(), nested.stream())
        .filter(
            outer ->
                outer.field.encloses(name)
                    && !outer.field.name().equalsIgnoreCase(name)
                    && outer.field.element() == ValueType.ONLY_NULLS
                    && leafOf(outer).getPrimitiveType().getLogicalTypeAnnotation()
                        instanceof LogicalTypeAnnotation.UnknownLogicalTypeAnnotation)
        .findFirst()
        .map(
            outer ->
                new Schema.Field(
                    name,
                    ValueType.ONLY_NULLS,
                    outer.field.list().isEmpty() ? outer.field.name() : outer.field.list(),
                    Schema.Origin.ABSENT))
        .ifPresent(field -> nested.add(new Column(field, List.of(), 0, -1)));
  }

  /** Gives the file the table's columns, under the names and in the order that they have now. */
  private void takeColumnsOf(TablePart table) {
    Map<Integer, Column> byId = new HashMap<>();
    Map<String, Column> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Column own : Stream.concat(top.stream(), nested.stream()).toList()) {
      byId.put(own.id, own);
      byName.put(own.field.name(), own);
    }
    byId.remove(-1);
    top.clear();
    nested.clear();
    for (TablePart.Column wanted : table.columns()) {
      Column own =
          wanted.id() >= 0 && !byId.isEmpty()
              ? byId.get(wanted.id())
              : wanted.storedNames().stream()
                  .map(byName::get)
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null);
      (wanted.nested() ? nested : top)
          .add(
              own == null
                  ? new Column(
                      new Schema.Field(
                          wanted.name(),
                          TableColumns.typeOf(wanted),
                          wanted.list(),
                          Schema.Origin.TABLE),
                      List.of(),
                      0,
                      -1)
                  : new Column(
                      new Schema.Field(
                          wanted.name(), widened(own.field.element(), wanted), wanted.list()),
                      own.path,
                      own.elementLevel,
                      own.id,
                      Optional.of(wanted)));
    }
  }

  /** Delta lets a column of integers become one of doubles or decimals. */
  static ValueType widened(ValueType stored, TablePart.Column declared) {
    return (stored == ValueType.INT32 || stored == ValueType.INT64)
            && TableColumns.typeOf(declared) == ValueType.REAL
        ? ValueType.REAL
        : stored;
  }

  Schema schema() {
    return schema;
  }

  /** Whether a column of the file's table is one of the file's own. */
  boolean stores(int column) {
    return column < top.size() + nested.size() && !get(column).path.isEmpty();
  }

  /** The index that this column is, if it is one. */
  Optional<RangeIndex> indexAt(int column) {
    return index.filter(_ -> column == top.size() - 1);
  }

  /** By its number in the schema. */
  Column get(int column) {
    return column < top.size() ? top.get(column) : nested.get(column - top.size());
  }

  ColumnDescriptor leafOf(Column column) {
    return all.getColumnDescription(column.path.toArray(String[]::new));
  }

  Width widthOf(int column) {
    return widthOf(stores(column) ? all.getType(get(column).path.toArray(String[]::new)) : all);
  }

  static Width widthOf(Type type) {
    return switch (type.getLogicalTypeAnnotation()) {
      case LogicalTypeAnnotation.Float16LogicalTypeAnnotation _ -> Width.FLOAT16;
      case LogicalTypeAnnotation.IntLogicalTypeAnnotation whole when whole.getBitWidth() == 8 ->
          whole.isSigned() ? Width.INT8 : Width.UINT8;
      case null, default -> Width.FLOAT32;
    };
  }

  /** Also notes the fields within it. */
  private Column describe(Type field, String name, Column parent) {
    Type value = field;
    List<String> path = append(parent.path, field);
    boolean repeated = isRepeated(field);
    if (!repeated && (isList(field) || isMap(field))) {
      value = field.asGroupType().getType(0);
      path = append(path, value);
      repeated = true;
    }
    String list = repeated ? name : parent.field.list();
    int level =
        repeated ? all.getMaxDefinitionLevel(path.toArray(String[]::new)) : parent.elementLevel;
    if (!isRepeated(field) && repeated && !isMap(field) && wrapsElement(value, field)) {
      value = value.asGroupType().getType(0);
      path = append(path, value);
    }
    boolean readable = !repeated || parent.elementLevel == 0;
    ValueType type =
        readable && value.isPrimitive()
            ? ColumnChunkReader.typeOf(value.asPrimitiveType())
            : ValueType.NESTED;
    Column column =
        new Column(
            new Schema.Field(name, type, list),
            path,
            level,
            field.getId() == null ? -1 : field.getId().intValue());
    if (readable
        && value instanceof GroupType struct
        && (struct.getLogicalTypeAnnotation() == null || isMap(field))) {
      for (Type child : struct.getFields()) {
        nested.add(describe(child, name + "." + child.getName(), column));
      }
    }
    return column;
  }

  private static boolean isMap(Type field) {
    LogicalTypeAnnotation meaning = field.getLogicalTypeAnnotation();
    return (meaning instanceof LogicalTypeAnnotation.MapLogicalTypeAnnotation
            || meaning instanceof LogicalTypeAnnotation.MapKeyValueTypeAnnotation)
        && !isRepeated(field)
        && field instanceof GroupType map
        && map.getFieldCount() == 1
        && isRepeated(map.getType(0));
  }

  private static boolean isList(Type field) {
    return field.getLogicalTypeAnnotation() instanceof ListLogicalTypeAnnotation
        && field instanceof GroupType list
        && list.getFieldCount() == 1
        && isRepeated(list.getType(0));
  }

  /**
   * Whether a list has the standard three levels. In older ones the repeated field is the element.
   */
  private static boolean wrapsElement(Type repeated, Type list) {
    return repeated instanceof GroupType group
        && group.getFieldCount() == 1
        && !isRepeated(group.getType(0))
        && !group.getName().equals("array")
        && !group.getName().equals(list.getName() + "_tuple");
  }

  private static boolean isRepeated(Type field) {
    return field.isRepetition(Type.Repetition.REPEATED);
  }

  private static List<String> append(List<String> path, Type field) {
    return Stream.concat(path.stream(), Stream.of(field.getName())).toList();
  }

  private static List<Schema.Field> fieldsOf(List<Column> columns) {
    return columns.stream().map(Column::field).toList();
  }
}
