package tessera.graph.leiden;

import tessera.api.LongTable;
import tessera.api.Merge;
import tessera.api.Partition;
import tessera.api.PendingRead;
import tessera.api.Tables;
import tessera.graph.Graph;

/**
 * A division of a level's vertices into sets, each of which has the id of some vertex as its label.
 *
 * @param offsets each vertex's label less its own id, so that all start alone
 * @param volumes by label
 */
record Labelling(LongTable offsets, LongTable volumes) {
  static Labelling declare(Tables tables, String name, Graph graph) {
    return new Labelling(
        tables.longs(name + "-offsets", graph.vertices(), Merge.sum()),
        tables.longs(name + "-volumes", graph.vertices(), Merge.sum()));
  }

  void clear(Partition partition) {
    partition.clear(offsets);
    partition.clear(volumes);
  }

  /** Gives a vertex its first label. */
  void place(Partition partition, long vertex, long volume, long label) {
    if (label != vertex) {
      partition.of(offsets).update(vertex, label - vertex);
    }
    partition.of(volumes).update(label, volume);
  }

  /** Gives some vertices other labels, and returns how many of those differ. */
  int move(Partition partition, Rows rows, long[] from, long[] to) {
    LongTable.View ofVertices = partition.of(offsets);
    LongTable.View ofLabels = partition.of(volumes);
    int moved = 0;
    for (int row = 0; row < from.length; row++) {
      if (from[row] != to[row]) {
        ofVertices.update(rows.ids[row], to[row] - from[row]);
        ofLabels.update(from[row], -rows.volumes[row]);
        ofLabels.update(to[row], rows.volumes[row]);
        moved++;
      }
    }
    return moved;
  }

  /** Starts to read the labels of some vertices. The array must not change meanwhile. */
  PendingRead<long[]> fetch(Partition partition, long[] vertices) {
    PendingRead<long[]> read = partition.of(offsets).fetch(vertices);
    return () -> {
      long[] labels = read.await();
      for (int i = 0; i < labels.length; i++) {
        labels[i] += vertices[i];
      }
      return labels;
    };
  }
}
