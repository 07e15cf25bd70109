package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.api.BadInputException;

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

  /** Marks pages with a codec whose library is not here, and leaves them as they are. */
  private record OnlyNamed(CompressionCodecName getCodecName)
      implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName name) {
      return this;
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public BytesInput compress(BytesInput page) {
      return page;
    }

    @Override
    public void release() {}
  }
}
