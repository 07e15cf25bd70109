package tessera.graph.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.core.step.TaskThread;
import tessera.graph.buffer.ChunkPool;
import tessera.graph.buffer.Distributor;
import tessera.graph.buffer.EdgeBatch;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.buffer.PackedEdges;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Boundaries;
import tessera.graph.ids.PackedIds;

/** The edges and listed vertices that the shuffle brings to one partition. */
public final class Inbox {
  private final int partition;
  private final boolean weighted;
  private final Boundaries index;
  private final List<EdgeBuffer> buckets;

  /** Batches whose sources lie in several buckets. */
  private final EdgeBuffer mixed;

  private final EdgeBuffer listed;

  /** Makes a bucket for the sources from each of the starts. */
  public Inbox(int partition, long[] bucketStarts, ChunkPool pool, boolean weighted) {
    this.partition = partition;
    this.weighted = weighted;
    index = new Boundaries(bucketStarts);
    buckets = Arrays.stream(bucketStarts).mapToObj(_ -> new EdgeBuffer(pool, weighted)).toList();
    mixed = new EdgeBuffer(pool, weighted);
    listed = new EdgeBuffer(pool, weighted);
  }

  /** Callable from several threads at once. */
  public void add(PackedEdges batch, boolean verticesOnly) {
    int bucket = index.floor(batch.leastSource());
    boolean inOneBucket = bucket == index.floor(batch.mostSource());
    (verticesOnly ? listed : inOneBucket ? buckets.get(bucket) : mixed).add(batch);
  }

  int partition() {
    return partition;
  }

  /** Once all has arrived: puts every edge in its bucket, and returns those that have any. */
  List<EdgeBuffer> buckets(TaskThread thread) {
    distribute(mixed, index, buckets, weighted, thread);
    return buckets.stream().filter(bucket -> bucket.edges() > 0).toList();
  }

  /** The listed vertices, perhaps with repeats. */
  List<PackedIds> drainListed(TaskThread thread) {
    List<PackedIds> ids = new ArrayList<>();
    EdgeBatch batch = new EdgeBatch();
    listed.drain(
        thread,
        packed -> {
          packed.unpack(batch);
          Bits.sortUnsigned(batch.sources, batch.count);
          ids.add(PackedIds.of(batch.sources, 0, batch.count));
        });
    return ids;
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
