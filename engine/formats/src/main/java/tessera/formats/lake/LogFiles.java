package tessera.formats.lake;

import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import tessera.api.BadInputException;
import tessera.core.input.Scan;
import tessera.core.spi.FileStore;

/**
 * A table's own files, as its library reads them. It remembers whether the store failed, because
 * the libraries report that, which is worth a retry, just as they report damage, which is not.
 */
final class LogFiles {
  private final FileStore store;
  private final String table;
  private volatile @Nullable Exception storeFailure;
  private volatile @Nullable String missing;

  LogFiles(FileStore store, String table) {
    this.store = store;
    this.table = table;
  }

  /**
   * Where a file is, if the table's log takes the table to be at {@code recorded}. It may be a
   * copy.
   */
  String locate(String path, String recorded) {
    String plain = plain(path);
    String root = plain(recorded) + "/";
    return plain.startsWith(root) ? table + "/" + plain.substring(root.length()) : plain;
  }

  static String plain(String path) {
    return path.replaceFirst("^file:/+", "/").replaceFirst("/+$", "");
  }

  /** Empty if there is no such file. */
  Optional<Long> sizeOf(String location) throws IOException {
    return ask(() -> store.describe(location)).map(FileStore.Entry::bytes);
  }

  /** The whole file, in one request. */
  Content read(String location) throws IOException {
    Optional<Long> bytes = sizeOf(location);
    if (bytes.isEmpty()) {
      missing = location;
      throw new FileNotFoundException(location);
    }
    return new Content(ask(() -> store.read(location, 0, Math.toIntExact(bytes.get()))));
  }

  /** Runs the library, and gives its failures their causes. */
  <T> T run(String format, Callable<T> library) throws IOException {
    try {
      T result = library.call();
      throwStoreFailure();
      return result;
    } catch (BadInputException e) {
      throw e;
    } catch (Exception e) {
      throwStoreFailure();
      String absent = missing;
      if (absent != null) {
        throw Scan.missing(absent);
      }
      throw new BadInputException("%s is %s that cannot be read: %s".formatted(table, format, e));
    }
  }

  BadInputException notOnlyAdded(long since, long snapshot) {
    return new BadInputException(
        "%s: snapshot %d has deleted or changed rows, so those added since %d are not all its changes; import the whole table again"
            .formatted(table, snapshot, since));
  }

  BadInputException unknown(long since) {
    return new BadInputException(
        "%s: --changes-since names %d, which is not in the table's history, or no longer; import the whole table again"
            .formatted(table, since));
  }

  private void throwStoreFailure() throws IOException {
    switch (storeFailure) {
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case null, default -> {}
    }
  }

  /** Calls the store. */
  <T> T ask(Callable<T> question) throws IOException {
    try {
      return question.call();
    } catch (Exception e) {
      storeFailure = e;
      throw new IOException(e);
    }
  }

  /** A file's bytes, with a position. */
  static final class Content extends ByteArrayInputStream {
    Content(byte[] bytes) {
      super(bytes);
    }

    synchronized long position() {
      return pos;
    }

    synchronized void seek(long position) {
      pos = Math.clamp(position, 0, count);
    }
  }
}
