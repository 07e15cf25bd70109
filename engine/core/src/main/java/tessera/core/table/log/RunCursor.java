package tessera.core.table.log;

import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Run} that has a piece: either all from its floor on, or single keys. It reads one
 * block at a time, and more at once while they are consecutive.
 */
final class RunCursor extends RecordCursor {
  private static final int NONE = -1;

  private final Run run;
  private int piece;
  private int block = NONE;

  // Places in the array: of the first record that has not been passed, and of the block's end.
  private int unread;
  private int end;

  // The blocks that are in the array.
  private Run.@Nullable Piece held;
  private int firstHeld;
  private int endHeld;

  /** Before the first record. */
  RunCursor(Run run) {
    this.run = run;
  }

  @Override
  boolean next() {
    if (block == NONE && run.floor().length > 0) {
      skipTo(run.floor());
    }
    while (unread == end) {
      if (block + 1 < index().blocks()) {
        open(piece, block + 1);
      } else if (piece + 1 < run.pieces.size()) {
        open(piece + 1, 0);
      } else {
        return false;
      }
    }
    at = unread;
    unread += LogRecord.size(bytes, at);
    return true;
  }

  /** Makes {@link #next} give the first record whose key is this or a greater one. */
  private void skipTo(byte[] key) {
    int wanted = run.pieceOf(key, 0, key.length);
    open(wanted, run.pieces.get(wanted).index.blockOf(key, 0, key.length));
    var _ = passSmaller(key, 0, key.length);
  }

  /**
   * Moves to the record of a key, if the run has one. The key must be greater than the last that
   * was looked for, unless the cursor has been {@linkplain #rewind rewound}.
   */
  boolean find(byte[] key, int keyAt, int length, long hash) {
    if (block == NONE || !index().isBelowLimit(block, key, keyAt, length)) {
      int wanted = run.pieceOf(key, keyAt, length);
      PieceIndex index = run.pieces.get(wanted).index;
      if (!KeyFilter.mayHave(index.filter(), hash) || run.isBelowFloor(key, keyAt, length)) {
        return false;
      }
      open(wanted, index.blockOf(key, keyAt, length));
    }
    return passSmaller(key, keyAt, length) && next();
  }

  void rewind() {
    block = NONE;
  }

  /** Returns whether the block has the key itself next. */
  private boolean passSmaller(byte[] key, int keyAt, int length) {
    for (; unread < end; unread += LogRecord.size(bytes, unread)) {
      int order = LogRecord.compareKey(bytes, unread, key, keyAt, length);
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }

  private PieceIndex index() {
    return run.pieces.get(piece).index;
  }

  private void open(int wantedPiece, int wantedBlock) {
    Run.Piece wanted = run.pieces.get(wantedPiece);
    PieceIndex index = wanted.index;
    if (!wanted.equals(held) || wantedBlock < firstHeld || wantedBlock >= endHeld) {
      boolean follows = wanted.equals(held) && wantedBlock == endHeld;
      long ahead = follows ? 2L * (index.startOf(endHeld) - index.startOf(firstHeld)) : 0;
      held = null;
      firstHeld = wantedBlock;
      endHeld = index.endOfBlocks(wantedBlock, (int) Math.min(ahead, Run.CHUNK_BYTES));
      bytes = wanted.read(firstHeld, endHeld, bytes);
      held = wanted;
    }
    piece = wantedPiece;
    block = wantedBlock;
    unread = index.startOf(block) - index.startOf(firstHeld);
    end = index.startOf(block + 1) - index.startOf(firstHeld);
  }
}
