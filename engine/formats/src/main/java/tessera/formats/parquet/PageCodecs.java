package tessera.formats.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopCodecs;
import tessera.formats.codecs.Codecs;
import tessera.formats.compression.Compression;

/**
 * Parquet's codecs, but with Tessera's reader for {@code LZ4}. Hadoop's takes blocks of 256 KiB at
 * most, and Arrow writes a whole page as one block.
 */
final class PageCodecs implements CompressionCodecFactory {
  private final CompressionCodecFactory usual =
      HadoopCodecs.newFactory(new PlainParquetConfiguration(), 0);

  @Override
  public BytesInputCompressor getCompressor(CompressionCodecName codec) {
    return usual.getCompressor(codec);
  }

  @Override
  public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
    return codec == CompressionCodecName.LZ4 ? new Lz4Pages() : usual.getDecompressor(codec);
  }

  @Override
  public void release() {
    usual.release();
  }

  private static final class Lz4Pages implements BytesInputDecompressor {
    @Override
    public BytesInput decompress(BytesInput page, int bytes) throws IOException {
      return BytesInput.from(contentOf(page, bytes));
    }

    @Override
    public void decompress(ByteBuffer page, int pageBytes, ByteBuffer into, int bytes)
        throws IOException {
      into.put(contentOf(BytesInput.from(page.slice(page.position(), pageBytes)), bytes));
      page.position(page.position() + pageBytes);
    }

    @Override
    public void release() {}

    private static byte[] contentOf(BytesInput page, int bytes) throws IOException {
      try (InputStream in = new Codecs().decompress(Compression.HADOOP_LZ4, page.toInputStream())) {
        byte[] content = in.readNBytes(bytes);
        if (content.length < bytes) {
          throw new IOException("a page is cut short");
        }
        return content;
      }
    }
  }
}
