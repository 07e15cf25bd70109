package tessera.storage.parquet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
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
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import tessera.storage.records.RecordBatch;
import tessera.storage.records.ValueType;

/** One column of one row group, read into batches. */
final class Column {
  private final ColumnReader reader;
  private final PrimitiveTypeName physicalType;
  private final ValueType type;
  private final int presentLevel;

  /** For decimals, how many digits follow the point; otherwise -1. */
  private final int scale;

  Column(ColumnDescriptor column, PageReadStore rowGroup) {
    // A file need not give its writer's version. Without it, the library reads as safely as it can.
    reader =
        new ColumnReaderImpl(
            column,
            rowGroup.getPageReader(column),
            new PrimitiveConverter() {},
            /* writerVersion= */ null);
    PrimitiveType field = column.getPrimitiveType();
    physicalType = field.getPrimitiveTypeName();
    type = typeOf(field);
    presentLevel = column.getMaxDefinitionLevel();
    scale =
        field.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation decimal
            ? decimal.getScale()
            : -1;
  }

  static ValueType typeOf(Type field) {
    if (!(field instanceof PrimitiveType column) || field.isRepetition(Type.Repetition.REPEATED)) {
      return ValueType.NESTED;
    }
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
