package tessera.graph.build;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tessera.graph.buffer.EdgeBuffer;
import tessera.graph.buffer.PackedEdges;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Boundaries;
import tessera.graph.layout.ExternalEdges;
import tessera.graph.layout.PopularTarget;

/**
 * A group's external edges, in buckets by target that are each about as large. In place of its
 * source, an edge has a <em>handle</em>: the source's block, times 2^16, plus its slot. The blocks
 * of hubs come first, and then one for each tile.
 */
final class TargetBuckets {
  /** Distributing among more than this costs more than sorting larger ones. */
  private static final int MOST_BUCKETS = 1024;

  /** A bucket has this fraction of the edges of a bucket of sources: more of them are distinct. */
  private static final int FRACTION = 3;

  /** A target is popular if at least one external edge in so many points at it. */
  private static final int POPULAR_ONE_IN = 128;

  private static final int POPULAR_HASH_BITS = 10;

  final Boundaries index;
  final List<EdgeBuffer> buckets;
  final long expectedEdges;

  /** The popular targets, from 1. */
  final long[] popularIds;

  /** A hash table without collisions: the number of a popular target, or 0. */
  private final byte[] popularByHash = new byte[1 << POPULAR_HASH_BITS];

  private final BuildContext context;
  private final long[] starts;

  /** Cuts buckets by a sorted sample of the targets of about so many edges. */
  TargetBuckets(BuildContext context, long[] sample, long edges) {
    this.context = context;
    popularIds = choosePopular(context.sendsAlong() ? sample : new long[0]);
    long[] others = Arrays.stream(sample).filter(id -> popularNumber(id) == 0).toArray();
    expectedEdges = edges * others.length / Math.max(1, sample.length);
    long wanted = Math.ceilDiv(expectedEdges * FRACTION, context.sizes().bucketEdges());
    int count = Math.clamp(wanted, 1, MOST_BUCKETS);
    long least = context.partitioning().least();
    starts =
        IntStream.range(0, count)
            .mapToLong(i -> i == 0 ? least : others[(int) ((long) i * others.length / count)])
            .distinct()
            .toArray();
    index = new Boundaries(starts);
    buckets =
        Arrays.stream(starts)
            .mapToObj(_ -> new EdgeBuffer(context.pool(), context.weighs()))
            .toList();
  }

  static int handle(int block, int slot) {
    return Math.multiplyExact(block, 1 << Character.SIZE) | slot;
  }

  /** From 1 if the target is popular, and otherwise 0. It has no branch. */
  int popularNumber(long target) {
    int number = popularByHash[hash(target)];
    long difference = popularIds[number] ^ target;
    return number & ~(int) ((difference | -difference) >> 63);
  }

  void add(int bucket, PackedEdges batch) {
    buckets.get(bucket).add(batch);
  }

  long least(int bucket) {
    return starts[bucket];
  }

  long most(int bucket) {
    return bucket + 1 < starts.length ? starts[bucket + 1] - 1 : context.partitioning().most();
  }

  private long[] choosePopular(long[] sample) {
    LongStream.Builder ids = LongStream.builder().add(0);
    int number = 0;
    for (PopularTarget each :
        PopularTarget.among(sample, sample.length, ExternalEdges.MAX_POPULAR)) {
      if (each.edges() * POPULAR_ONE_IN >= sample.length && popularByHash[hash(each.id())] == 0) {
        popularByHash[hash(each.id())] = (byte) ++number;
        ids.add(each.id());
      }
    }
    return ids.build().toArray();
  }

  private static int hash(long id) {
    return (int) (id * Bits.GOLDEN >>> (Long.SIZE - POPULAR_HASH_BITS));
  }
}
