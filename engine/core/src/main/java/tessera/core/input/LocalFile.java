package tessera.core.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.core.spi.LocalDisk;
import tessera.protocol.Fault;

/**
 * An append-only temporary file of checksummed blocks. A block is a run of elements from an array
 * of bytes, chars, ints, longs, floats or doubles. The operating system's page cache keeps what
 * fits, as in Lucene and Kafka.
 *
 * <p>Any number of tasks may append and read at once. No call waits through the scheduler, so a
 * caller may hold a lock. Each call is at least one system call: blocks of 64 KiB to 1 MiB suit it.
 */
public final class LocalFile implements AutoCloseable {
  /** Small enough to stay in the processor's cache between the copy in and the copy out. */
  private static final int TRANSFER_BYTES = 128 << 10;

  /** The system reads only into native memory. There are as many buffers as calls at once. */
  private static final Queue<ByteBuffer> TRANSFER_BUFFERS = new ConcurrentLinkedQueue<>();

  /**
   * The disk is full or failing, or a block is damaged. See {@link LocalFiles} for what follows.
   */
  public static final class DiskException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    DiskException(LocalDisk disk, String action, IOException cause) {
      super(
          "cannot %s a temporary file in %s: %s"
              .formatted(action, disk.location(), cause.getMessage()),
          cause);
      new Fault.OfDisk(action.equals("write")).tag(this);
    }
  }

  private final LocalFiles owner;
  private final Deque<Block<?>> heapBlocks = new ArrayDeque<>();
  private final List<Block<?>> pooledBlocks = new ArrayList<>();
  private final PagePool pool;
  private long poolLimitBytes;
  private long heapLimitBytes;
  private volatile LocalDisk.@Nullable File file;

  /** What it and the files that it shares a limit with may still keep on the heap. */
  private @Nullable AtomicLong sharedHeapLeft;

  private long heapBytes;
  private long diskBytes;
  private boolean closed;

  LocalFile(LocalFiles owner, long heapLimitBytes, PagePool pool, long poolLimitBytes) {
    this.pool = pool;
    this.poolLimitBytes = poolLimitBytes;
    this.owner = owner;
    this.heapLimitBytes = heapLimitBytes;
  }

  synchronized void share(AtomicLong heapLeft) {
    sharedHeapLeft = heapLeft;
  }

  /** Appends a copy of {@code array[from, from + length)}, where the array is a primitive one. */
  public <A> Block<A> append(A array, int from, int length) {
    ArraySlice source = new ArraySlice(array, from, length);
    Block<A> block = new Block<>(length);
    if (reserveHeap(block, source.byteSize())) {
      A copy = newArray(array, length);
      System.arraycopy(array, from, copy, 0, length);
      block.onHeap = copy;
      return block;
    }
    long ofElements = source.checksum();
    CRC32C stored = new CRC32C();
    block.pages = poolLimitBytes == 0 ? null : pool.store(source, poolLimitBytes, stored);
    if (block.pages == null) {
      write(block, source, ofElements);
    } else {
      block.checksum = checksum(ofElements, stored);
      synchronized (this) {
        pooledBlocks.add(block);
      }
    }
    return block;
  }

  /**
   * Changes how many bytes may stay on the heap, and moves the newest blocks beyond that to the
   * disk. No other thread may use the file meanwhile.
   */
  public synchronized void limitHeap(long bytes) {
    sharedHeapLeft = null;
    heapLimitBytes = Math.min(bytes, owner.disk.maxHeapBytes());
    while (heapBytes > bytes) {
      Block<?> block = heapBlocks.removeLast();
      ArraySlice source = new ArraySlice(Objects.requireNonNull(block.onHeap), 0, block.length);
      write(block, source, source.checksum());
      block.onHeap = null;
      heapBytes -= source.byteSize();
    }
  }

  /**
   * Moves the blocks in its pool to the disk, where all later ones go too. No other thread may use
   * the file meanwhile.
   */
  public synchronized void leavePool() {
    poolLimitBytes = 0;
    for (Block<?> block : pooledBlocks) {
      if (block.pages != null) {
        byte[] stored = pool.contents(block.pages);
        int checksum = block.checksum;
        write(block, new ArraySlice(stored, 0, stored.length), 0);
        // It covers the same bytes as before, without the rest of the last page.
        block.checksum = checksum;
        block.free();
      }
    }
    pooledBlocks.clear();
  }

  /**
   * Readies the first blocks of a list that lie one after another on a disk, so that they take one
   * read of it between them. Returns how many it has dealt with, which is at least one.
   */
  public static int readAhead(List<Block<byte[]>> blocks) {
    Block<byte[]> first = blocks.getFirst();
    LocalFile file = first.file();
    int count = 1;
    int bytes = first.length;
    while (first.isOnDisk()
        && count < blocks.size()
        && blocks.get(count).file().equals(file)
        && blocks.get(count).position == first.position + bytes) {
      bytes += blocks.get(count++).length;
    }
    try {
      if (count > 1) {
        file.openFile().readAhead(first.position, bytes);
      }
    } catch (IOException e) {
      throw file.owner.failed("read", e);
    }
    return count;
  }

  /** See {@link LocalDisk.File#yieldCache}. */
  public void yieldCache() {
    Optional.ofNullable(file).ifPresent(LocalDisk.File::yieldCache);
  }

  private void write(Block<?> block, ArraySlice source, long ofElements) {
    owner.willWrite(source.byteSize());
    CRC32C stored = new CRC32C();
    block.position = write(source, stored::update);
    block.checksum = checksum(ofElements, stored);
  }

  /** Returns the position. The visitor sees the bytes as they are stored. */
  private long write(ArraySlice source, Consumer<ByteBuffer> stored) {
    ByteBuffer buffer = takeBuffer();
    try {
      long position = reserveDisk(source.byteSize());
      for (long done = 0; done < source.byteSize(); done += TRANSFER_BYTES) {
        int bytes = (int) Math.min(TRANSFER_BYTES, source.byteSize() - done);
        source.copyTo(done, buffer.clear().limit(bytes));
        stored.accept(buffer);
        openFile().write(position + done, buffer.rewind());
      }
      return position;
    } catch (IOException e) {
      throw owner.failed("write", e);
    } finally {
      TRANSFER_BUFFERS.add(buffer);
    }
  }

  private void read(long position, ArraySlice target, Consumer<ByteBuffer> found) {
    ByteBuffer buffer = takeBuffer();
    try {
      for (long done = 0; done < target.byteSize(); done += TRANSFER_BYTES) {
        int bytes = (int) Math.min(TRANSFER_BYTES, target.byteSize() - done);
        openFile().read(position + done, buffer.clear().limit(bytes));
        if (buffer.hasRemaining()) {
          throw new IOException("it has been cut short; check that disk");
        }
        target.copyFrom(done, buffer.rewind());
        found.accept(buffer);
      }
    } catch (IOException e) {
      throw owner.failed("read", e);
    } finally {
      TRANSFER_BUFFERS.add(buffer);
    }
  }

  /**
   * Appends the front of an array to the disk, as no block, and returns its position. That is for a
   * caller that has checksums of its own, and that looks at the free space itself.
   */
  public long appendUnchecked(byte[] bytes, int length) {
    return write(new ArraySlice(bytes, 0, length), _ -> {});
  }

  /** Reads such bytes into the front of an array. */
  public void readUnchecked(long position, byte[] into, int length) {
    read(position, new ArraySlice(into, 0, length), _ -> {});
  }

  /** What to throw when bytes do not match their checksum. */
  public DiskException damaged() {
    return owner.failed(
        "read", new IOException("a block does not match its checksum; check that disk"));
  }

  /** See {@link LocalDisk.File#endWriting}. No append may be under way. */
  public void endWriting() {
    try {
      if (file instanceof LocalDisk.File open) {
        open.endWriting();
      }
    } catch (IOException e) {
      throw owner.failed("write", e);
    }
  }

  /** Appends a whole array that the caller gives up, which saves a copy if it stays on the heap. */
  public <A> Block<A> adopt(A array) {
    int length = Array.getLength(array);
    Block<A> block = new Block<>(length);
    if (!reserveHeap(block, new ArraySlice(array, 0, length).byteSize())) {
      return append(array, 0, length);
    }
    block.onHeap = array;
    return block;
  }

  /** A block of a whole array that is soon garbage, and is no part of the file. */
  public <A> Block<A> wrap(A array) {
    Block<A> block = new Block<>(Array.getLength(array));
    block.onHeap = array;
    return block;
  }

  /** The bytes of all blocks, except those in the memory that temporary files share. */
  public synchronized long bytes() {
    return heapBytes + diskBytes;
  }

  /** The bytes of the blocks that are on the heap. */
  public synchronized long heapBytes() {
    return heapBytes;
  }

  /** Deletes the file. Its blocks must not be read afterwards. */
  @Override
  public void close() {
    owner.forget(this);
    synchronized (this) {
      closed = true;
      heapBlocks.clear();
      pooledBlocks.forEach(Block::free);
      pooledBlocks.clear();
      try (LocalDisk.File _ = file) {
        file = null;
      } catch (IOException _) {
        // The file has no name, so it goes with the process at the latest.
      }
    }
  }

  /** Where some elements were appended. {@code A} is their type of array. */
  public final class Block<A> {
    private final int length;
    private @Nullable A onHeap;
    private int @Nullable [] pages;

    /** In the file on the disk, if it is there. */
    private long position = -1;

    private int checksum;

    private Block(int length) {
      this.length = length;
    }

    public LocalFile file() {
      return LocalFile.this;
    }

    /** Whether it found no room in memory, or has had to leave it. */
    public boolean isOnDisk() {
      return position >= 0;
    }

    /** Whether {@link #read} needs no buffer. */
    public boolean isOnHeap() {
      return onHeap != null;
    }

    /**
     * Says that the block will not be read again, so that a temporary file can reuse its memory.
     */
    public void free() {
      if (pages != null) {
        pool.free(pages);
        pages = null;
      }
    }

    /** The number of elements. */
    public int length() {
      return length;
    }

    /**
     * Returns an array that begins with the elements, and that the caller must not change: the
     * block's own if it is on the heap, otherwise the buffer, or a new array if that is too short.
     */
    public A read(A buffer) {
      if (onHeap != null) {
        return onHeap;
      }
      A into = Array.getLength(buffer) < length ? newArray(buffer, length) : buffer;
      copyTo(into, 0);
      return into;
    }

    /** Copies the elements into the array, from an index on. */
    public void copyTo(A into, int at) {
      if (onHeap != null) {
        System.arraycopy(onHeap, 0, into, at, length);
        return;
      }
      ArraySlice target = new ArraySlice(into, at, length);
      if (position < 0) {
        CRC32C found = new CRC32C();
        pool.copy(Objects.requireNonNull(pages, "the block has been freed"), target, false, found);
        if (checksum(target.checksum(), found) != checksum) {
          throw owner.failed(
              "read", new IOException("a block in memory does not match its checksum"));
        }
        return;
      }
      CRC32C found = new CRC32C();
      LocalFile.this.read(position, target, found::update);
      if (checksum(target.checksum(), found) != checksum) {
        throw damaged();
      }
    }
  }

  /**
   * Blocks of this file, in no particular order. Where those on the disk lie is written to the file
   * too, so that many small ones take little of the heap. It is not safe for several threads.
   */
  public final class BlockList<A> {
    /** So many blocks share one record on the heap. */
    private static final int BLOCKS_PER_INDEX = 64;

    private final List<Block<A>> inMemory = new ArrayList<>();
    private final List<Block<long[]>> indexes = new ArrayList<>();

    /** Two for each block: its position, and then its length and checksum. */
    private long[] unwritten = {};

    private int count;

    public void add(Block<A> block) {
      if (block.position < 0) {
        inMemory.add(block);
        return;
      }
      if (count == unwritten.length) {
        unwritten = Arrays.copyOf(unwritten, Math.max(8, 2 * count));
      }
      unwritten[count++] = block.position;
      unwritten[count++] = (long) block.length << 32 | Integer.toUnsignedLong(block.checksum);
      if (count == 2 * BLOCKS_PER_INDEX) {
        flush();
      }
    }

    /** Frees the buffer, when no more blocks are expected. */
    public void flush() {
      if (count > 0) {
        indexes.add(append(unwritten, 0, count));
      }
      unwritten = new long[0];
      count = 0;
    }

    public void forEach(Consumer<Block<A>> visitor) {
      inMemory.forEach(visitor);
      indexes.forEach(index -> visit(index.read(new long[0]), index.length, visitor));
      visit(unwritten, count, visitor);
    }

    private void visit(long[] index, int length, Consumer<Block<A>> visitor) {
      for (int at = 0; at < length; at += 2) {
        Block<A> block = new Block<>((int) (index[at + 1] >>> 32));
        block.position = index[at];
        block.checksum = (int) index[at + 1];
        visitor.accept(block);
      }
    }
  }

  private synchronized boolean reserveHeap(Block<?> block, long bytes) {
    boolean fits = heapBytes + bytes <= heapLimitBytes;
    if (fits && sharedHeapLeft != null) {
      fits = sharedHeapLeft.getAndUpdate(left -> left < bytes ? left : left - bytes) >= bytes;
    }
    if (fits) {
      heapBytes += bytes;
      heapBlocks.add(block);
    }
    return fits;
  }

  private synchronized long reserveDisk(long bytes) throws IOException {
    if (file == null && !closed) {
      file = owner.disk.create();
    }
    diskBytes += bytes;
    return diskBytes - bytes;
  }

  private LocalDisk.File openFile() {
    LocalDisk.File open = file;
    if (open == null) {
      throw new IllegalStateException("the local file has been deleted");
    }
    return open;
  }

  private static ByteBuffer takeBuffer() {
    ByteBuffer free = TRANSFER_BUFFERS.poll();
    return free != null ? free : ByteBuffer.allocateDirect(TRANSFER_BYTES);
  }

  @SuppressWarnings("unchecked") // It has the example's type.
  private static <A> A newArray(A example, int length) {
    return (A) Array.newInstance(example.getClass().getComponentType(), length);
  }

  /**
   * A block's checksum. That of the elements is taken from the caller's array, before the first
   * copy and after the last. The CRC of the stored bytes is the stronger against a failing disk.
   */
  private static int checksum(long ofElements, CRC32C ofStoredBytes) {
    return (int) (ofElements >>> 32 ^ ofStoredBytes.getValue());
  }
}
