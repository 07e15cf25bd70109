package tessera.graph.links.ids;

import java.util.Arrays;

/**
 * Counts ids, and gives each distinct one a cell: by its offset where ids are dense, and in a hash
 * table where they are not. Once the counting is over, callers keep in the cells what they like.
 */
public final class IdCounts {
  /** Set in the cell of an id that is present, though perhaps never counted. */
  private static final int MENTIONED = Integer.MIN_VALUE;

  private static final int MAX_CELLS = 1 << 30;

  private boolean dense;
  private long least;
  private int size;
  private int occupied;
  private int[] cells = new int[0];
  private long[] keys = new long[0];

  /** Empty counts for any ids. */
  public IdCounts() {
    reset(0, -1, 0);
  }

  /** Empties the counts for about so many ids, repeats included, within these bounds. */
  public void reset(long least, long most, long count) {
    this.least = least;
    dense = Long.compareUnsigned(most - least, Math.clamp(2 * count, 64, MAX_CELLS)) < 0;
    size =
        dense
            ? (int) (most - least) + 1
            : Integer.highestOneBit(Math.clamp(count / 4, 16, 1 << 16));
    occupied = 0;
    if (cells.length < size) {
      cells = new int[size];
    } else {
      Arrays.fill(cells, 0, size, 0);
    }
    if (!dense && keys.length < size) {
      keys = new long[size];
    }
  }

  public void count(long[] ids, int count) {
    if (dense) {
      for (int i = 0; i < count; i++) {
        cells[(int) (ids[i] - least)]++;
      }
    } else {
      reserve(count);
      for (int i = 0; i < count; i++) {
        cells[claim(ids[i])]++;
      }
    }
  }

  /** Makes the id present without counting it. */
  public void mention(long id) {
    if (dense) {
      cells[(int) (id - least)] |= MENTIONED;
    } else {
      reserve(1);
      cells[claim(id)] |= MENTIONED;
    }
  }

  public void mention(long[] ids, int count) {
    for (int i = 0; i < count; i++) {
      mention(ids[i]);
    }
  }

  /** The ids that are present, in unsigned order. Needs the cells as the counting left them. */
  public long[] ascending() {
    int present = 0;
    for (int cell = 0; cell < size; cell++) {
      present += isSet(cells[cell]);
    }
    long[] ids = new long[present];
    for (int cell = 0, next = 0; next < present; cell++) {
      ids[next] = dense ? least + cell : keys[cell];
      next += isSet(cells[cell]);
    }
    return dense ? ids : Bits.sortUnsigned(ids);
  }

  /** How often the id in this cell was counted. */
  public int countIn(int cell) {
    return cells[cell] & ~MENTIONED;
  }

  public int[] cells() {
    return cells;
  }

  /** What the cells of these ids hold. */
  public void lookUp(long[] ids, int count, int[] contents) {
    cellsOf(ids, count, contents);
    for (int i = 0; i < count; i++) {
      contents[i] = cells[contents[i]];
    }
  }

  /** The cells of ids that are present. */
  public void cellsOf(long[] ids, int count, int[] found) {
    if (dense) {
      for (int i = 0; i < count; i++) {
        found[i] = (int) (ids[i] - least);
      }
    } else {
      for (int i = 0; i < count; i++) {
        found[i] = find(ids[i]);
      }
    }
  }

  private static int isSet(int cell) {
    return (cell | -cell) >>> 31;
  }

  private int home(long id) {
    // Not the multiplier that pages are sampled by, which would crowd a sample into a few cells.
    long hash = (id ^ (id >>> 32)) * 0xd6e8feb86659fd93L;
    return (int) (hash >>> Long.numberOfLeadingZeros(size - 1L));
  }

  /** No empty cell, whose key is stale, lies between an id's home and its cell. */
  private int find(long id) {
    int home = home(id);
    int cell = home;
    while (keys[cell] != id) {
      cell = (cell + 1) & (size - 1);
      if (cell == home) {
        throw new IllegalStateException("page " + Long.toUnsignedString(id) + " was never counted");
      }
    }
    return cell;
  }

  /** The id's cell, which the caller must leave other than 0. */
  private int claim(long id) {
    for (int cell = home(id); ; cell = (cell + 1) & (size - 1)) {
      if (cells[cell] == 0) {
        keys[cell] = id;
        occupied++;
        return cell;
      } else if (keys[cell] == id) {
        return cell;
      }
    }
  }

  private void reserve(int more) {
    while (2L * (occupied + more) > size) {
      int[] oldCells = cells;
      long[] oldKeys = keys;
      int oldSize = size;
      size = Math.multiplyExact(size, 2);
      cells = new int[size];
      keys = new long[size];
      occupied = 0;
      for (int cell = 0; cell < oldSize; cell++) {
        if (oldCells[cell] != 0) {
          cells[claim(oldKeys[cell])] = oldCells[cell];
        }
      }
    }
  }
}
