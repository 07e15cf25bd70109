package tessera.storage.parquet;

import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/** One column of numbers in one row group, read a value at a time. */
final class Column {
  private final ColumnReader reader;
  private final PrimitiveTypeName type;
  private final int presentLevel;
  private final boolean unsigned;

  Column(ColumnDescriptor column, PageReadStore rowGroup) {
    // The writer's version matters only to columns of text, and a file need not give one.
    reader =
        new ColumnReaderImpl(
            column,
            rowGroup.getPageReader(column),
            new PrimitiveConverter() {},
            /* writerVersion= */ null);
    type = column.getPrimitiveType().getPrimitiveTypeName();
    presentLevel = column.getMaxDefinitionLevel();
    unsigned =
        column.getPrimitiveType().getLogicalTypeAnnotation()
                instanceof IntLogicalTypeAnnotation kind
            && !kind.isSigned();
  }

  /** Whether a field holds plain numbers: not lists, dates or scaled decimals. */
  static boolean holdsNumbers(Type field, boolean wholeOnly) {
    if (!(field instanceof PrimitiveType column) || field.isRepetition(Type.Repetition.REPEATED)) {
      return false;
    }
    var meaning = column.getLogicalTypeAnnotation();
    return switch (column.getPrimitiveTypeName()) {
      case INT64, INT32 -> meaning == null || meaning instanceof IntLogicalTypeAnnotation;
      case DOUBLE, FLOAT -> !wholeOnly;
      default -> false;
    };
  }

  boolean isNull() {
    return reader.getCurrentDefinitionLevel() < presentLevel;
  }

  /** All 64 bits count, so a negative int64 is an id of 2^63 or more. */
  long id() {
    if (type == PrimitiveTypeName.INT64) {
      return reader.getLong();
    }
    return unsigned ? Integer.toUnsignedLong(reader.getInteger()) : reader.getInteger();
  }

  double number() {
    return switch (type) {
      case DOUBLE -> reader.getDouble();
      case FLOAT -> reader.getFloat();
      default -> {
        long whole = id();
        yield unsigned && whole < 0 ? whole + 0x1p64 : whole;
      }
    };
  }

  /** Moves to the next row. The current value must have been read, unless it is null. */
  void next() {
    reader.consume();
  }
}
