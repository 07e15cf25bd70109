package tessera.core.kernel.output;

import tessera.core.spi.FileStore;

/** A part of a binary output. */
final class PartBytes extends PartFile {
  PartBytes(FileStore files, String location) {
    super(files, location);
  }

  @Override
  void add(byte[] bytes, int offset, int length) {
    write(file -> file.write(bytes, offset, length));
  }

  @Override
  void add(long value) {
    throw new IllegalArgumentException("a binary output takes bytes, not numbers");
  }

  @Override
  void add(double value) {
    add(0L);
  }

  @Override
  void addUnsigned(long value) {
    add(0L);
  }

  @Override
  void endLine() {}

  @Override
  void finish() {}
}
