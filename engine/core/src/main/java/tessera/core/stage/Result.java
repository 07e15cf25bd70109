package tessera.core.stage;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;

/**
 * What one task has made: an immutable sequence of checksummed blocks, indexed by section and by
 * key. A section is usually for one consumer.
 */
public final class Result {
  /** Holds the task's summary. */
  static final int SUMMARY = Integer.MIN_VALUE;

  private static final Comparator<Block> ORDER =
      Comparator.comparingInt(Block::section).thenComparing(Block::first, Long::compareUnsigned);

  private final List<Block> blocks;
  private final long bytes;

  /** For each block, the highest key up to there in its section. */
  private final long[] reach;

  /** How long the task took here, or 0 if this is a copy. */
  final long nanos;

  private Result(List<Block> written, long nanos) {
    this.nanos = nanos;
    blocks = written.stream().sorted(ORDER).toList();
    bytes = blocks.stream().mapToLong(block -> block.bytes().length()).sum();
    reach = new long[blocks.size()];
    for (int i = 0; i < reach.length; i++) {
      Block block = blocks.get(i);
      boolean covered =
          i > 0
              && blocks.get(i - 1).section() == block.section()
              && Long.compareUnsigned(reach[i - 1], block.last()) > 0;
      reach[i] = covered ? reach[i - 1] : block.last();
    }
  }

  /** A section's blocks, by their first keys, and otherwise in the order of writing. */
  public List<Block> blocks(int section) {
    return blocks(section, 0, -1);
  }

  /** Those of them that may have a key from the first to the last. */
  public List<Block> blocks(int section, long first, long last) {
    List<Block> found = new ArrayList<>();
    for (Block block : blocks.subList(indexOf(section, first), blocks.size())) {
      if (block.section() != section || Long.compareUnsigned(block.first(), last) > 0) {
        break;
      } else if (Long.compareUnsigned(block.last(), first) >= 0) {
        found.add(block);
      }
    }
    return found;
  }

  /** See {@link Stage#forwarding}. They are in the order of their sections. */
  List<Block> blocksIn(Inbox.Cells cells) {
    List<Block> found = new ArrayList<>();
    for (int at = indexOf(1, 0); at < blocks.size(); ) {
      int section = blocks.get(at).section();
      found.addAll(blocks(section, Block.keyIn(cells.first(), 0), Block.keyIn(cells.end(), 0) - 1));
      at = indexOf(section + 1, 0);
    }
    return found;
  }

  /** Of the first block that is in a later section, or in this one and reaches the key. */
  private int indexOf(int section, long key) {
    int low = 0;
    for (int high = blocks.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = Integer.compare(blocks.get(middle).section(), section);
      if (order < 0 || (order == 0 && Long.compareUnsigned(reach[middle], key) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long bytes() {
    return bytes;
  }

  /** The bytes of a section's blocks, one after another. */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else.
  public InputStream open(int section) {
    Iterator<Block> unread = blocks(section).iterator();
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          @Override
          public boolean hasMoreElements() {
            return unread.hasNext();
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(unread.next().bytes().read(new byte[0]));
          }
        });
  }

  /** All of it. These blocks are the whole result, so writing them elsewhere copies it. */
  List<Block> blocks() {
    return blocks;
  }

  /** Its tag is the digest. */
  Block summary() {
    return blocks.getFirst();
  }

  /** Writes a result, on one thread. Nobody sees it unless its task finishes. */
  public static final class Writer {
    private final int task;
    private final LocalFile file;
    private final Predicate<LocalFile> isLasting;
    private final List<Block> blocks = new ArrayList<>();
    private byte[] buffer = {};
    private long digest;

    Writer(int task, LocalFile file, Predicate<LocalFile> isLasting) {
      this.task = task;
      this.file = file;
      this.isLasting = isLasting;
    }

    /** Adds a block without keys. Sections may come in any order. */
    public void add(int section, byte[] bytes, int offset, int length) {
      add(section, 0, 0, 0, bytes, offset, length);
    }

    /** Adds a block, of at most about a megabyte. See {@link Block}. */
    public void add(
        int section, long first, long last, long tag, byte[] bytes, int offset, int length) {
      blocks.add(new Block(task, section, first, last, tag, file.append(bytes, offset, length)));
    }

    /** Adds a block as it is. If it is in another result on this worker, both share its bytes. */
    public void add(int section, long first, long last, long tag, LocalFile.Block<byte[]> bytes) {
      if (isLasting.test(bytes.file())) {
        blocks.add(new Block(task, section, first, last, tag, bytes));
      } else {
        buffer = buffer.length < bytes.length() ? new byte[bytes.length()] : buffer;
        add(section, first, last, tag, bytes.read(buffer), 0, bytes.length());
      }
    }

    /** Each write to it adds a block to the section, unless the thread has been aborted. */
    public OutputStream stream(int section, TaskThread thread) {
      return new OutputStream() {
        @Override
        public void write(int value) {
          write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
          thread.checkAborted();
          add(section, bytes, offset, length);
        }
      };
    }

    /** Whether the worker still had room in memory for the last block, if there is one. */
    public boolean staysOnHeap() {
      return blocks.isEmpty() || !blocks.getLast().bytes().isOnDisk();
    }

    /** Tells this result from those that the task would make of other bytes in outside files. */
    void digest(long ofOutsideBytes) {
      digest = ofOutsideBytes;
    }

    Result finish(byte[] summary, long nanos) {
      add(SUMMARY, 0, 0, digest, summary, 0, summary.length);
      return new Result(blocks, nanos);
    }

    Result finishBeside(Writer main) {
      digest = main.digest;
      return finish(new byte[0], 0);
    }

    static Result copy(List<Block> blocks) {
      return new Result(blocks, 0);
    }
  }
}
