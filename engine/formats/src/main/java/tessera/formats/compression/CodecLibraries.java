package tessera.formats.compression;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The formats that the JDK lacks. A returned stream is for one thread, and must be closed. */
public interface CodecLibraries {
  InputStream decompress(Compression format, InputStream compressed) throws IOException;

  OutputStream compressZstd(OutputStream file, int level) throws IOException;

  BlockCodec blocks();

  /** One small block at zstd's fastest usual level, without a checksum. */
  byte[] compressBlock(byte[] bytes, int length);

  /** The reverse of {@link #compressBlock}. The target must be long enough. */
  void decompressBlock(byte[] block, int offset, int length, byte[] target);
}
