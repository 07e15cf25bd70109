package tessera.engine.kernel.part;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.api.Output;
import tessera.engine.port.FileStore;

/**
 * A partition's output file for one round, which exists only if a line is written. Closing it
 * abandons the file unless it was committed.
 *
 * <p>The store fails inside a kernel's call, and the kernel may catch that. So the first failure is
 * kept, and every later write and the commit throw it again.
 */
abstract sealed class PartFile implements Output.Lines, Closeable permits PartLines, PartRows {
  /** Something that a format does to the open file. */
  interface Writing {
    void to(FileStore.Writer file) throws IOException;
  }

  private final FileStore files;
  private final String location;
  private FileStore.@Nullable Writer writer;
  private @Nullable IOException failure;

  PartFile(FileStore files, String location) {
    this.files = files;
    this.location = location;
  }

  /** Writes all that the format still holds, an unfinished line included. */
  abstract void finish();

  /** Makes the file if this is the first write. */
  final void write(Writing writing) {
    checkSound();
    try {
      if (writer == null) {
        writer = files.create(location);
      }
      writing.to(writer);
    } catch (IOException e) {
      failure = e;
    } catch (UncheckedIOException e) {
      failure = Objects.requireNonNull(e.getCause());
    }
    checkSound();
  }

  /** Makes the file durable, and says whether there is one. */
  final boolean commit() {
    checkSound();
    finish();
    if (writer == null) {
      return false;
    }
    write(FileStore.Writer::commit);
    writer = null;
    return true;
  }

  /** What the store threw, even if the kernel caught that and threw something else, or nothing. */
  final Optional<IOException> failure() {
    return Optional.ofNullable(failure);
  }

  private void checkSound() {
    if (failure != null) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public final void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }
}
