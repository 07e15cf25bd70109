package tessera.core.kernel.output;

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
    throw new IllegalArgumentException("a binary output takes bytes, not numbers");
  }

  @Override
  public void endLine() {}

  @Override
  void finish() {}
}
