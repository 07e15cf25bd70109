package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.Partitioner;
import tessera.formats.records.RecordBatch;
import tessera.formats.records.RecordFiles;
import tessera.formats.records.RecordSink;
import tessera.formats.records.Schema;
import tessera.formats.records.Selection;

class LargeRowGroupTest {
  private static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType("message m { required int64 src; required int64 dst; }");
  private static final int ROWS = 3_000_000;

  private long readBytes;

  @ParameterizedTest
  @EnumSource
  void rowsAreHandedOnBeforeTheirGroupHasBeenRead(WriterVersion version, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("edges.parquet");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withConf(new PlainParquetConfiguration())
            .withType(SCHEMA)
            .withWriterVersion(version)
            .build()) {
      for (long row = 0; row < ROWS; row++) {
        writer.write(
            new SimpleGroup(SCHEMA)
                .append("src", Partitioner.mix(row))
                .append("dst", Partitioner.mix(-row)));
      }
    }
    RecordFiles files = new RecordFiles(new CountingStore());
    List<Long> readAtBatches = new ArrayList<>();
    long[] rows = {0};

    files.read(
        files.split(Read.input(file), Long.MAX_VALUE / 2).getFirst(),
        new RecordSink() {
          @Override
          public Selection select(Schema schema) {
            return new Selection(List.of(0, 1), 0, 2, 2, "");
          }

          @Override
          public void accept(RecordBatch batch) {
            readAtBatches.add(readBytes);
            for (int at = 0; at < batch.count(); at++, rows[0]++) {
              if (batch.column(0).integers[at] != Partitioner.mix(rows[0])
                  || batch.column(1).integers[at] != Partitioner.mix(-rows[0])) {
                throw new AssertionError("row " + rows[0] + " has other values");
              }
            }
          }
        });

    assertThat(rows[0]).isEqualTo(ROWS);
    assertThat(readAtBatches.getFirst()).isLessThan(Files.size(file) / 2);
  }

  private final class CountingStore extends ObservedStore {
    @Override
    public Reader open(String location) throws IOException {
      Reader file = super.open(location);
      return new Reader() {
        @Override
        public int read(long position, byte[] into, int offset, int length) throws IOException {
          readBytes += length;
          return file.read(position, into, offset, length);
        }

        @Override
        public void close() throws IOException {
          file.close();
        }
      };
    }
  }
}
