package tessera.jobs.input;

import java.util.Arrays;
import tessera.api.DoubleTable;
import tessera.graph.Graph;

/**
 * Sends values to those of their ids that are pages, which it asks many at a time. The table is on
 * the graph's vertices, lasts for a round, and was {@linkplain #mark marked} in the round before.
 */
public final class PageValues {
  private static final double IS_PAGE = 1;
  private static final int BATCH = 1 << 14;

  private final DoubleTable.View table;
  private final long[] ids = new long[BATCH];
  private final double[] values = new double[BATCH];
  private int count;

  public PageValues(DoubleTable.View table) {
    this.table = table;
  }

  public static void mark(Graph.View pages, DoubleTable table) {
    pages.forEachVertex(page -> page.update(table, IS_PAGE));
  }

  public void add(long id, double value) {
    ids[count] = id;
    values[count++] = value;
    if (count == BATCH) {
      flush();
    }
  }

  public void flush() {
    double[] marks = table.fetch(Arrays.copyOf(ids, count)).await();
    for (int at = 0; at < count; at++) {
      if (marks[at] == IS_PAGE) {
        table.update(ids[at], values[at]);
      }
    }
    count = 0;
  }
}
