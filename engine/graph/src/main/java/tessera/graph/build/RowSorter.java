package tessera.graph.build;

import java.util.Arrays;
import tessera.graph.ids.IdCounts;
import tessera.graph.layout.CharArena;
import tessera.graph.layout.GroupedRows;

/**
 * Sorts edges by target into compressed sparse rows, from which it makes {@link GroupedRows}. A
 * caller that has counted the targets says what to {@link #expect}, and has edges {@link #place}d
 * at once. Any other {@link #append}s edges, and sorts them afterwards.
 */
final class RowSorter {
  private final boolean weighted;
  private final CharArena arena;
  private int[] starts = new int[0];
  private char[] slots = new char[0];
  private double[] weights = new double[0];

  private int appended;
  private char[] appendedRows = new char[0];
  private char[] appendedSlots = new char[0];
  private double[] appendedWeights = new double[0];

  RowSorter(boolean weighted, CharArena arena) {
    this.arena = arena;
    this.weighted = weighted;
  }

  /** Makes a row of each sorted target, and leaves in its cell where the row's next edge goes. */
  void expect(IdCounts targets, int rows) {
    reserveRows(rows);
    int[] values = targets.values();
    int[] cells = targets.cells();
    int next = 0;
    for (int row = 0; row < rows; row++) {
      starts[row] = next;
      next += values[cells[row]];
      values[cells[row]] = starts[row];
    }
    starts[rows] = next;
    reserveEdges(next);
  }

  /** Places a range of the internal edges, given the cursor and the slot that each cell holds. */
  void place(UnpackedEdges edges, int from, int to, int[] cursors, int[] slotOf) {
    char[] sorted = slots;
    int[] sources = edges.internalSources;
    int[] targets = edges.internalTargets;
    for (int i = from; i < to; i++) {
      int at = cursors[targets[i]]++;
      sorted[at] = (char) slotOf[sources[i]];
      if (weighted) {
        weights[at] = Double.longBitsToDouble(edges.internalWeights[i]);
      }
    }
  }

  /** Appends the edges at some positions of a batch, whose targets have these rows. */
  void append(int[] rows, int[] positions, int count, int[] slotOf, long[] bits) {
    if (appendedRows.length < appended + count) {
      appendedRows = Arrays.copyOf(appendedRows, 2 * (appended + count));
      appendedSlots = Arrays.copyOf(appendedSlots, appendedRows.length);
      appendedWeights = Arrays.copyOf(appendedWeights, weighted ? appendedRows.length : 0);
    }
    for (int i = 0; i < count; i++) {
      appendedRows[appended + i] = (char) rows[i];
      appendedSlots[appended + i] = (char) slotOf[positions[i]];
      if (weighted) {
        appendedWeights[appended + i] = Double.longBitsToDouble(bits[positions[i]]);
      }
    }
    appended += count;
  }

  int appended() {
    return appended;
  }

  void sortAppended(int rows) {
    sort(rows, appendedRows, appendedSlots, appendedWeights, 0, appended);
    appended = 0;
  }

  /** Sorts a range of edges that are given by column. */
  void sort(int rows, char[] rowOf, char[] slotOf, double[] weightOf, int from, int to) {
    reserveRows(rows);
    reserveEdges(to - from);
    int[] cursors = starts;
    Arrays.fill(cursors, 0, rows + 1, 0);
    for (int edge = from; edge < to; edge++) {
      cursors[rowOf[edge]]++;
    }
    for (int row = 0; row < rows; row++) {
      cursors[row + 1] += cursors[row];
    }
    // Each cursor goes from its row's end back to its start.
    for (int edge = from; edge < to; edge++) {
      int at = --cursors[rowOf[edge]];
      slots[at] = slotOf[edge];
      if (weighted) {
        weights[at] = weightOf[edge];
      }
    }
  }

  int length(int row) {
    return starts[row + 1] - starts[row];
  }

  GroupedRows group(int fromRow, int toRow) {
    return GroupedRows.of(starts, fromRow, toRow, slots, weighted ? weights : null, arena);
  }

  private void reserveRows(int rows) {
    if (starts.length <= rows) {
      starts = new int[rows + rows / 2 + 1];
    }
  }

  private void reserveEdges(int edges) {
    if (slots.length < edges) {
      slots = new char[edges + edges / 4];
      weights = new double[weighted ? slots.length : 0];
    }
  }
}
