package tessera.graph.build;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tessera.core.step.TaskThread;
import tessera.graph.buffer.Distributor;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.buffer.PackedEdges;
import tessera.graph.ids.Boundaries;
import tessera.graph.ids.PackedIds;
import tessera.graph.rows.PartitionRows;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;

/** The edges and listed vertices that the shuffle brings to one partition. */
public final class Inbox {
  private final int partition;
  private final List<EdgeBuffer> buckets = new ArrayList<>();
  private final List<PackedIds> listed = new ArrayList<>();

  private Inbox(int partition) {
    this.partition = partition;
  }

  /** Packs sorted rows, in buckets that each make one block. */
  static Inbox of(PartitionRows rows, BuildContext context, TaskThread thread) throws IOException {
    Inbox inbox = new Inbox(rows.partition());
    boolean weighted = context.input().weighted();
    EdgeBatch edges = new EdgeBatch();
    PackedEdges packed = PackedEdges.blank(weighted);
    Runnable flush =
        () -> {
          if (edges.count > 0) {
            packed.pack(edges.sources, edges.targets, edges.weights, 0, edges.count);
            inbox.buckets.getLast().add(packed);
            edges.count = 0;
          }
        };
    int sources = 0;
    long last = 0;
    for (RowCursor cursor = rows.open(thread); cursor.next(); ) {
      RowBatch batch = cursor.batch();
      long[] empty = new long[batch.rows];
      int emptyCount = 0;
      for (int row = 0; row < batch.rows; row++) {
        if (batch.starts[row] == batch.starts[row + 1]) {
          empty[emptyCount++] = batch.sources[row];
          continue;
        }
        if (inbox.buckets.isEmpty()
            || (batch.sources[row] != last
                && (++sources >= context.sizes().blockVertices()
                    || inbox.buckets.getLast().edges() >= context.sizes().bucketEdges()))) {
          flush.run();
          inbox.buckets.add(new EdgeBuffer(context.pool(), weighted));
          sources = 0;
        }
        last = batch.sources[row];
        for (int edge = batch.starts[row]; edge < batch.starts[row + 1]; edge++) {
          edges.sources[edges.count] = last;
          edges.targets[edges.count] = batch.targets[edge];
          edges.weights[edges.count] =
              weighted ? Double.doubleToRawLongBits(batch.weights[edge]) : 0;
          if (++edges.count == EdgeBatch.CAPACITY) {
            flush.run();
          }
        }
      }
      if (emptyCount > 0) {
        inbox.listed.add(PackedIds.of(empty, 0, emptyCount));
      }
    }
    flush.run();
    return inbox;
  }

  int partition() {
    return partition;
  }

  List<EdgeBuffer> buckets(TaskThread thread) {
    return buckets;
  }

  List<PackedIds> drainListed(TaskThread thread) {
    return listed;
  }

  /** Moves edges into the buckets of their sources. */
  static void distribute(
      EdgeBuffer edges,
      Boundaries index,
      List<EdgeBuffer> buckets,
      boolean weighted,
      TaskThread thread) {
    if (edges.edges() == 0) {
      return;
    }
    Distributor distributor = new Distributor(index, weighted, edges.edges());
    Distributor.Output output = (bucket, packed) -> buckets.get(bucket).add(packed);
    EdgeBatch batch = new EdgeBatch();
    edges.drain(
        thread,
        packed -> {
          packed.unpack(batch);
          distributor.add(batch, batch.sources, output);
        });
    distributor.flush(output);
  }
}
