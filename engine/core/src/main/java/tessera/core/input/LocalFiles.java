package tessera.core.input;

import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.Environment;
import tessera.core.spi.LocalDisk;

/**
 * One job's {@link LocalFile}s on one worker. Safe for any thread.
 *
 * <p>Everything in them can be built again from the job's input or checkpoint. So once one of them
 * has failed, none is repaired: the epoch ends with a storage failure, the worker drops its input
 * tables, and the next epoch loads them as it would for a new executor.
 */
public final class LocalFiles implements AutoCloseable {
  /** Left free on the disk, for checkpoints and logs. */
  private static final long RESERVED_BYTES = 256 << 20;

  /** The free space is looked at each time that so much more has been written. */
  private static final long CHECK_BYTES = 16 << 20;

  private final PagePool pool;
  private final @Nullable LocalFiles whole;
  private final AtomicLong writtenBytes = new AtomicLong();
  private final List<Runnable> users = new CopyOnWriteArrayList<>();
  final LocalDisk disk;
  private final Set<LocalFile> open = Collections.synchronizedSet(new LinkedHashSet<>());
  private volatile LocalFile.@Nullable DiskException failure;

  private final Optional<Environment> environment;

  public LocalFiles(LocalDisk disk) {
    this.disk = disk;
    environment = Optional.empty();
    pool = new PagePool();
    whole = null;
  }

  /** For files that may be copied to a store. */
  public LocalFiles(Environment environment) {
    disk = environment.disk();
    this.environment = Optional.of(environment);
    pool = new PagePool();
    whole = null;
  }

  private LocalFiles(LocalFiles whole) {
    this.whole = whole;
    disk = whole.disk;
    pool = whole.pool;
    environment = Optional.empty();
  }

  /** For some of these files, which are never copied to a store, and can be closed together. */
  public LocalFiles section() {
    return new LocalFiles(this);
  }

  /** What such copies are made with. */
  public Optional<Environment> environment() {
    return environment;
  }

  /** An empty file, all of whose blocks go to the disk. */
  public LocalFile create() {
    return create(0);
  }

  /** An empty file whose first blocks stay on the heap instead, up to this many bytes. */
  public LocalFile create(long heapBytes) {
    return register(new LocalFile(this, Math.min(heapBytes, disk.maxHeapBytes()), pool, 0));
  }

  /**
   * As {@link #create(long)}, for so many files that may keep this many bytes on the heap between
   * them. A file stops sharing when it is given a {@linkplain LocalFile#limitHeap limit} of its
   * own.
   */
  public List<LocalFile> createSharing(int count, long heapBytes) {
    AtomicLong left = new AtomicLong(heapBytes);
    List<LocalFile> files = Stream.generate(() -> create(heapBytes)).limit(count).toList();
    files.forEach(file -> file.share(left));
    return files;
  }

  /**
   * An empty file for a stage of a load. Its blocks stay in memory as long as those of all such
   * files together take less than this many bytes. Reading them always makes a copy.
   */
  public LocalFile createTemporary(long sharedBytes) {
    return createIn(pool, sharedBytes);
  }

  /** The same in a pool of the caller's, for blocks that outlast the temporary ones. */
  public LocalFile createIn(PagePool pages, long sharedBytes) {
    return register(new LocalFile(this, 0, pages, Math.min(sharedBytes, disk.maxHeapBytes())));
  }

  private LocalFile register(LocalFile file) {
    open.add(file);
    return whole == null ? file : whole.register(file);
  }

  void forget(LocalFile file) {
    open.remove(file);
    if (whole != null) {
      whole.forget(file);
    }
  }

  /** The bytes of the blocks that open files keep on the heap. */
  public long heapBytes() {
    return List.copyOf(open).stream().mapToLong(LocalFile::heapBytes).sum();
  }

  /** See {@link LocalDisk#tableHeapBytes}. */
  public long tableHeapBytes(long heapBytes) {
    return disk.tableHeapBytes(heapBytes);
  }

  /** See {@link LocalDisk#overlap}. */
  public void overlap(int count, IntConsumer read) {
    disk.overlap(count, read);
  }

  /** How much more can be written. */
  public long freeBytes() {
    return Math.max(0, disk.freeBytes() - RESERVED_BYTES);
  }

  /** Throws, as a write to a full disk would, unless so many more bytes can be written. */
  public void requireRoom(long bytes) {
    requireRoom(bytes, "the input needs at least " + Math.ceilDiv(bytes, 1 << 20) + " more");
  }

  /** The same, with a clause that says what needs how much. */
  public void requireRoom(long bytes, String need) {
    long free = disk.freeBytes();
    if (bytes > 0 && bytes > free - RESERVED_BYTES) {
      throw failed(
          "write",
          new IOException(
              "its disk is too full: %d MiB are free, of which %d are kept for checkpoints, and %s; free some space or add workers"
                  .formatted(free >> 20, RESERVED_BYTES >> 20, need)));
    }
  }

  void willWrite(long bytes) {
    if (writtenBytes.getAndAdd(bytes) % CHECK_BYTES + bytes >= CHECK_BYTES) {
      requireRoom(bytes);
    }
  }

  /** Why a block could not be written, or was not read back as it was written. */
  public Optional<LocalFile.DiskException> failure() {
    return Optional.ofNullable(failure);
  }

  /** Has {@link #close} first stop something that uses the files between steps. */
  public void beforeClosing(Runnable stop) {
    users.add(stop);
  }

  /** Deletes every file that is still open. */
  @Override
  public void close() {
    users.forEach(Runnable::run);
    List.copyOf(open).forEach(LocalFile::close);
  }

  LocalFile.DiskException failed(String action, IOException cause) {
    LocalFile.DiskException thrown = new LocalFile.DiskException(disk, action, cause);
    failure = thrown;
    if (whole != null) {
      whole.failure = thrown;
    }
    return thrown;
  }
}
