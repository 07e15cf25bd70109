package tessera.core.input;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.LocalDisk;

/**
 * One job's {@link LocalFile}s on one worker. Safe for any thread.
 *
 * <p>Everything in them can be built again from the job's input. So once one of them has failed,
 * none is repaired: the epoch ends with a storage failure, the worker drops its input tables, and
 * the next epoch loads them as it would for a new executor.
 */
public final class LocalFiles implements AutoCloseable {
  private final LocalDisk disk;
  private final Set<LocalFile> open = new LinkedHashSet<>();
  private volatile LocalFile.@Nullable DiskException failure;

  public LocalFiles(LocalDisk disk) {
    this.disk = disk;
  }

  /** An empty file, all of whose blocks go to the disk. */
  public LocalFile create() {
    return create(0);
  }

  /** An empty file whose first blocks stay on the heap instead, up to this many bytes. */
  public synchronized LocalFile create(long heapBytes) {
    LocalFile file = new LocalFile(this, disk, heapBytes);
    open.add(file);
    return file;
  }

  /** Whether a block could not be written, or was not read back as it was written. */
  public boolean hasFailed() {
    return failure != null;
  }

  public void throwIfFailed() {
    LocalFile.DiskException thrown = failure;
    if (thrown != null) {
      throw thrown;
    }
  }

  /** Deletes every file that is still open. */
  @Override
  public void close() {
    openFiles().forEach(LocalFile::close);
  }

  private synchronized List<LocalFile> openFiles() {
    return List.copyOf(open);
  }

  synchronized void closed(LocalFile file) {
    open.remove(file);
  }

  LocalFile.DiskException failed(String action, IOException cause) {
    LocalFile.DiskException thrown = new LocalFile.DiskException(action, cause);
    failure = thrown;
    return thrown;
  }
}
