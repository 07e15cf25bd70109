package tessera.core.input;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import tessera.core.spi.LocalDisk;

/** Temporary files in arrays. */
public class MemoryDisk implements LocalDisk {
  @Override
  public File create() {
    return new File() {
      private byte[] bytes = {};

      @Override
      public synchronized void write(long position, ByteBuffer from) throws IOException {
        beforeWrite();
        int end = (int) position + from.remaining();
        bytes = end <= bytes.length ? bytes : Arrays.copyOf(bytes, 2 * end);
        from.get(bytes, (int) position, from.remaining());
      }

      @Override
      public synchronized void read(long position, ByteBuffer into) {
        into.put(bytes, (int) position, into.remaining());
      }

      @Override
      public void close() {}
    };
  }

  protected void beforeWrite() throws IOException {}

  @Override
  public long freeBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public String location() {
    return "memory";
  }
}
