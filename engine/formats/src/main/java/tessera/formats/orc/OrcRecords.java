package tessera.formats.orc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hive.ql.exec.vector.BytesColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.DecimalColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.DoubleColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ListColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.LongColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.StructColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.TimestampColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.VectorizedRowBatch;
import org.apache.orc.CompressionKind;
import org.apache.orc.DataReader;
import org.apache.orc.OrcFile;
import org.apache.orc.OrcProto;
import org.apache.orc.Reader;
import org.apache.orc.RecordReader;
import org.apache.orc.StripeInformation;
import org.apache.orc.TypeDescription;
import org.apache.orc.impl.DataReaderProperties;
import org.apache.orc.impl.InStream;
import org.apache.orc.impl.OrcCodecPool;
import org.apache.orc.impl.RecordReaderUtils;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.formats.records.BadRecordLog;
import tessera.formats.records.Footer;
import tessera.formats.records.OpenSplit;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFormat;
import tessera.formats.records.RecordSink;
import tessera.formats.records.RowFeeder;
import tessera.formats.records.Schema;
import tessera.formats.records.ValueType;

/**
 * Reads ORC, with columns named as in Parquet. A stripe belongs to the split that holds its start.
 */
public final class OrcRecords implements RecordFormat {
  /** A field, with the child that leads to it at each level. */
  private record Column(Schema.Field field, TypeDescription type, List<Integer> path) {}

  @Override
  public void read(OpenSplit input, RecordSink sink, BadRecordLog log) throws IOException {
    try (Reader reader = open(input)) {
      if (reader.getNumberOfRows() > 0) {
        new Stripes(input, reader).read(sink, log);
      }
      input.verify(input.split.start(), input.split.end());
    } catch (BadRecordLog.LimitExceeded e) {
      throw e.at(
          input.split.location() + ": row " + e.position, List.of(), sink.content().takesOptions());
    }
  }

  /** Only vectors are planned from a footer, and they need ranges of rows. */
  @Override
  public Optional<Footer> footer(OpenSplit input) {
    throw new BadInputException(
        input.split.location() + ": vectors are not read from ORC; export them to Parquet");
  }

  @Override
  public double recordsPerByte(OpenSplit input, Optional<RecordSink> sink) throws IOException {
    try (Reader reader = open(input)) {
      long values =
          Stream.of(reader.getStatistics())
              .filter(_ -> sink.isPresent())
              .mapToLong(column -> column.getNumberOfValues())
              .max()
              .orElse(0);
      return Math.max(values, reader.getNumberOfRows()) / (double) input.fileBytes;
    }
  }

  private static final class Stripes {
    private final OpenSplit input;
    private final Reader reader;
    private final VectorizedRowBatch rows;
    private final List<Column> top = new ArrayList<>();
    private final List<Column> nested = new ArrayList<>();
    private final boolean[] included;
    private int row;

    /** By the first row of each stripe that has been begun: see {@link #begin}. */
    private final NavigableMap<Long, Integer> epochOffsetSeconds = new TreeMap<>(Map.of(0L, 0));

    private int offsetSecondsOfBatch;

    Stripes(OpenSplit input, Reader reader) {
      this.input = input;
      this.reader = reader;
      if (reader.getSchema().getCategory() != TypeDescription.Category.STRUCT
          || reader.getCompressionKind() == CompressionKind.BROTLI) {
        throw new BadInputException(
            input.split.location()
                + ": Tessera reads only ORC that has named columns, and is not compressed with Brotli");
      }
      rows = reader.getSchema().createRowBatch();
      included = new boolean[reader.getSchema().getMaximumId() + 1];
      describe(reader.getSchema(), "", "", List.of());
    }

    void read(RecordSink sink, BadRecordLog log) throws IOException {
      Schema schema =
          new Schema(
              input.split.location(),
              Schema.Format.PARQUET,
              top.stream().map(Column::field).toList(),
              nested.stream().map(Column::field).toList());
      RowFeeder feeder =
          new RowFeeder(
              schema,
              input,
              sink,
              log,
              column ->
                  new Vector(
                      column < top.size() ? top.get(column) : nested.get(column - top.size())));
      Reader.Options wanted =
          reader
              .options()
              .include(included)
              .range(input.split.start(), input.split.end() - input.split.start());
      try (RecordReader stripes = decode(input, () -> begin(wanted))) {
        for (long number = stripes.getRowNumber(); decode(input, () -> stripes.nextBatch(rows)); ) {
          offsetSecondsOfBatch =
              Objects.requireNonNull(epochOffsetSeconds.floorEntry(number)).getValue();
          for (row = 0; row < rows.size; row++) {
            feeder.add(++number);
          }
        }
      }
      feeder.finish();
    }

    /**
     * A timestamp counts the seconds from the start of 2015 in its writer's zone, and the library
     * makes that a time on the writer's clock. Spark means the instant, which the clock does not
     * tell in the hour that autumn repeats. So the library is told that the zone is UTC, which
     * leaves a fixed offset.
     */
    private RecordReader begin(Reader.Options wanted) throws IOException {
      if (!reader.hasMetadataValue("org.apache.spark.version")) {
        return reader.rows(wanted);
      }
      DataReader file =
          RecordReaderUtils.createDefaultDataReader(
              DataReaderProperties.builder()
                  .withCompression(
                      InStream.options()
                          .withCodec(OrcCodecPool.getCodec(reader.getCompressionKind()))
                          .withBufferSize(reader.getCompressionSize()))
                  .withFileSystem(fileSystemOf(input))
                  .withPath(new Path("/file"))
                  .build());
      InvocationHandler inUtc =
          (self, method, arguments) -> {
            Object result =
                method.getName().equals("clone") ? self : method.invoke(file, arguments);
            if (!(result instanceof OrcProto.StripeFooter footer)) {
              return result;
            }
            noteZone(
                (StripeInformation) arguments[0],
                TimeZone.getTimeZone(footer.getWriterTimezone()).toZoneId());
            return footer.toBuilder().setWriterTimezone("UTC").build();
          };
      Object proxy =
          Proxy.newProxyInstance(
              DataReader.class.getClassLoader(), new Class<?>[] {DataReader.class}, inUtc);
      return reader.rows(wanted.dataReader((DataReader) proxy));
    }

    private void noteZone(StripeInformation stripe, ZoneId zone) {
      long firstRow =
          reader.getStripes().stream()
              .filter(each -> each.getOffset() < stripe.getOffset())
              .mapToLong(StripeInformation::getNumberOfRows)
              .sum();
      epochOffsetSeconds.put(
          firstRow, LocalDate.of(2015, 1, 1).atStartOfDay(zone).getOffset().getTotalSeconds());
    }

    private void describe(TypeDescription struct, String prefix, String list, List<Integer> above) {
      for (int child = 0; child < struct.getChildren().size(); child++) {
        String name = prefix + struct.getFieldNames().get(child);
        TypeDescription type = struct.getChildren().get(child);
        boolean isList = type.getCategory() == TypeDescription.Category.LIST && list.isEmpty();
        type = isList ? type.getChildren().getFirst() : type;
        ValueType element =
            switch (type.getCategory()) {
              case BOOLEAN -> ValueType.BOOLEAN;
              case BYTE, SHORT, INT -> ValueType.INT32;
              case LONG -> ValueType.INT64;
              case FLOAT, DOUBLE, DECIMAL -> ValueType.REAL;
              case STRING, VARCHAR, CHAR, BINARY -> ValueType.TEXT;
              case DATE, TIMESTAMP, TIMESTAMP_INSTANT -> ValueType.TIME;
              default -> ValueType.NESTED;
            };
        var column =
            new Column(
                new Schema.Field(name, element, isList ? name : list),
                type,
                Stream.concat(above.stream(), Stream.of(child)).toList());
        (above.isEmpty() ? top : nested).add(column);
        if (type.getCategory() == TypeDescription.Category.STRUCT) {
          describe(type, name + ".", column.field.list(), column.path);
        }
      }
    }

    /** Within a struct that is null, the library marks every field as null. */
    private final class Vector implements RowFeeder.Cell {
      private final ColumnVector values;
      private final boolean floats;
      private final boolean inWritersZone;
      private @Nullable ListColumnVector list;

      Vector(Column column) {
        ColumnVector at = new StructColumnVector(0, rows.cols);
        for (int child : column.path) {
          at = ((StructColumnVector) at).fields[child];
          if (at instanceof ListColumnVector outer) {
            list = outer;
            at = outer.child;
          }
        }
        values = at;
        inWritersZone = column.type.getCategory() == TypeDescription.Category.TIMESTAMP;
        floats = column.type.getCategory() == TypeDescription.Category.FLOAT;
        for (TypeDescription type = column.type; type != null; type = type.getParent()) {
          included[type.getId()] = true;
        }
      }

      @Override
      public int length() {
        return list == null || isNull(list, row)
            ? -1
            : (int) list.lengths[list.isRepeating ? 0 : row];
      }

      @Override
      public void put(int element, RecordBatch batch, RecordBatch.Column into, int index) {
        int at =
            values.isRepeating
                ? 0
                : list == null ? row : (int) list.offsets[list.isRepeating ? 0 : row] + element;
        into.missing[index] = isNull(values, at);
        if (into.missing[index]) {
          return;
        }
        switch (values) {
          case BytesColumnVector text ->
              batch.setText(
                  into,
                  index,
                  text.length[at] == 0
                      ? ByteBuffer.allocate(0)
                      : ByteBuffer.wrap(text.vector[at], text.start[at], text.length[at]));
          case LongColumnVector whole when into.type == ValueType.TEXT ->
              batch.setText(into, index, UTF_8.encode(Long.toString(whole.vector[at])));
          case LongColumnVector days when into.type == ValueType.TIME ->
              into.times[index] = LocalDate.ofEpochDay(days.vector[at]);
          case LongColumnVector whole -> into.integers[index] = whole.vector[at];
          case TimestampColumnVector time when into.type == ValueType.TIME ->
              into.times[index] =
                  instantOf(time, at).minusSeconds(inWritersZone ? offsetSecondsOfBatch : 0);
          case DecimalColumnVector exact when into.type == ValueType.REAL ->
              into.setDecimal(index, exact.vector[at].getHiveDecimal().bigDecimalValue());
          case DoubleColumnVector real when into.type == ValueType.REAL -> {
            into.reals[index] = real.vector[at];
            into.exactBelow = 1L << (floats ? 24 : 53);
          }
          default ->
              throw new BadInputException(
                  input.split.location() + ": only strings and integers are read from ORC as text");
        }
      }
    }
  }

  /** Before 1970 Arrow counts the fraction of a second backwards, which a Timestamp cannot hold. */
  private static Instant instantOf(TimestampColumnVector times, int at) {
    return times.nanos[at] < 0
        ? Instant.ofEpochMilli(times.time[at]).plusNanos(times.nanos[at] % 1_000_000)
        : times.asScratchTimestamp(at).toInstant();
  }

  private static boolean isNull(ColumnVector values, int at) {
    return !values.noNulls && values.isNull[values.isRepeating ? 0 : at];
  }

  private static RawLocalFileSystem fileSystemOf(OpenSplit input) {
    return new RawLocalFileSystem() {
      @Override
      public FSDataInputStream open(Path path) {
        return new FSDataInputStream(new Bytes(input.bytesFrom(0)));
      }
    };
  }

  private static Reader open(OpenSplit input) throws IOException {
    return decode(
        input,
        () ->
            OrcFile.createReader(
                new Path("/file"),
                OrcFile.readerOptions(new Configuration(false))
                    .filesystem(fileSystemOf(input))
                    .maxLength(input.fileBytes)
                    .useUTCTimestamp(true)
                    .convertToProlepticGregorian(true)));
  }

  /** What the sink throws must not pass through here. */
  private static <T> T decode(OpenSplit input, Callable<T> step) throws IOException {
    try {
      return step.call();
    } catch (Exception e) {
      throw input.damaged("ORC", e);
    }
  }

  private static final class Bytes extends FSInputStream {
    private final OpenSplit.Bytes file;

    Bytes(OpenSplit.Bytes file) {
      this.file = file;
    }

    @Override
    public void seek(long position) {
      file.seek(position);
    }

    @Override
    public long getPos() {
      return file.position();
    }

    @Override
    public boolean seekToNewSource(long position) {
      return false;
    }

    @Override
    public int read() throws IOException {
      return file.read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return file.read(into, offset, length);
    }
  }
}
