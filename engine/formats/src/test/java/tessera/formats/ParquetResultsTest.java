package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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
import tessera.formats.records.DeltaPacking;
import tessera.internal.ByteSink;
import tessera.protocol.rows.TextPage;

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
  void pagesWhoseTextsComeWholeAndInOrderAreCopiedAndTheRestIsSpelt() throws IOException {
    Path file = directory.resolve("results.parquet");
    List<List<Object>> rows = new ArrayList<>();
    int copied = 0;
    try (OutputStream out = Files.newOutputStream(file)) {
      var types = List.of(Row.Type.TEXT, Row.Type.DOUBLE);
      ColumnFormat.Encoder encoder = new ParquetResults().begin(out, types, List.of(), false);
      for (int turn = 0; turn < 900; turn++) {
        FakePage page = new FakePage(1 + random.nextInt(300), random);
        boolean whole = turn == 0 || random.nextInt(3) > 0;
        int from = whole || random.nextBoolean() ? 0 : random.nextInt(page.texts.size());
        for (int index = from; index < page.texts.size(); index++) {
          if (!whole && random.nextInt(50) == 0) {
            ByteSink text = new ByteSink(0);
            rows.add(List.of(any(Row.Type.TEXT, turn)));
            encoder.add(new long[] {numberOf(rows.getLast().getFirst(), text), 0}, text.array(), 2);
          } else {
            rows.add(List.of(Binary.fromConstantByteArray(page.texts.get(index))));
            encoder.add(
                new long[] {index, random.nextLong()}, new byte[0], new TextPage[] {page}, 2);
          }
        }
        copied += whole && page.spelt == 0 ? 1 : 0;
      }
      encoder.finish();
    }
    List<RowGroup> groups = read(file, Row.Type.TEXT, false);
    assertThat(groups).hasSizeGreaterThan(1);
    assertHolds(groups, rows);
    assertThat(copied).isGreaterThan(500);
  }

  @Test
  void noPageIsCopiedAmongPlainOnes() throws IOException {
    Path file = directory.resolve("results.parquet");
    List<List<Object>> rows = new ArrayList<>();
    FakePage page = new FakePage(100, random);
    try (OutputStream out = Files.newOutputStream(file)) {
      var encoder = new ParquetResults().begin(out, List.of(Row.Type.TEXT), List.of(), false);
      for (int row = 0; row < 50_000; row++) {
        ByteSink text = new ByteSink(0);
        rows.add(List.of(any(Row.Type.TEXT, 0)));
        encoder.add(new long[] {numberOf(rows.getLast().getFirst(), text)}, text.array(), 1);
      }
      for (int index = 0; index < page.texts.size(); index++) {
        rows.add(List.of(Binary.fromConstantByteArray(page.texts.get(index))));
        encoder.add(new long[] {index}, new byte[0], new TextPage[] {page}, 1);
      }
      encoder.finish();
    }
    assertHolds(read(file, Row.Type.TEXT, false), rows);
    assertThat(page.spelt).isEqualTo(100);
  }

  @Test
  void packedIntegersAreReadBack() {
    for (int count = 0; count < 600; count++) {
      int shift = count % Integer.SIZE;
      int[] values = random.ints(count).map(value -> value >> shift).toArray();
      ByteSink packed = new ByteSink(0);
      new DeltaPacking()
          .write(IntStream.of(values).asLongStream().toArray(), count, Integer.SIZE, packed);
      ByteBuffer in = ByteBuffer.wrap(Arrays.copyOf(packed.array(), packed.length() + Long.BYTES));
      assertThat(DeltaPacking.readInts(in)).isEqualTo(values);
      assertThat(in.position()).isEqualTo(packed.length());
    }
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

  /** Of noise, compressed or not. */
  private static final class FakePage implements TextPage {
    final List<byte[]> texts = new ArrayList<>();
    int spelt;
    private final Encoded encoded;

    FakePage(int count, Random random) {
      ByteSink rests = new ByteSink(0);
      for (int i = 0; i < count; i++) {
        texts.add(new String(random.ints(300, '!', '~').toArray(), 0, 300).getBytes(UTF_8));
        rests.write(texts.getLast());
      }
      ByteSink plain = new ByteSink(0);
      long[] lengths = texts.stream().mapToLong(text -> text.length).toArray();
      new DeltaPacking().writeTexts(new long[count], lengths, count, rests, plain);
      byte[] packed = Zstd.compress(plain.toArray());
      byte[] stored =
          random.nextBoolean() && packed.length < plain.length() ? packed : plain.toArray();
      encoded =
          new Encoded(
              count,
              stored,
              0,
              stored.length,
              plain.length(),
              Collections.min(texts, Arrays::compareUnsigned),
              Collections.max(texts, Arrays::compareUnsigned));
    }

    @Override
    public Encoded encoded() {
      return encoded;
    }

    @Override
    public void spell(int index, Reader reader) {
      spelt++;
      reader.read(texts.get(index), 0, texts.get(index).length);
    }

    @Override
    public long hashOf(int index) {
      return Arrays.hashCode(texts.get(index));
    }
  }
}
