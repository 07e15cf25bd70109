package tessera.core.table.log;

import java.util.Arrays;
import tessera.core.table.primitive.LongList;
import tessera.internal.ByteSink;

/** Adds records to a {@link Run}, in the order of their keys. */
final class RunWriter {
  /** A block grows, up to this many times its usual size, until it has few bytes of index a key. */
  private static final int MAX_BLOCK_FACTOR = 8;

  private static final int RECORDS_PER_INDEX_BYTE = 2;

  private final Run run;
  private final boolean filtered;
  private final int blockBytes;
  private final int pieceBytes;

  /** What the run's file lacks: some whole blocks, and the open one. */
  private final ByteSink unwritten = new ByteSink(0);

  private int blockAt;
  private int blockRecords;
  private int lastRecordAt;

  // Of the open piece.
  private final LongList hashes = new LongList();
  private final LongList blockEnds = new LongList();
  private final LongList checksums = new LongList();
  private final LongList limitEnds = new LongList();
  private final ByteSink limits = new ByteSink(0);
  private int records;
  private int closedBytes;

  /** Only in a filtered run can keys be looked up, and it has each once. */
  RunWriter(Run run, TableMemory memory, boolean filtered) {
    this.run = run;
    this.filtered = filtered;
    blockBytes = memory.blockBytes();
    pieceBytes = memory.pieceBytes();
  }

  /** Copies a record. */
  void add(byte[] bytes, int at) {
    begin(bytes, LogRecord.keyAt(bytes, at), LogRecord.keyLength(bytes, at));
    unwritten.write(bytes, at, LogRecord.size(bytes, at));
  }

  void add(int state, byte[] key, int keyAt, int keyLength, byte[] value, int at, int length) {
    begin(key, keyAt, keyLength);
    LogRecord.write(unwritten, state, key, keyAt, keyLength, value, at, length);
  }

  /** Sets {@link LogRecord#UNCHANGED} in the record that was just added. */
  void markUnchanged() {
    unwritten.array()[lastRecordAt] |= LogRecord.UNCHANGED;
  }

  private void begin(byte[] key, int at, int length) {
    if (filtered
        && blockRecords > 0
        && LogRecord.compareKey(unwritten.array(), lastRecordAt, key, at, length) >= 0) {
      throw new IllegalStateException("the keys of a sorted run do not ascend");
    }
    var _ = endsPieceBefore(key, at, length);
    if (filtered) {
      hashes.add(LogMap.hash(key, at, length));
    }
    lastRecordAt = unwritten.length();
    blockRecords++;
    records++;
  }

  /**
   * Ends the open block, and perhaps the piece, if they are full and this key comes next. After a
   * piece has ended, another writer may go on with the run.
   */
  boolean endsPieceBefore(byte[] key, int at, int length) {
    int bytes = unwritten.length() - blockAt;
    if (bytes < blockBytes) {
      return false;
    }
    byte[] block = unwritten.array();
    int last = LogRecord.keyAt(block, lastRecordAt);
    int lastEnd = last + LogRecord.keyLength(block, lastRecordAt);
    int limitLength =
        filtered ? 1 + Arrays.mismatch(block, last, lastEnd, key, at, at + length) : 1;
    if (blockRecords / RECORDS_PER_INDEX_BYTE < PieceIndex.BYTES_PER_BLOCK + limitLength
        && bytes < MAX_BLOCK_FACTOR * blockBytes) {
      return false;
    }
    // Where nothing is looked up, any limit will do that is not empty.
    limits.write(filtered ? key : block, filtered ? at : 0, limitLength);
    endBlock();
    if (closedBytes < pieceBytes) {
      return false;
    }
    endPiece();
    return true;
  }

  /** Completes the run. */
  void finish() {
    endBlock();
    endPiece();
  }

  private void endBlock() {
    int bytes = unwritten.length() - blockAt;
    closedBytes += bytes;
    blockEnds.add(closedBytes);
    checksums.add(PieceIndex.checksum(unwritten.array(), blockAt, bytes));
    limitEnds.add(limits.length());
    blockAt = unwritten.length();
    blockRecords = 0;
    if (blockAt >= Run.CHUNK_BYTES) {
      flush();
    }
  }

  private void flush() {
    run.append(unwritten.array(), unwritten.length());
    unwritten.truncate(0);
    blockAt = 0;
  }

  private void endPiece() {
    flush();
    run.add(
        new PieceIndex(
            run.firstAge,
            run.lastAge,
            records,
            take(blockEnds),
            take(checksums),
            take(limitEnds),
            limits.toArray(),
            KeyFilter.of(hashes)));
    limits.truncate(0);
    hashes.clear();
    records = 0;
    closedBytes = 0;
  }

  private static int[] take(LongList list) {
    int[] taken = new int[list.size()];
    Arrays.setAll(taken, i -> (int) list.get(i));
    list.clear();
    return taken;
  }
}
