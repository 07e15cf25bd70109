package tessera.core.table.mail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import tessera.core.input.LocalFile;

/**
 * Packed runs in the order of their arrival, in the blocks of a temporary file. One thread at a
 * time appends. Any number may read what has been flushed.
 */
final class Spool {
  static final int BLOCK_BYTES = 64 << 10;

  final List<LocalFile.Block<byte[]>> blocks = new ArrayList<>();

  /** Of the runs that were added as such. */
  final ColumnBounds bounds;

  private final LocalFile file;
  private final int stride;

  /** Its maker, and each snapshot that has yet to be written. */
  private final AtomicInteger users = new AtomicInteger(1);

  private byte[] open = {};
  private int openBytes;
  private long size;
  private volatile long memoryBytes;

  Spool(LocalFile file, int stride) {
    this.file = file;
    this.stride = stride;
    bounds = new ColumnBounds(stride);
  }

  /** How many messages it has. */
  long size() {
    return size;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  /** Appends whole runs, which fit in a block, or throws if they are malformed. */
  void addRuns(byte[] runs, int from, int to) {
    for (int at = from, end; at < to; at = end) {
      end = RunPacking.checkedEnd(runs, at, to, stride, bounds);
      size += RunPacking.count(runs, at);
    }
    reserve(to - from);
    System.arraycopy(runs, from, open, openBytes, to - from);
    openBytes += to - from;
  }

  /** Appends the messages in the first longs of an array. */
  void addMessages(long[] messages, int longs) {
    for (int from = 0, to; from < longs; from = to) {
      to = Math.min(longs, from + RunPacking.maxLongs(stride));
      reserve(RunPacking.maxBytes(to - from, stride));
      openBytes = RunPacking.pack(messages, from, to, stride, open, openBytes);
    }
    size += longs / stride;
  }

  void addAll(Spool other) {
    byte[] buffer = {};
    for (LocalFile.Block<byte[]> block : other.blocks) {
      buffer = block.read(buffer);
      block.free();
      addRuns(buffer, 0, block.length());
    }
  }

  private void reserve(int bytes) {
    if (openBytes + bytes > BLOCK_BYTES) {
      writeBlock();
    }
    if (openBytes + bytes > open.length) {
      open = Arrays.copyOf(open, Math.min(BLOCK_BYTES, 4 * (openBytes + bytes)));
    }
  }

  void flush() {
    writeBlock();
    open = new byte[0];
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread appends.
  private void writeBlock() {
    if (openBytes > 0) {
      blocks.add(file.append(open, 0, openBytes));
      memoryBytes += blocks.getLast().isOnDisk() ? 0 : openBytes;
      openBytes = 0;
    }
  }

  /** Reads it a run at a time. */
  MessageBatches read() {
    return read(RunPacking.unpacker(stride), stride);
  }

  /** The same in another form, in which a message takes so many longs. */
  MessageBatches read(RunPacking.Unpacker unpacker, int longsEach) {
    return new MessageBatches() {
      private final long[] messages =
          new long[(int) Math.min(size * stride, RunPacking.maxLongs(stride))];
      private byte[] bytes = {};
      private int nextBlock;
      private int at;
      private int end;

      @Override
      public int next() {
        if (at == end) {
          if (nextBlock == blocks.size()) {
            return 0;
          }
          LocalFile.Block<byte[]> block = blocks.get(nextBlock);
          if (bytes.length < block.length() + RunPacking.SLACK_BYTES) {
            bytes = new byte[Math.min(2 * block.length(), BLOCK_BYTES) + RunPacking.SLACK_BYTES];
          }
          block.copyTo(bytes, 0);
          nextBlock++;
          at = 0;
          end = block.length();
        }
        int longs = RunPacking.count(bytes, at) * longsEach;
        at = unpacker.unpack(bytes, at, messages);
        return longs;
      }

      @Override
      public long[] messages() {
        return messages;
      }
    };
  }

  /** Adds a user, unless the file has been deleted. */
  boolean retain() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  /** The last user deletes the file. Callable from any thread. */
  void release() {
    if (users.decrementAndGet() == 0) {
      file.close();
    }
  }
}
