package tessera.graph.view;

import tessera.engine.table.NumberTable;
import tessera.engine.table.dense.DensePartition;
import tessera.engine.table.primitive.Fold;
import tessera.graph.links.Wave;

/** Merges values that came along links into a table's pending version. */
record Arrivals(NumberTable table) implements Wave.Destination {
  @Override
  public void mergeEach(int partition, int[] pages, int first, long[] values, int count) {
    DensePartition dense = table.dense(partition);
    Fold fold = table.fold();

    synchronized (dense) {
      long[] pending = dense.pendingForAll();
      for (int i = 0; i < count; i++) {
        int page = pages[first + i];
        pending[page] = fold.apply(pending[page], values[i]);
      }
    }
  }

  @Override
  public void mergeAll(int partition, int[] pages, long value) {
    DensePartition dense = table.dense(partition);
    Fold fold = table.fold();
    synchronized (dense) {
      long[] pending = dense.pendingForAll();
      for (int page : pages) {
        pending[page] = fold.apply(pending[page], value);
      }
    }
  }
}
