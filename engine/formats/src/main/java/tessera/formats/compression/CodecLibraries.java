package tessera.formats.compression;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** The formats that the JDK lacks. A returned stream is for one thread, and must be closed. */
public interface CodecLibraries {
  InputStream decompress(Compression format, InputStream compressed) throws IOException;

  OutputStream compressZstd(OutputStream file, int level) throws IOException;

  BlockCodec blocks();
}
