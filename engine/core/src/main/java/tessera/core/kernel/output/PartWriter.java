package tessera.core.kernel.output;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tessera.api.Output;
import tessera.core.spi.FileStore;
import tessera.core.spi.OutputServices;

/**
 * Writes one file as a kernel would, outside any job. Closing it abandons it unless it was
 * committed.
 */
public final class PartWriter implements Output.Lines, Closeable {
  private final PartFile file;

  public PartWriter(FileStore files, String location, Output output, OutputServices services) {
    file = PartFile.of(files, location, output.format(), output.compression(), List.of(), services);
  }

  @Override
  public Output.Lines add(long value) {
    file.add(value);
    return this;
  }

  @Override
  public Output.Lines addUnsigned(long value) {
    file.addUnsigned(value);
    return this;
  }

  @Override
  public Output.Lines addInt32(int value) {
    file.addInt32(value);
    return this;
  }

  @Override
  public Output.Lines addUnsignedInt32(int value) {
    file.addUnsignedInt32(value);
    return this;
  }

  @Override
  public Output.Lines add(double value) {
    file.add(value);
    return this;
  }

  @Override
  public Output.Lines add(String text) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    return add(utf8, 0, utf8.length);
  }

  @Override
  public Output.Lines add(byte[] utf8, int offset, int length) {
    file.add(utf8, offset, length);
    return this;
  }

  @Override
  public void endLine() {
    file.endLine();
  }

  /** Makes the file durable, and says whether there is one. */
  public boolean commit() {
    return file.commit();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
