package tessera.graph.layout;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.core.table.mail.MailStorage;
import tessera.core.table.mail.MessageBatches;
import tessera.core.table.mail.MessageSort;
import tessera.core.table.mail.SortedRuns;

/**
 * Sorts each vertex's edges by target and then weight, since they are loaded in an order that
 * depends on the cluster. The edges of one vertex may exceed the heap.
 */
final class EdgeOrder {
  /** Takes sorted edges: each a target, and then the bits of its weight if there are weights. */
  @FunctionalInterface
  interface Sink {
    void accept(long[] edges, int longs);
  }

  private final MailStorage storage;
  private final int stride;
  private final int maxLongs;
  private final Sink sink;
  private final MessageSort sort;
  private long[] row = {};
  private int length;
  private long source;

  /** The earlier edges of a source that has more than {@link #row} may hold. */
  private @Nullable SortedRuns spilled;

  EdgeOrder(MailStorage storage, boolean weighted, Sink sink) {
    this.storage = storage;
    this.sink = sink;
    stride = weighted ? 2 : 1;
    maxLongs = storage.sortLongs(stride);
    sort = new MessageSort(stride);
  }

  /** Adds more edges of the last source, or the first of another. */
  void add(long id, long[] targets, double[] weights, int from, int to) {
    if (id != source) {
      endRow();
      source = id;
    }
    int longs = (to - from) * stride;
    if (length > 0 && length + longs > maxLongs) {
      spill();
    }
    if (length + longs > row.length) {
      row = Arrays.copyOf(row, Math.max(length + longs, Math.min(maxLongs, 2 * row.length)));
    }
    if (stride == 1) {
      System.arraycopy(targets, from, row, length, longs);
    } else {
      for (int edge = from, at = length; edge < to; edge++) {
        row[at++] = targets[edge];
        row[at++] = Double.doubleToRawLongBits(weights[edge]);
      }
    }
    length += longs;
  }

  /** Passes on the last source's edges. */
  void endRow() {
    if (spilled == null) {
      sort.sort(row, 0, length);
      sink.accept(row, length);
      length = 0;
      return;
    }
    try (SortedRuns all = spill()) {
      MessageBatches merged = all.merged();
      for (int longs; (longs = merged.next()) > 0; ) {
        sink.accept(merged.messages(), longs);
      }
    }
    spilled = null;
  }

  private SortedRuns spill() {
    if (spilled == null) {
      spilled = new SortedRuns(storage, stride, () -> {});
    }
    sort.sort(row, 0, length);
    spilled.add(row, length);
    length = 0;
    return spilled;
  }
}
