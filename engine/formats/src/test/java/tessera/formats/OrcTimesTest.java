package tessera.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TimeZone;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hive.ql.exec.vector.TimestampColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.VectorizedRowBatch;
import org.apache.orc.CompressionKind;
import org.apache.orc.OrcFile;
import org.apache.orc.TypeDescription;
import org.apache.orc.Writer;
import org.apache.orc.impl.PhysicalFsWriter;
import org.apache.orc.impl.writer.WriterEncryptionVariant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.FileInput;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;

@Isolated("ORC's writer takes the JVM's zone")
class OrcTimesTest {
  /** In Los Angeles, the last two are both 01:30. */
  private static final List<Instant> TIMES =
      List.of(
          Instant.parse("2027-01-05T10:00:00.5Z"),
          Instant.parse("2027-11-07T08:30:00Z"),
          Instant.parse("2027-11-07T09:30:00Z"));

  @ParameterizedTest
  @ValueSource(strings = {"America/Los_Angeles", "Australia/Sydney", "UTC"})
  void timesOfSparkAreInstantsAndOthersHaveNoZone(ZoneId zone, @TempDir Path directory)
      throws IOException {
    assertThat(read(write(directory.resolve("spark.orc"), zone, "org.apache.spark.version")))
        .isEqualTo(TIMES);
    assertThat(read(write(directory.resolve("other.orc"), zone, "other")))
        .isEqualTo(
            TIMES.stream()
                .map(time -> LocalDateTime.ofInstant(time, zone).toInstant(ZoneOffset.UTC))
                .toList());
  }

  /** With a stripe for each row. */
  private static Path write(Path file, ZoneId zone, String key) throws IOException {
    TypeDescription schema = TypeDescription.fromString("struct<at:timestamp>");
    OrcFile.WriterOptions options =
        OrcFile.writerOptions(new Configuration(false))
            .setSchema(schema)
            .compress(CompressionKind.ZLIB)
            .fileSystem(new RawLocalFileSystem());
    options.physicalWriter(
        new PhysicalFsWriter(
            new FSDataOutputStream(Files.newOutputStream(file), null),
            options,
            new WriterEncryptionVariant[0]));
    TimeZone usual = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    try (Writer writer = OrcFile.createWriter(new org.apache.hadoop.fs.Path("/file"), options)) {
      writer.addUserMetadata(key, UTF_8.encode("4.0.0"));
      for (Instant time : TIMES) {
        VectorizedRowBatch batch = schema.createRowBatch();
        ((TimestampColumnVector) batch.cols[0]).set(batch.size++, Timestamp.from(time));
        writer.addRowBatch(batch);
        writer.writeIntermediateFooter();
      }
    } finally {
      TimeZone.setDefault(usual);
    }
    return file;
  }

  private static List<Instant> read(Path file) throws IOException {
    List<Instant> times = new ArrayList<>();
    RecordFiles files = new RecordFiles(Storage.files());
    files.sample(
        files.split(FileInput.of(file.toString()), Long.MAX_VALUE),
        new RecordSink() {
          @Override
          public Selection select(Schema schema) {
            return new Selection(List.of(0), 0, 1, 1, "");
          }

          @Override
          public void accept(RecordBatch batch) {
            Arrays.stream(batch.column(0).times, 0, batch.count())
                .forEach(time -> times.add((Instant) time));
          }
        });
    return times;
  }
}
