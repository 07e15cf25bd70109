package tessera.graph.rows;

import java.io.IOException;
import java.util.OptionalLong;

/** Merges older and newer rows. A source that has newer rows loses its older ones. */
final class RowOverlay implements RowCursor {
  /** A position in one of the two streams. */
  private static final class Side {
    final RowCursor cursor;
    int row;
    int end;
    boolean ended;

    Side(RowCursor cursor) {
      this.cursor = cursor;
    }

    boolean hasRow() throws IOException {
      if (row == end && !ended) {
        ended = !cursor.next();
        row = 0;
        end = ended ? 0 : cursor.batch().rows;
      }
      return !ended;
    }

    long source() {
      return cursor.batch().sources[row];
    }
  }

  private final Side older;
  private final Side newer;
  private final boolean removes;
  private final RowBatch batch;
  private final int batchSize;

  private long unmatched;

  /** The newer source that was last matched or counted. It may have several rows. */
  private OptionalLong lastSeen = OptionalLong.empty();

  /** If {@code removes} is set, the newer rows are left out as well. */
  RowOverlay(RowCursor older, RowCursor newer, boolean removes, boolean weighted, int batchSize) {
    this.batchSize = batchSize;
    batch = new RowBatch(weighted);
    this.older = new Side(older);
    this.newer = new Side(newer);
    this.removes = removes;
  }

  @Override
  public boolean next() throws IOException {
    batch.clear();
    while (batch.size() < batchSize) {
      boolean hasOlder = older.hasRow();
      boolean hasNewer = newer.hasRow();
      if (!hasOlder && !hasNewer) {
        break;
      }
      int order =
          !hasNewer ? -1 : !hasOlder ? 1 : Long.compareUnsigned(older.source(), newer.source());
      if (order == 0) {
        if (removes) {
          lastSeen = OptionalLong.of(older.source());
        }
        older.row++;
      } else if (order < 0) {
        advance(older, newer, true);
      } else {
        advance(newer, older, !removes);
      }
    }
    return batch.rows > 0;
  }

  @Override
  public RowBatch batch() {
    return batch;
  }

  /** How many distinct ids to be removed had no older row, so far. */
  long unmatched() {
    return unmatched;
  }

  /** Passes the rows of one side's batch that lie below the other side's next source. */
  private void advance(Side side, Side other, boolean keep) {
    RowBatch rows = side.cursor.batch();
    int end = other.ended ? side.end : rows.firstRowAbove(other.source() - 1, side.row);
    if (keep) {
      batch.addRows(rows, side.row, end);
    } else {
      for (int row = side.row; row < end; row++) {
        OptionalLong source = OptionalLong.of(rows.sources[row]);
        unmatched += source.equals(lastSeen) ? 0 : 1;
        lastSeen = source;
      }
    }
    side.row = end;
  }
}
