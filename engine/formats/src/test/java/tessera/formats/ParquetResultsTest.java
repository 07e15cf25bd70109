package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.BadInputException;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.formats.parquet.ParquetResults;
import tessera.internal.ByteSink;

/** Parquet's own library reads what Tessera's encoders wrote. */
class ParquetResultsTest {
  private record RowGroup(List<List<Object>> rows, Statistics<?> bounds, Set<Encoding> encodings) {}

  @TempDir Path directory;
  private final Random random = new Random(1);

  @ParameterizedTest
  @EnumSource
  void valuesAndTheirBoundsComeBack(Row.Type type) throws IOException {
    for (int count : new int[] {1, 2, 32, 33, 34, 128, 129, 130, 100_000}) {
      List<List<Object>> rows =
          IntStream.range(0, count).mapToObj(row -> List.of(any(type, row / 200))).toList();
      assertHolds(writeAndRead(type, rows, false), rows);
    }
  }

  @ParameterizedTest
  @EnumSource
  void listsOfAnyLengthComeBack(Row.Type type) throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < 30_000; row++) {
      int length = row == 7 ? 40_000 : random.nextInt(4);
      rows.add(Stream.generate(() -> any(type, 0)).limit(length).toList());
    }
    assertHolds(writeAndRead(type, rows, true), rows);
    List<List<Object>> empty = List.of(List.of(), List.of());
    assertThat(writeAndRead(type, empty, true).getFirst().rows).isEqualTo(empty);
  }

  @Test
  void onlyTextThatAscendsIsFrontCoded() throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 100_000; row < 200_000; row++) {
      rows.add(
          List.of(Binary.fromString("https://example.com/" + row + "\u00e9".repeat(row % 50))));
    }
    for (Encoding expected : List.of(Encoding.DELTA_BYTE_ARRAY, Encoding.PLAIN)) {
      List<RowGroup> groups = writeAndRead(Row.Type.TEXT, rows, false);
      assertHolds(groups, rows);
      assertThat(groups.getFirst().encodings).contains(expected);
      Collections.shuffle(rows, random);
    }
  }

  @Test
  void eachRowGroupHasItsOwnBounds() throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 100_000; row < 125_000; row++) {
      String noise = new String(random.ints(1000, '!', '~').toArray(), 0, 1000);
      rows.add(List.of(Binary.fromString(row + noise)));
    }
    List<RowGroup> groups = writeAndRead(Row.Type.TEXT, rows, false);
    assertThat(groups).hasSizeGreaterThan(1);
    assertHolds(groups, rows);
  }

  @Test
  void doublesWithANanHaveNoBounds() throws IOException {
    List<List<Object>> rows = List.of(List.of(1.0), List.of(Double.NaN), List.of(2.0));
    assertThat(writeAndRead(Row.Type.DOUBLE, rows, false).getFirst().bounds.hasNonNullValue())
        .isFalse();
  }

  @Test
  void textThatSharesHalfACharacterWithTheLastIsRefused() {
    Binary whole = Binary.fromString("caf\u00e9");
    List<List<Object>> rows = List.of(List.of(whole), List.of(whole.slice(0, 4)));
    assertThatThrownBy(() -> writeAndRead(Row.Type.TEXT, rows, false))
        .isInstanceOf(BadInputException.class);
  }

  @SuppressWarnings("unchecked")
  private static void assertHolds(List<RowGroup> groups, List<List<Object>> rows) {
    assertThat(groups.stream().flatMap(group -> group.rows.stream()).toList()).isEqualTo(rows);
    for (RowGroup group : groups) {
      List<Object> values = group.rows.stream().flatMap(List::stream).toList();
      var order = (Comparator<Object>) group.bounds.comparator();
      assertThat(List.<Object>of(group.bounds.genericGetMin(), group.bounds.genericGetMax()))
          .containsExactly(Collections.min(values, order), Collections.max(values, order));
    }
  }

  /** The shift gives integers every width. */
  private Object any(Row.Type type, int shift) {
    return switch (type) {
      case INT32, UINT32 -> random.nextInt() >> shift;
      case INT64, UINT64 -> random.nextLong() >> shift;
      case DOUBLE -> random.nextGaussian();
      case TEXT -> {
        int[] letters = random.ints(random.nextInt(12), 0, 4).map("\0ab\u00e9"::charAt).toArray();
        String text = "x".repeat(shift % 150) + new String(letters, 0, letters.length);
        yield Binary.fromConstantByteArray(text.getBytes(UTF_8));
      }
    };
  }

  private List<RowGroup> writeAndRead(Row.Type type, List<List<Object>> rows, boolean lists)
      throws IOException {
    Path file = directory.resolve("results.parquet");
    try (OutputStream out = Files.newOutputStream(file)) {
      ColumnFormat.Encoder encoder =
          new ParquetResults().begin(out, List.of(type), List.of(), lists);
      for (List<Object> row : rows) {
        ByteSink text = new ByteSink(0);
        long[] numbers = row.stream().mapToLong(value -> numberOf(value, text)).toArray();
        encoder.add(numbers, text.array(), numbers.length);
      }
      encoder.finish();
    }
    return read(file, type, lists);
  }

  private static long numberOf(Object value, ByteSink text) {
    if (value instanceof Binary string) {
      text.write(string.getBytes());
      return ColumnFormat.Encoder.range(text.length() - string.length(), text.length());
    }
    return value instanceof Double real
        ? Double.doubleToLongBits(real)
        : ((Number) value).longValue();
  }

  private static List<RowGroup> read(Path file, Row.Type type, boolean lists) throws IOException {
    var options =
        ParquetReadOptions.builder(new PlainParquetConfiguration()).usePageChecksumVerification();
    List<RowGroup> groups = new ArrayList<>();
    try (var reader = ParquetFileReader.open(new LocalInputFile(file), options.build())) {
      MessageType schema = reader.getFileMetaData().getSchema();
      for (BlockMetaData block : reader.getRowGroups()) {
        RecordReader<Group> records =
            new ColumnIOFactory()
                .getColumnIO(schema)
                .getRecordReader(reader.readNextRowGroup(), new GroupRecordConverter(schema));
        List<List<Object>> rows =
            Stream.generate(records::read)
                .limit(block.getRowCount())
                .map(
                    row ->
                        lists ? elementsOf(row.getGroup(0, 0), type) : List.of(valueOf(row, type)))
                .toList();
        groups.add(
            new RowGroup(
                rows,
                block.getColumns().getFirst().getStatistics(),
                block.getColumns().getFirst().getEncodings()));
      }
    }
    return groups;
  }

  private static List<Object> elementsOf(Group list, Row.Type type) {
    return IntStream.range(0, list.getFieldRepetitionCount(0))
        .mapToObj(index -> valueOf(list.getGroup(0, index), type))
        .toList();
  }

  private static Object valueOf(Group group, Row.Type type) {
    return switch (type) {
      case INT32, UINT32 -> group.getInteger(0, 0);
      case INT64, UINT64 -> group.getLong(0, 0);
      case DOUBLE -> group.getDouble(0, 0);
      case TEXT -> group.getBinary(0, 0);
    };
  }
}
