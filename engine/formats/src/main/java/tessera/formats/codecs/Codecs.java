package tessera.formats.codecs;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.xerial.snappy.Snappy;
import tessera.formats.compression.BlockCodec;
import tessera.formats.compression.BulkInput;
import tessera.formats.compression.CodecLibraries;
import tessera.formats.compression.Compression;

/** zstd from zstd-jni, lz4 from lz4-java, snappy from snappy-java, bzip2 from Commons Compress. */
public final class Codecs implements CodecLibraries {
  private static final int BUFFER_BYTES = 1 << 16;

  @Override
  public InputStream decompress(Compression format, InputStream compressed) throws IOException {
    InputStream content = open(format, compressed);
    return new BulkInput() {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        try {
          return content.read(into, offset, length);
        } catch (RuntimeException e) {
          // Some of the libraries report damage in this way.
          throw new IOException(e.getMessage(), e);
        }
      }

      @Override
      public void close() throws IOException {
        content.close();
      }
    };
  }

  private static InputStream open(Compression format, InputStream compressed) throws IOException {
    InputStream buffered = new BufferedInputStream(compressed, BUFFER_BYTES);
    return switch (format) {
      case ZSTD -> new ZstdFrames(compressed);
      case BZIP2 -> new BZip2CompressorInputStream(buffered, /* decompressConcatenated= */ true);
      case LZ4 -> new Lz4Frames(buffered);
      case HADOOP_LZ4 -> new HadoopBlocks(buffered, Codecs::lz4Chunk);
      case HADOOP_SNAPPY -> {
        loadSnappy();
        yield new HadoopBlocks(
            buffered, (chunk, length, into, room) -> unsnap(chunk, 0, length, into, room));
      }
      case NONE, GZIP -> throw new IllegalArgumentException(format + " needs no library");
    };
  }

  @Override
  public OutputStream compressZstd(OutputStream file, int level) throws IOException {
    return new ZstdOutputStreamNoFinalizer(file, level).setChecksum(true);
  }

  @Override
  public BlockCodec blocks() {
    return new ZstdBlocks();
  }

  /**
   * Call it before anything else uses snappy. That copies its native library to the temporary
   * directory, and deletes it only if the JVM exits normally, as executors do not. Once the library
   * is loaded, its file is no longer needed.
   */
  public static synchronized void loadSnappy() {
    Snappy.cleanUp();
  }

  private static int lz4Chunk(byte[] chunk, int length, byte[] into, int room) {
    return LZ4Factory.fastestInstance()
        .safeDecompressor()
        .decompress(chunk, 0, length, into, 0, room);
  }

  /** Decompresses one raw chunk of snappy into at most so much room, and returns its length. */
  public static int unsnap(byte[] chunk, int offset, int length, byte[] into, int room)
      throws IOException {
    // The native code trusts the array to be long enough.
    if (Integer.compareUnsigned(Snappy.uncompressedLength(chunk, offset, length), room) > 0) {
      throw new IOException("a chunk is larger than its block");
    }
    return Snappy.uncompress(chunk, offset, length, into, 0);
  }
}
