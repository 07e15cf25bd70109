package tessera.core.spi;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import tessera.protocol.DiskSpace;

/** Temporary files on this machine's own disk. Nothing is synced. Safe for concurrent use. */
public interface LocalDisk {
  /** An empty file with no name, so that it is gone once it is closed or the process ends. */
  File create() throws IOException;

  long freeBytes();

  /** As measured a few seconds ago. It never waits for the disk, so the event loop may ask. */
  default DiskSpace space() {
    return DiskSpace.UNKNOWN;
  }

  /** How much this process has written to the files, where that is counted. */
  default long writtenBytes() {
    return 0;
  }

  /** Equal for all processes on one machine, in containers too. 0 if that cannot be told. */
  default long machine() {
    return 0;
  }

  /** How much of the heap is certainly free now, and so could spare the disk. */
  default long spareHeapBytes() {
    return 0;
  }

  /** The most that a new file may keep on the heap. The simulator lowers it, to test the disk. */
  default long maxHeapBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * How much of a heap hashed tables may take before they use the disk. The rest is for messages,
   * the threads' buffers of updates, and the collector. The simulator lowers it.
   */
  default long tableHeapBytes(long heapBytes) {
    return Math.clamp(heapBytes / 6 * 5 - (160 << 20), heapBytes / 3, heapBytes / 4 * 3);
  }

  /**
   * Runs so many small tasks that only read files, perhaps on several threads at once, so that the
   * disk can work on them together. None may wait through the scheduler.
   */
  default void overlap(int count, IntConsumer read) {
    for (int item = 0; item < count; item++) {
      read.accept(item);
    }
  }

  /** The directory, for messages. */
  String location();

  /** An open file. Interrupting a thread that uses it neither closes it nor fails the call. */
  interface File extends Closeable {
    /** Writes all that remains in the buffer. */
    void write(long position, ByteBuffer from) throws IOException;

    /** Fills the buffer, unless the file ends first. */
    void read(long position, ByteBuffer into) throws IOException;

    /**
     * Says that what it holds will seldom be read, so other files may have its share of the cache.
     */
    default void yieldCache() {}

    /** Says that nothing more will be written, so that no memory is kept for that. */
    default void endWriting() throws IOException {}

    /** Says that these bytes are about to be read in small pieces, in their order. */
    default void readAhead(long position, int length) throws IOException {}
  }
}
