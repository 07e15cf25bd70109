package tessera.protocol.rows;

import java.util.List;
import java.util.PriorityQueue;

/** The rows with the greatest values among those that were offered. */
public final class TopRows {
  private final int count;
  private final PriorityQueue<EncodedRow> lastFirst =
      new PriorityQueue<>((one, other) -> EncodedRow.compareForTop(other, one));

  public TopRows(int count) {
    this.count = count;
  }

  public void offer(EncodedRow row) {
    if (lastFirst.size() < count) {
      lastFirst.add(row.copy());
    } else if (count > 0 && EncodedRow.compareForTop(row, lastFirst.element()) < 0) {
      lastFirst.remove();
      lastFirst.add(row.copy());
    }
  }

  /** The greatest first. */
  public List<EncodedRow> rows() {
    return lastFirst.stream().sorted(EncodedRow::compareForTop).toList();
  }
}
