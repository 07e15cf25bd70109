package tessera.core.kernel.output;

import java.nio.ByteBuffer;
import tessera.api.Row;
import tessera.core.spi.FileStore;

/** A part of a binary output. */
final class PartBytes extends PartFile {
  PartBytes(FileStore files, String location) {
    super(files, location);
  }

  @Override
  public void addText(byte[] bytes, int offset, int length) {
    write(file -> file.write(bytes, offset, length));
  }

  @Override
  public void addNumber(Row.Type type, long bits) {
    add(ByteBuffer.allocate(Long.BYTES).putLong(bits).array(), 0, Long.BYTES);
  }

  @Override
  public void endLine() {}

  @Override
  void finish() {}
}
