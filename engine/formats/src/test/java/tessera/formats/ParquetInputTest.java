package tessera.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.BadInputException;
import tessera.api.Fields;
import tessera.api.Row;
import tessera.core.spi.ColumnFormat;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.parquet.ParquetResults;
import tessera.formats.records.BatchFields;
import tessera.formats.records.Footer;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;

/** Files from parquet-java, which is Spark's writer. The interop module checks DuckDB's. */
class ParquetInputTest {
  private static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType("message m { required int64 src; required int64 dst; }");

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void everyCodecIsReadOrRefusedByName(CompressionCodecName codec) throws IOException {
    Path file = directory.resolve("edges.parquet");
    boolean supported = !List.of("LZO", "BROTLI").contains(codec.name());
    var builder =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withConf(new PlainParquetConfiguration())
            .withType(SCHEMA)
            .withCompressionCodec(codec);
    try (var writer =
        (supported ? builder : builder.withCodecFactory(new OnlyNamed(codec))).build()) {
      for (long i = 0; i < 3000; i++) {
        writer.write(new SimpleGroup(SCHEMA).append("src", i).append("dst", i % 7));
      }
    }
    if (supported) {
      assertThat(Read.links(file, 1 << 20)).hasSize(3000).endsWith("2999 3");
    } else {
      assertThatThrownBy(() -> Read.links(file, 1 << 20))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("compressed with " + codec);
    }
  }

  /** Arrow wrote the file. Its pages are single blocks of over 256 KiB. */
  @Test
  void largePagesOfLz4AreRead() throws IOException {
    Path file = directory.resolve("edges.parquet");
    try (var resource = getClass().getResourceAsStream("large-lz4-pages.parquet")) {
      Files.copy(resource, file);
    }
    assertThat(Read.texts(Storage.files(), Read.input(file), 1 << 20).lines()).hasSize(3000);
  }

  @Test
  void everyByteOfEverySplitIsComparedWithTheChecksumsBesideTheFile() throws IOException {
    Path file = directory.resolve("edges.parquet");
    var builder = writerOf(file, SCHEMA).withPageWriteChecksumEnabled(false);
    try (var writer = builder.withRowGroupRowCountLimit(10).build()) {
      for (long i = 0; i < 20; i++) {
        writer.write(new SimpleGroup(SCHEMA).append("src", i).append("dst", i % 7));
      }
    }
    Read.addHadoopsChecksums(file, 64);
    assertThat(Read.links(file, 300)).hasSize(20);

    byte[] good = Files.readAllBytes(file);
    for (int position = 0; position < good.length; position += 5) {
      byte[] damaged = good.clone();
      damaged[position] ^= 1;
      Files.write(file, damaged);
      assertThatThrownBy(() -> Read.links(file, 300), "byte %d", position)
          .isInstanceOf(BadInputException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void filesThatWereJoinedAreNotReadInPart(boolean bloomFilters) throws IOException {
    Path file = directory.resolve("edges.parquet");
    try (var writer = writerOf(file, SCHEMA).withBloomFilterEnabled(bloomFilters).build()) {
      writer.write(new SimpleGroup(SCHEMA).append("src", 1L).append("dst", 2L));
    }
    assertThat(Read.links(file, 1 << 20)).hasSize(1);

    Files.write(file, Files.readAllBytes(file), StandardOpenOption.APPEND);
    assertThatThrownBy(() -> Read.links(file, 1 << 20))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("several files");
  }

  @Test
  void noFlippedBitInTheFooterChangesHowManyRowsAreRead() throws IOException {
    Path file = directory.resolve("edges.parquet");
    try (var writer = writerOf(file, SCHEMA).withRowGroupRowCountLimit(100).build()) {
      for (long i = 0; i < 200; i++) {
        writer.write(new SimpleGroup(SCHEMA).append("src", i).append("dst", i % 7));
      }
    }
    byte[] good = Files.readAllBytes(file);
    int end = good.length - 8;
    int start = end - ByteBuffer.wrap(good).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    for (int bit = 8 * start; bit < 8 * end; bit++) {
      byte[] damaged = good.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      try {
        assertThat(Read.lines(new OneFile(damaged), "a", 1 << 20, Columns.LINKS).size())
            .as("bit %d", bit)
            .isEqualTo(200);
      } catch (BadInputException _) {
        // Refused.
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOptionalColumnIsNotReadAsRequired(boolean dictionary) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType("message m { optional int64 src; optional int64 dst; }");
    Path file = directory.resolve("edges.parquet");
    try (var writer = writerOf(file, schema).withDictionaryEncoding(dictionary).build()) {
      for (long i = 0; i < 100; i++) {
        writer.write(new SimpleGroup(schema).append("src", i).append("dst", i * i % 17));
      }
    }
    byte[] good = Files.readAllBytes(file);
    assertThat(Read.links(file, 1 << 20)).hasSize(100);
    for (String column : List.of("src", "dst")) {
      byte[] damaged = good.clone();
      damaged[new String(good, ISO_8859_1).indexOf("%\2\30\3" + column) + 1] = 0;
      assertThatThrownBy(() -> Read.lines(new OneFile(damaged), "a", 1 << 20, Columns.LINKS))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("written as optional");
    }
  }

  @Test
  void decimalsKeepAllTheirDigitsAsText() throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { required binary key (DECIMAL(20,0)); required int32 price (DECIMAL(9,2)); }");
    Path file = directory.resolve("keys.parquet");
    try (var writer = writerOf(file, schema).build()) {
      Binary key =
          Binary.fromConstantByteArray(new BigInteger("12345678901234567891").toByteArray());
      writer.write(new SimpleGroup(schema).append("key", key).append("price", 1250));
    }
    List<Object> values = new ArrayList<>();
    RecordFiles records = new RecordFiles(Storage.files());
    records.read(
        records.split(Read.input(file), 1 << 20).getFirst(),
        new RecordSink() {
          @Override
          public Selection select(Schema columns) {
            return new Selection(List.of(0, 1), 0, 2, 2, "");
          }

          @Override
          public void accept(RecordBatch batch) {
            Fields row = new BatchFields("", List.of("key", "price"), batch, new int[] {0, 1});
            values.addAll(List.of(row.getString(0), row.getString(1), row.getDouble(1)));
          }
        });
    assertThat(values).containsExactly("12345678901234567891", "12.50", 12.5);
  }

  @ParameterizedTest
  @CsvSource({
    "PARQUET_1_0, ZSTD, 0", "PARQUET_1_0, SNAPPY, 9000", "PARQUET_1_0, ZSTD, 1000000",
        "PARQUET_1_0, UNCOMPRESSED, 9000",
    "PARQUET_1_0, GZIP, 9000", "PARQUET_2_0, ZSTD, 0", "PARQUET_2_0, SNAPPY, 9000",
        "PARQUET_2_0, UNCOMPRESSED, 1000000"
  })
  void listsOfStringsAreReadInEveryEncoding(
      WriterVersion version, CompressionCodecName codec, int dictionaryBytes) throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { required binary src (STRING); optional group dst (LIST) { repeated group list { optional binary element (STRING); } } }");
    Path file = directory.resolve("rows.parquet");
    Random random = new Random(1);
    List<String> written = new ArrayList<>();
    try (var writer =
        writerOf(file, schema)
            .withWriterVersion(version)
            .withCompressionCodec(codec)
            .withDictionaryEncoding(dictionaryBytes > 0)
            .withDictionaryPageSize(dictionaryBytes + 100)
            .withPageRowCountLimit(100)
            .withRowGroupRowCountLimit(900)
            .build()) {
      for (int page = 0; page < 2000; page++) {
        Group row = new SimpleGroup(schema).append("src", "page " + page);
        // Whole pages have no value at all.
        int targets = page / 200 == 2 ? -1 : page % 500 == 7 ? 2500 : random.nextInt(-1, 9);
        Group list = targets < 0 ? row : row.addGroup("dst");
        for (int link = 0; link < targets; link++) {
          String target = "é".repeat(random.nextInt(page / 10 + 3));
          list.addGroup("list").append("element", target);
          written.add("page " + page + " to " + target);
        }
        written.addAll(targets > 0 ? List.of() : List.of("page " + page));
        writer.write(row);
      }
    }

    List<String> read = new ArrayList<>();
    EdgeReader reader = Storage.links(Storage.files());
    reader.readText(
        reader.split(file.toString(), 1 << 30).getFirst(),
        Columns.LINKS,
        edges -> {
          for (int i = 0; i < edges.count(); i++) {
            String source =
                new String(
                    edges.bytes(),
                    edges.sourceStarts[i],
                    edges.sourceEnds[i] - edges.sourceStarts[i],
                    UTF_8);
            int start = edges.targetStarts[i];
            read.add(
                edges.hasTarget(i)
                    ? source
                        + " to "
                        + new String(edges.bytes(), start, edges.targetEnds[i] - start, UTF_8)
                    : source);
          }
        });
    assertThat(read).isEqualTo(written);
  }

  @Test
  void vectorsMayBeAFieldOfAStruct() throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { required group item { required int64 id; repeated float embedding; } }");
    Path file = directory.resolve("vectors.parquet");
    try (var writer = writerOf(file, schema).build()) {
      SimpleGroup row = new SimpleGroup(schema);
      row.addGroup("item").append("id", 7L).append("embedding", 1f).append("embedding", 2f);
      writer.write(row);
    }
    RecordFiles records = new RecordFiles(Storage.files());
    Footer footer =
        records.footer(records.split(Read.input(file), 1 << 20).getFirst()).orElseThrow();
    assertThat(footer.valuesPerRow().get(footer.schema().resolve("--columns", "item.embedding")))
        .isEqualTo(2);
  }

  @Test
  void outputRefusesTextThatIsNotUtf8() throws IOException {
    var encoder =
        new ParquetResults()
            .begin(OutputStream.nullOutputStream(), List.of(Row.Type.TEXT), List.of(), false);
    long[] range = {ColumnFormat.Encoder.range(0, 2)};
    encoder.add(range, new byte[] {(byte) 0xc3, (byte) 0xa9}, 1);
    encoder.add(range, new byte[] {'f', (byte) 0xe9}, 1);
    assertThatThrownBy(encoder::finish)
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void namedRangeIndexOfPandasIsAColumnIfItFitsTheRows(int rows) throws IOException {
    Path file = directory.resolve("frame.parquet");
    MessageType schema = MessageTypeParser.parseMessageType("message m { required int64 dst; }");
    String pandas =
        """
        {"index_columns": [{"kind": "range", "name": "src", "start": 10, "stop": 15, "step": 2}]}""";
    try (var writer =
        writerOf(file, schema)
            .withExtraMetaData(Map.of("pandas", pandas))
            .withRowGroupRowCountLimit(2)
            .build()) {
      for (long row = 0; row < rows; row++) {
        writer.write(new SimpleGroup(schema).append("dst", row));
      }
    }

    if (rows == 3) {
      assertThat(Read.links(file, 20)).containsExactly("10 0", "12 1", "14 2");
      assertThat(Read.graph(file)).contains("14>2");
    } else {
      assertThatThrownBy(() -> Read.links(file, 20)).hasMessageContaining("expected the columns");
    }
  }

  @Test
  void namedRowNumbersOfPandasAreNoWeights() throws IOException {
    Path file = directory.resolve("numbered.parquet");
    MessageType schema =
        MessageTypeParser.parseMessageType("message m { required int64 src; required int64 dst; }");
    String pandas =
        """
        {"index_columns": [{"kind": "range", "name": "edge_id", "start": 0, "stop": 1, "step": 1}]}""";
    try (var writer = writerOf(file, schema).withExtraMetaData(Map.of("pandas", pandas)).build()) {
      writer.write(new SimpleGroup(schema).append("src", 5L).append("dst", 6L));
    }

    assertThat(Read.lines(Storage.files(), file.toString(), 20, Columns.WEIGHTED_LINKS)).hasSize(1);
  }

  /** A frame of one row, which has 50 in each column, and whose index "id" counts from 0. */
  private String numberedFrame(String... columns) throws IOException {
    Path file = directory.resolve(String.join("-", columns) + ".parquet");
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { required int64 %s; }"
                .formatted(String.join("; required int64 ", columns)));
    String pandas =
        """
        {"index_columns": [{"kind": "range", "name": "id", "start": 0, "stop": 1, "step": 1}]}""";
    try (var writer = writerOf(file, schema).withExtraMetaData(Map.of("pandas", pandas)).build()) {
      SimpleGroup row = new SimpleGroup(schema);
      List.of(columns).forEach(column -> row.add(column, 50L));
      writer.write(row);
    }
    return file.toString();
  }

  private List<String> listed(Columns kind, String... columns) throws IOException {
    return Read.lines(Storage.files(), numberedFrame(columns), 1 << 20, kind).stream()
        .map(line -> line.split(" ", 2)[0])
        .toList();
  }

  @ParameterizedTest
  @EnumSource(names = {"VERTICES", "IDS", "WEIGHTED_IDS"})
  void rowNumbersNamedIdDisplaceNoColumnOfIds(Columns kind) throws IOException {
    assertThat(listed(kind, "page")).containsExactly("50");
    assertThat(listed(kind, "node_id", "weight")).containsExactly("50");
    assertThat(listed(kind, "weight")).containsExactly("0");
    assertThatThrownBy(() -> listed(kind, "product")).hasMessageContaining("counts the rows");
  }

  @Test
  void rowNumbersNamedIdAreTheIdsOfValuesThatHaveNoOthers() throws IOException {
    assertThat(listed(Columns.VALUES, "page", "value")).containsExactly("50");
    assertThat(listed(Columns.VALUES, "page", "rank")).containsExactly("50");
    assertThat(listed(Columns.VALUES, "value")).containsExactly("0");
    assertThat(listed(Columns.VALUES, "rank")).containsExactly("0");
  }

  @Test
  void lz4PagesMayLackHadoopsFraming() throws IOException {
    Path file = directory.resolve("early-arrow.parquet");
    var plain =
        new OnlyNamed(
            CompressionCodecName.LZ4, LZ4Factory.safeInstance().fastCompressor()::compress);
    try (var writer =
        writerOf(file, SCHEMA)
            .withCompressionCodec(CompressionCodecName.LZ4)
            .withCodecFactory(plain)
            .build()) {
      writer.write(new SimpleGroup(SCHEMA).append("src", 1L).append("dst", 2L));
    }

    assertThat(Read.links(file, 1 << 20)).containsExactly("1 2");
  }

  private static ExampleParquetWriter.Builder writerOf(Path file, MessageType schema) {
    return ExampleParquetWriter.builder(new LocalOutputFile(file))
        .withConf(new PlainParquetConfiguration())
        .withType(schema);
  }

  /** Marks pages with a codec, but does not use its library. */
  private record OnlyNamed(CompressionCodecName getCodecName, UnaryOperator<byte[]> packer)
      implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
    OnlyNamed(CompressionCodecName name) {
      this(name, UnaryOperator.identity());
    }

    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName name) {
      return this;
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      return BytesInput.from(packer.apply(page.toInputStream().readAllBytes()));
    }

    @Override
    public void release() {}
  }
}
