package tessera.formats.parquet;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.TablePart;
import tessera.core.spi.InputRules;
import tessera.formats.records.OpenSplit;
import tessera.formats.records.Printable;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.ValueType;

/** One column of one row group, read into batches. */
final class ColumnChunkReader {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  /** A cursor over a column's entries, each of which is a value or stands for a null. */
  interface Entries {
    int repetitionLevel();

    int definitionLevel();

    /** For an entry whose value has not been asked for. */
    void skipValue();

    void consume();

    default void skipRow(int presentLevel) {
      do {
        if (definitionLevel() == presentLevel) {
          skipValue();
        }
        consume();
      } while (repetitionLevel() > 0);
    }
  }

  private record LibraryEntries(ColumnReader reader) implements Entries {
    @Override
    public int repetitionLevel() {
      return reader.getCurrentRepetitionLevel();
    }

    @Override
    public int definitionLevel() {
      return reader.getCurrentDefinitionLevel();
    }

    @Override
    public void skipValue() {
      reader.skip();
    }

    @Override
    public void consume() {
      reader.consume();
    }
  }

  private final Entries entries;
  private final ChronoUnit timeUnit;
  private final PrimitiveTypeName physicalType;
  private final ValueType type;
  private final int presentLevel;

  /** In a list, the least definition level of an element, which may be null; otherwise 0. */
  private final int elementLevel;

  /** For decimals, how many digits follow the point; otherwise -1. */
  private final int scale;

  /** The same now, which is more if the table has widened the column. */
  private final int shownScale;

  /** See {@link RecordBatch.Column#exactBelow}. */
  private final long exactBelow;

  private final boolean uuids;
  private final String place;

  /** Arrow can write pages without values in a list column, which the library cannot read. */
  private record NonEmptyPages(PageReader pages, UnaryOperator<DataPage> check)
      implements PageReader {
    @Override
    public DictionaryPage readDictionaryPage() {
      return pages.readDictionaryPage();
    }

    @Override
    public long getTotalValueCount() {
      return pages.getTotalValueCount();
    }

    @Override
    public @Nullable DataPage readPage() {
      DataPage page = pages.readPage();
      while (page != null && page.getValueCount() == 0) {
        page = pages.readPage();
      }
      return page == null ? null : check.apply(page);
    }
  }

  private final InputRules rules;

  ColumnChunkReader(
      ColumnDescriptor column,
      ParquetColumns.Column wanted,
      PageReader chunk,
      OpenSplit input,
      boolean asFloats)
      throws IOException {
    rules = input.rules;
    elementLevel = wanted.elementLevel();
    PrimitiveType field = column.getPrimitiveType();
    physicalType = field.getPrimitiveTypeName();
    ValueType stored = typeOf(field);
    type = wanted.declared().map(now -> ParquetColumns.widened(stored, now)).orElse(stored);
    String declared = wanted.declared().map(TablePart.Column::type).orElse("");
    timeUnit =
        field.getLogicalTypeAnnotation()
                instanceof LogicalTypeAnnotation.TimestampLogicalTypeAnnotation stamp
            ? ChronoUnit.valueOf(stamp.getUnit().name())
            : ChronoUnit.DAYS;
    presentLevel = column.getMaxDefinitionLevel();
    exactBelow =
        1L
            << (physicalType == PrimitiveTypeName.DOUBLE || declared.equals(ValueType.REAL.name())
                ? 53
                : physicalType == PrimitiveTypeName.FLOAT ? 24 : 11);
    uuids =
        field.getLogicalTypeAnnotation() instanceof LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
    place =
        input.split.location() + ": the column " + Printable.of(String.join(".", column.getPath()));
    scale =
        field.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation decimal
            ? decimal.getScale()
            : type != stored && declared.equals(TablePart.Column.DECIMAL) ? 0 : -1;
    shownScale = Math.max(scale, wanted.declared().map(TablePart.Column::scale).orElse(0));
    PageReader pages =
        new NonEmptyPages(
            chunk, page -> rules.isFirst() ? page : FooterCheck.checkRequired(page, column));
    if (type == ValueType.TEXT && physicalType == PrimitiveTypeName.BINARY) {
      entries = new TextPages(column, pages);
    } else if (asFloats && isInList() && scale < 0 && FloatPages.reads(type, field)) {
      entries = new FloatPages(column, pages);
    } else {
      // A file need not give its writer's version. Without it, the library reads most safely.
      entries =
          new LibraryEntries(
              new ColumnReaderImpl(
                  column, pages, new PrimitiveConverter() {}, /* writerVersion= */ null));
    }
  }

  static ValueType typeOf(PrimitiveType column) {
    LogicalTypeAnnotation meaning = column.getLogicalTypeAnnotation();
    if (meaning instanceof DecimalLogicalTypeAnnotation
        || meaning instanceof Float16LogicalTypeAnnotation) {
      return ValueType.REAL;
    }
    if (meaning instanceof LogicalTypeAnnotation.TimestampLogicalTypeAnnotation
        || meaning instanceof LogicalTypeAnnotation.DateLogicalTypeAnnotation
        || column.getPrimitiveTypeName() == PrimitiveTypeName.INT96) {
      return ValueType.TIME;
    }
    // Arrow gives a column of nothing but nulls the unknown type.
    boolean integer =
        meaning == null
            || meaning instanceof LogicalTypeAnnotation.UnknownLogicalTypeAnnotation
            || meaning instanceof IntLogicalTypeAnnotation;
    boolean unsigned = meaning instanceof IntLogicalTypeAnnotation kind && !kind.isSigned();
    boolean text =
        meaning == null
            || meaning instanceof StringLogicalTypeAnnotation
            || meaning instanceof LogicalTypeAnnotation.UUIDLogicalTypeAnnotation
            || meaning instanceof LogicalTypeAnnotation.JsonLogicalTypeAnnotation
            || meaning instanceof EnumLogicalTypeAnnotation;
    return switch (column.getPrimitiveTypeName()) {
      case INT32 -> !integer ? ValueType.OTHER : unsigned ? ValueType.UINT32 : ValueType.INT32;
      case INT64 -> !integer ? ValueType.OTHER : unsigned ? ValueType.UINT64 : ValueType.INT64;
      case BOOLEAN -> ValueType.BOOLEAN;
      case DOUBLE, FLOAT -> ValueType.REAL;
      case BINARY, FIXED_LEN_BYTE_ARRAY -> text ? ValueType.TEXT : ValueType.OTHER;
      default -> ValueType.OTHER;
    };
  }

  boolean isInList() {
    return elementLevel > 0;
  }

  /** Whether the next value belongs to the row of the last. */
  boolean continuesRow() {
    return entries.repetitionLevel() > 0;
  }

  /** Whether the next value only stands for a list that is null or empty. */
  boolean atEmptyList() {
    return entries.definitionLevel() < elementLevel;
  }

  /** One level below an element's is an empty list, and any lower is a null. */
  boolean atNullList() {
    return entries.definitionLevel() < elementLevel - 1;
  }

  /** Reads the next row's value or list. */
  void readRow(RecordBatch batch, RecordBatch.Column into, int record) {
    if (!into.type.isList()) {
      read(batch, into, record);
      return;
    }
    RecordBatch.Column elements = into.elementsOfType(type);
    into.missing[record] = atNullList();
    int count = record == 0 ? 0 : into.ends[record - 1];
    into.starts[record] = count;
    if (entries instanceof FloatPages numbers) {
      into.ends[record] = numbers.readRow(elementLevel, into, count);
      return;
    }
    do {
      boolean empty = atEmptyList();
      elements.reserve(count);
      read(batch, elements, count);
      count += empty ? 0 : 1;
    } while (continuesRow());
    into.ends[record] = count;
  }

  /** Reads the rest of a row's list, as far as the batch has room, and returns the next index. */
  int readRestOfRow(RecordBatch batch, RecordBatch.Column into, int from) {
    int index = from;
    while (index < RecordBatch.CAPACITY && continuesRow()) {
      read(batch, into, index++);
    }
    return index;
  }

  /**
   * Reads for some elements of one row, which another column has given. Outside their list, it
   * stays at the row's value until the row ends.
   */
  void readBeside(RecordBatch batch, RecordBatch.Column into, int from, int to, boolean endsRow) {
    if (isInList()) {
      for (int index = from; index < to; index++) {
        read(batch, into, index);
      }
    } else {
      peek(batch, into, from);
      for (int index = from + 1; index < to; index++) {
        into.repeat(index);
      }
      skip(endsRow ? 1 : 0);
    }
  }

  /** Reads the next value. */
  void read(RecordBatch batch, RecordBatch.Column into, int index) {
    peek(batch, into, index);
    entries.consume();
  }

  /** Reads the next value, which stays the next. */
  void peek(RecordBatch batch, RecordBatch.Column into, int index) {
    into.missing[index] = entries.definitionLevel() < presentLevel;
    if (!into.missing[index]) {
      switch (into.type) {
        case TEXT -> readText(batch, into, index);
        case REAL -> {
          if (scale < 0) {
            into.reals[index] = real();
            into.exactBelow = exactBelow;
          } else if (rules.isFirst()) {
            // By those rules a decimal is a double, even for its text.
            into.reals[index] = decimal().doubleValue();
          } else {
            into.setDecimal(index, decimal().setScale(shownScale));
          }
        }
        case TIME -> into.times[index] = time();
        case BOOLEAN -> into.integers[index] = values().getBoolean() ? 1 : 0;
        default -> into.integers[index] = integer();
      }
    }
  }

  /** Passes over the next rows. */
  void skip(long rows) {
    for (long row = 0; row < rows; row++) {
      entries.skipRow(presentLevel);
    }
  }

  private void readText(RecordBatch batch, RecordBatch.Column into, int row) {
    if (entries instanceof TextPages strings) {
      batch.setText(into, row, strings.text, strings.start, strings.end);
    } else {
      byte[] text =
          type == ValueType.TEXT && !uuids
              ? values().getBinary().getBytesUnsafe()
              : spelling().getBytes(StandardCharsets.US_ASCII);
      batch.setText(into, row, text, 0, text.length);
    }
  }

  /** Of any column but one of {@link TextPages}. */
  private ColumnReader values() {
    return ((LibraryEntries) entries).reader;
  }

  /** A whole number is the same id whatever type a file stores it in. */
  private String spelling() {
    if (uuids) {
      ByteBuffer bytes = values().getBinary().toByteBuffer();
      return new UUID(bytes.getLong(), bytes.getLong()).toString();
    } else if (type != ValueType.REAL) {
      return type == ValueType.UINT64 ? Long.toUnsignedString(integer()) : Long.toString(integer());
    } else if (scale >= 0) {
      return decimal().stripTrailingZeros().toPlainString();
    }
    double value = real();
    if (value != Math.rint(value) || Math.abs(value) >= exactBelow) {
      throw new BadInputException(
          "%s holds %s, but a float is an id only if it is a whole number below %d"
              .formatted(place, value, exactBelow));
    }
    return Long.toString((long) value);
  }

  private Temporal time() {
    if (physicalType == PrimitiveTypeName.INT96) {
      NanoTime stored = NanoTime.fromBinary(values().getBinary());
      return Instant.EPOCH
          .plus(stored.getJulianDay() - JULIAN_DAY_OF_EPOCH, ChronoUnit.DAYS)
          .plusNanos(stored.getTimeOfDayNanos());
    }
    return (timeUnit == ChronoUnit.DAYS ? LocalDate.EPOCH : Instant.EPOCH)
        .plus(integer(), timeUnit);
  }

  private long integer() {
    if (physicalType == PrimitiveTypeName.INT64) {
      return values().getLong();
    }
    int value = values().getInteger();
    return type == ValueType.UINT32 ? Integer.toUnsignedLong(value) : value;
  }

  private double real() {
    return switch (physicalType) {
      case DOUBLE -> values().getDouble();
      case FLOAT -> values().getFloat();
      case INT32, INT64 -> (double) integer();
      default -> Float.float16ToFloat(values().getBinary().get2BytesLittleEndian());
    };
  }

  private BigDecimal decimal() {
    return switch (physicalType) {
      case INT32, INT64 -> BigDecimal.valueOf(integer(), scale);
      default -> new BigDecimal(new BigInteger(values().getBinary().getBytes()), scale);
    };
  }
}
