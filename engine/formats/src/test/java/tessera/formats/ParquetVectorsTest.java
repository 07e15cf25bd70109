package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Points;
import tessera.formats.vectors.PointTable;

/** Lists of numbers in every encoding of the library's writer, and the width they are held in. */
class ParquetVectorsTest {
  private static final int COUNT = 900;

  @TempDir Path directory;

  /** The last two hold values that their types do not allow, which must not be cut. */
  @ParameterizedTest
  @CsvSource({
    "float element, -1e6, 1e6, 4",
    "double element, -1e6, 1e6, 4",
    "fixed_len_byte_array(2) element (FLOAT16), -2000, 2000, 2",
    "'int32 element (INTEGER(8,true))', -128, 128, 1",
    "'int32 element (INTEGER(8,false))', 0, 256, 1",
    "int32 element, 3, 4, 4",
    "int64 element, -1e6, 1e6, 4",
    "'int32 element (INTEGER(8,true))', -128, 129, 1",
    "'int32 element (INTEGER(8,false))', 0, 257, 1"
  })
  void everyGoodVectorIsReadAsItWasWritten(String element, double least, double bound, int width)
      throws IOException {
    Random random = new Random(1);
    for (int variant = 0; variant < 16; variant++) {
      Path file = directory.resolve(variant + ".parquet");
      int dimensions = List.of(1, 7, 8, 33).get(random.nextInt(4));
      boolean flawed = variant >= 8;
      MessageType schema =
          MessageTypeParser.parseMessageType(
              "message m { optional group v (LIST) { repeated group list { optional %s; } } }"
                  .formatted(element));
      List<List<Float>> good = new ArrayList<>();
      try (var writer =
          ExampleParquetWriter.builder(new LocalOutputFile(file))
              .withConf(new PlainParquetConfiguration())
              .withType(schema)
              .withWriterVersion(
                  (variant & 1) > 0 ? WriterVersion.PARQUET_2_0 : WriterVersion.PARQUET_1_0)
              .withDictionaryEncoding((variant & 2) > 0)
              .withByteStreamSplitEncoding((variant & 4) > 0)
              .withDictionaryPageSize(4 << 10)
              .withPageRowCountLimit(110)
              .withRowGroupSize(16L << 10)
              .build()) {
        for (int row = 0; row < COUNT; row++) {
          // A null list, an empty one, a long one, or one with a null.
          int flaw = flawed && row > 60 ? random.nextInt(30) : 4;
          Group record = new SimpleGroup(schema);
          Group list = flaw == 0 ? record : record.addGroup("v");
          List<Float> vector = new ArrayList<>();
          for (int i = flaw == 2 ? -1 : 0; i < dimensions && flaw > 1; i++) {
            vector.add((float) Math.floor(random.nextDouble(least, bound)));
            Group entry = list.addGroup("list");
            if (flaw != 3 || i != dimensions / 2) {
              add(entry, element, vector.getLast());
            }
          }
          writer.write(record);
          if (flaw > 3) {
            good.add(vector);
          }
        }
      }
      var input = Read.input(file, "--max-bad-records=" + (COUNT - good.size()));
      Points points = new Points(0, "vectors", input, false);
      PointWorkers workers = new PointWorkers(points, 2);
      workers.load(Optional.empty(), 1, 0, 1, 1, 0);

      assertThat(workers.points()).as("variant " + variant).isEqualTo(good);
      assertThat(PointTable.estimate(points, Storage.files()).diskBytes())
          .isEqualTo((long) COUNT * dimensions * width);
    }
  }

  private static void add(Group entry, String element, float value) {
    short half = Float.floatToFloat16(value);
    switch (element.substring(0, 5)) {
      case "float" -> entry.add(0, value);
      case "doubl" -> entry.add(0, (double) value);
      case "int32" -> entry.add(0, (int) value);
      case "int64" -> entry.add(0, (long) value);
      default ->
          entry.add(0, Binary.fromConstantByteArray(new byte[] {(byte) half, (byte) (half >> 8)}));
    }
  }
}
