package tessera.formats.parquet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;

/** One column of one row group, read into batches. */
final class ColumnChunkReader {
  private final ColumnReader reader;
  private final PrimitiveTypeName physicalType;
  private final ValueType type;
  private final int presentLevel;

  /** In a list, the least definition level of an element, which may be null. */
  private final int elementLevel;

  /** For decimals, how many digits follow the point; otherwise -1. */
  private final int scale;

  ColumnChunkReader(ColumnDescriptor column, PageReadStore rowGroup) {
    // A file need not give its writer's version. Without it, the library reads as safely as it can.
    reader =
        new ColumnReaderImpl(
            column,
            rowGroup.getPageReader(column),
            new PrimitiveConverter() {},
            /* writerVersion= */ null);
    PrimitiveType field = column.getPrimitiveType();
    physicalType = field.getPrimitiveTypeName();
    type = scalarTypeOf(field);
    elementLevel =
        column.getMaxDefinitionLevel() - (field.isRepetition(Type.Repetition.OPTIONAL) ? 1 : 0);
    presentLevel = column.getMaxDefinitionLevel();
    scale =
        field.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation decimal
            ? decimal.getScale()
            : -1;
  }

  static ValueType typeOf(Type field) {
    if (field instanceof PrimitiveType column && !isRepeated(field)) {
      return scalarTypeOf(column);
    }
    return elementOf(field).filter(element -> scalarTypeOf(element).isNumber()).isPresent()
        ? ValueType.NUMBER_LIST
        : ValueType.NESTED;
  }

  /** The element of a list of scalars, in the standard layout of three levels or an older one. */
  private static Optional<PrimitiveType> elementOf(Type field) {
    if (field instanceof PrimitiveType repeated) {
      return Optional.of(repeated);
    }
    if (isRepeated(field)
        || !(field.getLogicalTypeAnnotation() instanceof ListLogicalTypeAnnotation)) {
      return Optional.empty();
    }
    return onlyChild(field)
        .filter(ColumnChunkReader::isRepeated)
        .flatMap(
            list ->
                list.isPrimitive()
                    ? Optional.of(list)
                    : onlyChild(list).filter(e -> !isRepeated(e)))
        .filter(Type::isPrimitive)
        .map(Type::asPrimitiveType);
  }

  private static Optional<Type> onlyChild(Type group) {
    List<Type> children = group.asGroupType().getFields();
    return children.size() == 1 ? Optional.of(children.getFirst()) : Optional.empty();
  }

  private static boolean isRepeated(Type field) {
    return field.isRepetition(Type.Repetition.REPEATED);
  }

  private static ValueType scalarTypeOf(PrimitiveType column) {
    LogicalTypeAnnotation meaning = column.getLogicalTypeAnnotation();
    if (meaning instanceof DecimalLogicalTypeAnnotation
        || meaning instanceof Float16LogicalTypeAnnotation) {
      return ValueType.REAL;
    }
    boolean integer = meaning == null || meaning instanceof IntLogicalTypeAnnotation;
    boolean unsigned = meaning instanceof IntLogicalTypeAnnotation kind && !kind.isSigned();
    boolean text =
        meaning == null
            || meaning instanceof StringLogicalTypeAnnotation
            || meaning instanceof EnumLogicalTypeAnnotation;
    return switch (column.getPrimitiveTypeName()) {
      case INT32 -> !integer ? ValueType.OTHER : unsigned ? ValueType.UINT32 : ValueType.INT32;
      case INT64 -> !integer ? ValueType.OTHER : unsigned ? ValueType.UINT64 : ValueType.INT64;
      case DOUBLE, FLOAT -> ValueType.REAL;
      case BINARY, FIXED_LEN_BYTE_ARRAY -> text ? ValueType.TEXT : ValueType.OTHER;
      default -> ValueType.OTHER;
    };
  }

  /** Reads the next rows into one of the batch's columns. */
  void read(RecordBatch batch, int index, int rows) {
    RecordBatch.Column into = batch.column(index);
    if (into.type == ValueType.NUMBER_LIST) {
      readLists(into, rows);
      return;
    }
    for (int row = 0; row < rows; row++) {
      into.missing[row] = reader.getCurrentDefinitionLevel() < presentLevel;
      if (!into.missing[row]) {
        switch (into.type) {
          case TEXT -> readText(batch, into, row);
          case REAL -> into.reals[row] = real();
          default -> into.integers[row] = integer();
        }
      }
      reader.consume();
    }
  }

  private void readLists(RecordBatch.Column into, int rows) {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      // One level below an element's is an empty list, and any lower is a null.
      into.missing[row] = reader.getCurrentDefinitionLevel() < elementLevel - 1;
      into.starts[row] = count;
      do {
        int level = reader.getCurrentDefinitionLevel();
        if (level >= elementLevel) {
          into.setElement(count++, level < presentLevel ? Double.NaN : number());
        }
        reader.consume();
      } while (reader.getCurrentRepetitionLevel() > 0);
      into.ends[row] = count;
    }
  }

  /** Passes over the next rows. */
  void skip(long rows) {
    for (long row = 0; row < rows; row++) {
      do {
        if (reader.getCurrentDefinitionLevel() == presentLevel) {
          reader.skip();
        }
        reader.consume();
      } while (reader.getCurrentRepetitionLevel() > 0);
    }
  }

  private double number() {
    if (type == ValueType.REAL) {
      return real();
    }
    long value = integer();
    return value < 0 && type == ValueType.UINT64 ? 0x1p64 + (double) value : (double) value;
  }

  private void readText(RecordBatch batch, RecordBatch.Column into, int row) {
    ByteBuffer text = type == ValueType.TEXT ? reader.getBinary().toByteBuffer() : digits();
    into.starts[row] = batch.allocate(text.remaining());
    into.ends[row] = into.starts[row] + text.remaining();
    text.get(batch.bytes(), into.starts[row], text.remaining());
  }

  private ByteBuffer digits() {
    long value = integer();
    String digits = type == ValueType.UINT64 ? Long.toUnsignedString(value) : Long.toString(value);
    return ByteBuffer.wrap(digits.getBytes(StandardCharsets.US_ASCII));
  }

  private long integer() {
    if (physicalType == PrimitiveTypeName.INT64) {
      return reader.getLong();
    }
    int value = reader.getInteger();
    return type == ValueType.UINT32 ? Integer.toUnsignedLong(value) : value;
  }

  private double real() {
    return switch (physicalType) {
      case DOUBLE -> reader.getDouble();
      case FLOAT -> reader.getFloat();
      case INT32, INT64 -> BigDecimal.valueOf(integer(), scale).doubleValue();
      default ->
          scale < 0
              ? Float.float16ToFloat(reader.getBinary().get2BytesLittleEndian())
              : new BigDecimal(new BigInteger(reader.getBinary().getBytes()), scale).doubleValue();
    };
  }
}
