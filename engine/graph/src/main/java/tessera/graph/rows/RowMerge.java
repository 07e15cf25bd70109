package tessera.graph.rows;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tessera.core.step.TaskThread;

/**
 * Merges blocks into one ascending stream: the second phase of an external sort.
 *
 * <p>Blocks are decoded in small <em>pieces</em>, in the order of their first sources, a window at
 * a time. All rows up to the next piece are then radix-sorted together. With hundreds of runs that
 * costs less than a heap of rows. Rows outside an extent are left out.
 */
final class RowMerge implements RowCursor {
  static final Comparator<StoredBlock> ORDER =
      Comparator.comparing(StoredBlock::first, Long::compareUnsigned)
          .thenComparing(StoredBlock::last, Long::compareUnsigned);

  /** Each window visits every open piece, which must be worth it. */
  private static final int MIN_SIZE_PER_OPEN_PIECE = 64;

  /** What is counted as one unit of size, of a block that stays encoded. */
  private static final int BYTES_PER_UNIT = 32;

  private static final int OUTLINE_BYTES_PER_ROW = 20;

  /**
   * A block that has rows left to decode, up to {@code end}. The next has the source {@code next}.
   */
  private static final class Begun implements Comparable<Begun> {
    final BlockReader reader = new BlockReader();
    long @Nullable [] ids;
    int end;
    long next;

    @Override
    public int compareTo(Begun other) {
      return Long.compareUnsigned(next, other.next);
    }
  }

  /** Decoded rows, of which those from {@code taken} on are yet to be passed on. */
  private static final class Piece {
    final RowBatch rows;
    int taken;
    long next;

    Piece(boolean weighted) {
      rows = new RowBatch(weighted);
    }
  }

  /**
   * They take megabytes, and fresh memory is slow to touch, so they serve one merge after another.
   */
  static final class Buffers {
    private final RowBlocks codec = new RowBlocks();
    private final RowSorter sorter;
    private final Deque<Begun> spareReaders = new ArrayDeque<>();
    private final Deque<Piece> sparePieces = new ArrayDeque<>();
    private final RowBatch window;

    Buffers(boolean weighted) {
      window = new RowBatch(weighted);
      sorter = new RowSorter(weighted);
    }
  }

  private final List<StoredBlock> blocks;
  private final Map<StoredBlock, long[]> ids;
  private final Extent wanted;
  private final RowLimits limits;
  private final TaskThread thread;
  private final Buffers buffers;
  private final Queue<Begun> begun = new PriorityQueue<>();
  private final List<Piece> open = new ArrayList<>();
  private RowBatch batch;
  private int nextBlock;

  /**
   * The blocks are in {@link #ORDER}. The buffers are in use until the stream ends.
   *
   * @param ids for each block whose rows have positions in place of ids, the ascending ids. All its
   *     rows must be wanted, and its first and last source be given as ids
   */
  RowMerge(
      List<StoredBlock> blocks,
      Map<StoredBlock, long[]> ids,
      Extent wanted,
      RowLimits limits,
      Buffers buffers,
      TaskThread thread) {
    this.blocks = blocks;
    this.ids = ids;
    this.wanted = wanted;
    this.limits = limits;
    this.buffers = buffers;
    this.thread = thread;
    batch = buffers.window;
  }

  /** What a merge holds of a block that it has begun, in the unit of {@link RowBatch#size}. */
  static int heldSize(StoredBlock block, RowLimits limits) {
    int encoded = block.bytes().length() + OUTLINE_BYTES_PER_ROW * block.rows();
    return isOnePiece(block, limits)
        ? block.size()
        : Math.min(block.size(), limits.pieceSize() + encoded / BYTES_PER_UNIT);
  }

  /** The outline of short rows takes about as much as the rows, so little would stay encoded. */
  private static boolean isOnePiece(StoredBlock block, RowLimits limits) {
    return RowSorter.areShort(block.rows(), block.edges()) && block.size() <= limits.blockSize();
  }

  /** The most that a merge holds at once of these blocks, which are in {@link #ORDER}. */
  static long overlap(List<StoredBlock> blocks, RowLimits limits) {
    Queue<StoredBlock> open =
        new PriorityQueue<>(Comparator.comparing(StoredBlock::last, Long::compareUnsigned));
    long size = 0;
    long greatest = 0;
    for (StoredBlock block : blocks) {
      while (!open.isEmpty() && Long.compareUnsigned(open.peek().last(), block.first()) <= 0) {
        size -= heldSize(open.remove(), limits);
      }
      open.add(block);
      size += heldSize(block, limits);
      greatest = Math.max(greatest, size);
    }
    return greatest;
  }

  @Override
  public boolean next() {
    RowBatch window = buffers.window;
    window.clear();
    while (window.rows == 0 && hasUnread()) {
      thread.checkAborted();
      int windowSize = limits.windowSize();
      int maxSize =
          Math.clamp((long) MIN_SIZE_PER_OPEN_PIECE * open.size(), windowSize, 4 * windowSize);
      for (int size = 0; size < maxSize && hasUnread(); ) {
        size += blockIsNext() ? begin(blocks.get(nextBlock++)) : decode(begun.remove());
      }
      batch = takeUpTo(firstUnread()) ? window : buffers.sorter.sort(window);
    }
    return window.rows > 0;
  }

  @Override
  public RowBatch batch() {
    return batch;
  }

  private boolean hasUnread() {
    return nextBlock < blocks.size() || !begun.isEmpty();
  }

  private boolean blockIsNext() {
    return nextBlock < blocks.size()
        && (begun.isEmpty()
            || Long.compareUnsigned(blocks.get(nextBlock).first(), begun.element().next) < 0);
  }

  /** No source that has not been decoded is lower. At the end, the highest id. */
  private long firstUnread() {
    if (blockIsNext()) {
      return blocks.get(nextBlock).first();
    }
    return begun.isEmpty() ? -1 : begun.element().next;
  }

  /** Returns the size of its first piece. */
  private int begin(StoredBlock stored) {
    long[] byPosition = ids.isEmpty() ? null : ids.get(stored);
    if (isOnePiece(stored, limits)) {
      Piece piece = sparePiece();
      RowBatch rows = piece.rows;
      stored.read(buffers.codec, rows);
      rows.rows = rows.firstRowAbove(wanted.last(), 0);
      return open(piece, rows.firstRowFrom(wanted.first()), byPosition);
    }
    Begun block = buffers.spareReaders.isEmpty() ? new Begun() : buffers.spareReaders.pop();
    BlockReader reader = block.reader;
    reader.open(stored.bytes(), buffers.codec);
    int first = reader.outline.firstRowFrom(wanted.first());
    block.end = reader.outline.firstRowAbove(wanted.last(), first);
    if (first == block.end) {
      buffers.spareReaders.push(block);
      return 0;
    }
    reader.skipTowards(first);
    if (reader.row() < first) {
      // The window is empty until all its pieces are open.
      reader.read(first, buffers.codec, buffers.window);
      buffers.window.clear();
    }
    block.ids = byPosition;
    return decode(block);
  }

  /** Opens a block's next piece, and returns its size. */
  private int decode(Begun block) {
    BlockReader reader = block.reader;
    Piece piece = sparePiece();
    reader.read(reader.endWithin(limits.pieceSize(), block.end), buffers.codec, piece.rows);
    long[] byPosition = block.ids;
    if (reader.row() < block.end) {
      long next = reader.outline.sources[reader.row()];
      block.next = byPosition == null ? next : byPosition[(int) next];
      begun.add(block);
    } else {
      block.ids = null;
      buffers.spareReaders.push(block);
    }
    return open(piece, 0, byPosition);
  }

  private Piece sparePiece() {
    return buffers.sparePieces.isEmpty() ? new Piece(batch.weighted) : buffers.sparePieces.pop();
  }

  /** Takes decoded rows from one on, and returns their size. */
  private int open(Piece piece, int firstRow, long @Nullable [] byPosition) {
    RowBatch rows = piece.rows;
    if (firstRow == rows.rows) {
      recycle(piece);
      return 0;
    }
    if (byPosition != null) {
      replace(rows.sources, rows.rows, byPosition);
      replace(rows.targets, rows.edges(), byPosition);
    }
    piece.taken = firstRow;
    piece.next = rows.sources[firstRow];
    open.add(piece);
    return rows.size();
  }

  private static void replace(long[] positions, int count, long[] ids) {
    for (int i = 0; i < count; i++) {
      positions[i] = ids[(int) positions[i]];
    }
  }

  /** Moves rows to the window, and says whether they ascend there. */
  private boolean takeUpTo(long source) {
    RowBatch window = buffers.window;
    boolean ascending = true;
    int kept = 0;
    for (int i = 0; i < open.size(); i++) {
      Piece piece = open.get(i);
      RowBatch rows = piece.rows;
      if (Long.compareUnsigned(piece.next, source) <= 0) {
        ascending &=
            window.rows == 0
                || Long.compareUnsigned(window.sources[window.rows - 1], piece.next) <= 0;
        int end = rows.firstRowAbove(source, piece.taken);
        window.addRows(rows, piece.taken, end);
        if (end == rows.rows) {
          recycle(piece);
          continue;
        }
        piece.taken = end;
        piece.next = rows.sources[end];
      }
      open.set(kept++, piece);
    }
    open.subList(kept, open.size()).clear();
    return ascending;
  }

  /** Otherwise each piece would in time grow to the longest row. */
  private void recycle(Piece piece) {
    if (piece.rows.targets.length <= 2 * limits.blockSize()) {
      buffers.sparePieces.push(piece);
    }
  }
}
