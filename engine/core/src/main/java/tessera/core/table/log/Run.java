package tessera.core.table.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.step.Aborted;
import tessera.core.table.partition.SavedBytes;
import tessera.protocol.Failure;
import tessera.protocol.WireException;

/**
 * {@link LogRecord}s in the unsigned order of their keys' bytes, in a temporary file. They lie in
 * checksummed blocks, and those in <em>pieces</em> of a few megabytes. A piece never changes, and
 * is saved as one segment. A run is complete once it has its last piece, and from then on any
 * number of threads may read it.
 *
 * <p>A restored piece may at first be only <em>opened</em>: its index is here, and its blocks are
 * read from the checkpoint's holders until a task has copied them to the file.
 *
 * <p>Each run that a partition writes has the next <em>age</em>. One that is merged from others has
 * the range of their ages. While it grows, it has their keys below its last limit. That is their
 * <em>floor</em>, and they drop the pieces that lie under it.
 */
final class Run {
  /** How much is read or written at once when a run is gone through in order. */
  static final int CHUNK_BYTES = 64 << 10;

  private static final long NOT_HERE = -1;

  final long firstAge;
  final long lastAge;
  final List<Piece> pieces = new ArrayList<>();

  private final TableMemory memory;
  private final RunFiles.Kind kind;

  /** From its first bytes on. */
  private volatile RunFiles.@Nullable Shared shared;

  /** Its maker, and each snapshot that has yet to be written. */
  private final AtomicInteger users = new AtomicInteger(1);

  private final AtomicInteger uncopiedPieces = new AtomicInteger();

  /** Where the blocks of the next piece begin, once some have been appended. */
  private long nextPosition = NOT_HERE;

  private long records;
  private long blockBytes;
  private long indexBytes;
  private int largestBlockBytes;
  private byte[] floor = RecordCursor.NO_BYTES;

  Run(TableMemory memory, RunFiles.Kind kind, long firstAge, long lastAge) {
    this.memory = memory;
    this.firstAge = firstAge;
    this.lastAge = lastAge;
    this.kind = kind;
  }

  long records() {
    return records;
  }

  long blockBytes() {
    return blockBytes;
  }

  /** What it takes of the heap. */
  long indexBytes() {
    return indexBytes;
  }

  static int largestBlockOf(List<Run> runs) {
    int bytes = 0;
    for (Run run : runs) {
      bytes = Math.max(bytes, run.largestBlockBytes);
    }
    return bytes;
  }

  /** It has no keys that are less than this, whatever its first piece holds. */
  byte[] floor() {
    return floor;
  }

  boolean isBelowFloor(byte[] key, int at, int length) {
    return Arrays.compareUnsigned(key, at, at + length, floor, 0, floor.length) < 0;
  }

  /** A merged run has taken over its keys below this one. Its file shrinks only when it goes. */
  void raiseFloor(byte[] key) {
    floor = key;
    List<Piece> passed = pieces.subList(0, pieceOf(key, 0, key.length));
    passed.forEach(piece -> count(piece.index, -1));
    passed.clear();
  }

  boolean isComplete() {
    return !pieces.isEmpty() && pieces.getLast().index.endsRun();
  }

  /** Whether it is, or is being, merged from that one. */
  boolean covers(Run other) {
    return firstAge <= other.firstAge && other.lastAge <= lastAge;
  }

  boolean readsInPlace() {
    return uncopiedPieces.get() > 0;
  }

  /** One of the segments that it was opened from, while it reads some in place. */
  Optional<SavedBytes> source() {
    return readsInPlace()
        ? pieces.stream().map(piece -> piece.saved).filter(Objects::nonNull).findFirst()
        : Optional.empty();
  }

  /** Writes blocks of the next piece. No piece may be being copied meanwhile. */
  void append(byte[] blocks, int length) {
    long position = write(blocks, length);
    nextPosition = nextPosition == NOT_HERE ? position : nextPosition;
  }

  private long write(byte[] blocks, int length) {
    return file().append(blocks, length);
  }

  /** Only the one thread that writes may be the first to call it. */
  private RunFiles.Shared file() {
    RunFiles.Shared file = shared;
    if (file == null) {
      file = memory.runFiles().beginRun(kind);
      shared = file;
    }
    return file;
  }

  /** Ends the piece whose blocks have been appended. */
  void add(PieceIndex index) {
    add(new Piece(index, Math.max(0, nextPosition), null));
    nextPosition = NOT_HERE;
    if (index.endsRun() && !readsInPlace()) {
      file().endRun(memory.sharedFileBytes());
    }
  }

  private void add(Piece piece) {
    pieces.add(piece);
    count(piece.index, 1);
    for (int block = 0; block < piece.index.blocks(); block++) {
      largestBlockBytes =
          Math.max(largestBlockBytes, piece.index.startOf(block + 1) - piece.index.startOf(block));
    }
  }

  private void count(PieceIndex index, long sign) {
    records += sign * index.records();
    blockBytes += sign * index.blockBytes();
    indexBytes += sign * index.bytes();
  }

  /** Adds a saved piece without reading its blocks, which end its segment. */
  void open(PieceIndex index, SavedBytes segment) {
    if (SegmentHead.PREFIX_BYTES + index.bytes() + index.blockBytes() != segment.length()) {
      throw new WireException("a piece of a sorted run has the wrong length");
    }
    uncopiedPieces.incrementAndGet();
    add(new Piece(index, NOT_HERE, segment));
  }

  /** Adds a saved piece, given its index and the rest of its segment. */
  void restore(PieceIndex index, InputStream blocks) throws IOException {
    byte[] chunk = new byte[Math.min(CHUNK_BYTES, index.blockBytes())];
    for (int left = index.blockBytes(); left > 0; left -= chunk.length) {
      int length = Math.min(left, chunk.length);
      if (blocks.readNBytes(chunk, 0, length) < length) {
        throw new WireException("a piece of a sorted run was cut short");
      }
      append(chunk, length);
    }
    add(index);
  }

  /** The piece that would have a key, or else the last. */
  int pieceOf(byte[] key, int at, int length) {
    int low = 0;
    for (int high = pieces.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      PieceIndex index = pieces.get(middle).index;
      if (index.isBelowLimit(index.blocks() - 1, key, at, length)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Adds a user, unless the file has been deleted. */
  boolean retain() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  /** The last user deletes the file. Callable from any thread. */
  void release() {
    if (users.decrementAndGet() == 0) {
      Optional.ofNullable(shared).ifPresent(RunFiles.Shared::release);
    }
  }

  /** Some consecutive blocks of the run. */
  final class Piece {
    final PieceIndex index;
    private final @Nullable SavedBytes saved;
    private volatile long position;

    private Piece(PieceIndex index, long position, @Nullable SavedBytes saved) {
      this.index = index;
      this.position = position;
      this.saved = saved;
    }

    Run run() {
      return Run.this;
    }

    /** Returns an array that begins with these blocks: the buffer, unless that is too short. */
    byte[] read(int first, int end, byte[] buffer) {
      int length = index.startOf(end) - index.startOf(first);
      if (position == NOT_HERE && saved != null) {
        return saved.read(
            saved.length() - index.blockBytes() + index.startOf(first),
            length,
            blocks -> index.matches(first, end, blocks));
      }
      byte[] into = buffer.length < length ? new byte[length] : buffer;
      LocalFile file = file().file;
      file.readUnchecked(position + index.startOf(first), into, length);
      if (!index.matches(first, end, into)) {
        throw file.damaged();
      }
      return into;
    }

    /** Copies an opened piece to the file, unless its run has been dropped. One at a time. */
    void copy() {
      if (!retain()) {
        return;
      }
      try {
        byte[] blocks = read(0, index.blocks(), RecordCursor.NO_BYTES);
        position = write(blocks, blocks.length);
        if (uncopiedPieces.get() == 1 && isComplete()) {
          file().endRun(memory.sharedFileBytes());
        }
        uncopiedPieces.decrementAndGet();
      } finally {
        release();
      }
    }

    /** Writes it as a segment. */
    void save(OutputStream out) throws IOException {
      index.write(out);
      byte[] buffer = {};
      for (int first = 0, end; first < index.blocks(); first = end) {
        end = index.endOfBlocks(first, CHUNK_BYTES);
        // The writer of an ended epoch may still be running.
        if (!retain()) {
          throw new Aborted();
        }
        try {
          buffer = read(first, end, buffer);
        } catch (LocalFile.DiskException e) {
          // As an I/O error it would be taken for a holder's, and the write repeated for ever.
          throw new Failure.At("saving a table", e);
        } finally {
          release();
        }
        out.write(buffer, 0, index.startOf(end) - index.startOf(first));
      }
    }
  }
}
