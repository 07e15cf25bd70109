package tessera.formats.parquet;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.util.HadoopCodecs;
import tessera.formats.codecs.Codecs;
import tessera.formats.compression.Compression;

/**
 * Parquet's codecs, but with Tessera's readers for the usual ones. The library's copy each page
 * several times into fresh memory, and Hadoop's {@code LZ4} takes blocks of 256 KiB at most, where
 * Arrow writes a whole page as one.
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
    return switch (codec) {
      case ZSTD -> new Pages(PageCodecs::zstd);
      case SNAPPY -> new Pages(PageCodecs::snappy);
      case LZ4 -> new Pages(PageCodecs::lz4);
      default -> usual.getDecompressor(codec);
    };
  }

  @Override
  public void release() {
    usual.release();
  }

  /** The rest of a stream, from position 0 of a buffer that has an array. It is seldom a copy. */
  static ByteBuffer restOf(ByteBufferInputStream in) throws IOException {
    ByteBuffer rest = in.slice(in.available()).slice();
    return rest.hasArray() ? rest : ByteBuffer.allocate(rest.limit()).put(rest).flip();
  }

  private static long zstd(ByteBuffer page, byte[] into, int bytes) {
    return Zstd.decompressByteArray(into, 0, bytes, page.array(), page.arrayOffset(), page.limit());
  }

  private static long snappy(ByteBuffer page, byte[] into, int bytes) throws IOException {
    return Codecs.unsnap(page.array(), page.arrayOffset(), page.limit(), into, bytes);
  }

  private static long lz4(ByteBuffer page, byte[] into, int bytes) throws IOException {
    try (InputStream in =
        new Codecs().decompress(Compression.HADOOP_LZ4, ByteBufferInputStream.wrap(page))) {
      return in.readNBytes(into, 0, bytes);
    } catch (IOException framed) {
      // Early releases of Arrow wrote one bare block under the same codec's name.
      try {
        return LZ4Factory.fastestInstance()
            .safeDecompressor()
            .decompress(page.array(), page.arrayOffset(), page.limit(), into, 0, bytes);
      } catch (LZ4Exception _) {
        throw framed;
      }
    }
  }

  private interface Codec {
    /** Writes at most so many bytes of a page's content, and returns how many. */
    long decompress(ByteBuffer page, byte[] into, int bytes) throws IOException;
  }

  /**
   * For one column chunk. Its first page may be the dictionary, and a page may refer to the one
   * before it, so later pages take two arrays in turn.
   */
  private static final class Pages implements BytesInputDecompressor {
    private final Codec codec;
    private final byte[][] arrays = new byte[3][0];
    private int next;

    Pages(Codec codec) {
      this.codec = codec;
    }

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

    private ByteBuffer contentOf(BytesInput page, int bytes) throws IOException {
      if (arrays[next].length < bytes) {
        arrays[next] = new byte[Math.max(bytes, arrays[next].length + arrays[next].length / 8)];
      }
      byte[] content = arrays[next];
      next = next % 2 + 1;
      if (bytes > 0 && codec.decompress(restOf(page.toInputStream()), content, bytes) != bytes) {
        throw new IOException("a page is cut short");
      }
      return ByteBuffer.wrap(content, 0, bytes);
    }
  }
}
