package tessera.graph.build;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Boundaries;
import tessera.graph.layout.KeyBlock;
import tessera.graph.layout.PopularTarget;
import tessera.graph.layout.ReadBuffers;
import tessera.graph.layout.Route;
import tessera.graph.layout.SourceBlock;

/**
 * A group's external edges in the temporary file, in buckets by target that are each about as
 * large. In place of its source, an edge has a <em>handle</em>: the source's block, times 2^16,
 * plus its slot. The blocks of hubs come first, and then one for each tile.
 *
 * <p>An edge is a few ints: its handle; its target's offset in the bucket, in two halves only if
 * some bucket is that wide; and the halves of its weight, if there are weights.
 */
final class TargetBuckets {
  /** Distributing among more than this costs more than sorting larger ones. */
  private static final int MAX_BUCKETS = 1024;

  /** A bucket aims at this fraction of the edges that can be sorted at once. */
  private static final int FRACTION = 3;

  /** A target is popular if at least one external edge in so many points at it. */
  private static final int POPULAR_ONE_IN = 128;

  private static final int MAX_POPULAR = SourceBlock.POPULAR_ROWS - 1;
  private static final int POPULAR_HASH_BITS = 10;

  /**
   * Large enough to be read from a disk at its full speed. Not a power of two, so that the ends of
   * the chunks do not compete for the same sets of the processor's cache.
   */
  private static final int MAX_CHUNK_EDGES = 8168;

  /** The chunks that all threads are filling may take so much of the heap. */
  private static final double CHUNK_HEAP = 1.0 / 16;

  /**
   * As many of one bucket's edges as can be sorted at once. That is nearly always all of them;
   * otherwise a target may be a key of several runs, and is sent a total by each.
   */
  final class Run {
    final long least;
    final long most;
    final List<KeyBlock> keys = new ArrayList<>();
    int edges;
    private final LocalFile.BlockList<int[]> chunks = file.new BlockList<>();

    /** Once its keys are known, if it is in memory: its edges, with their ranks for targets. */
    private @Nullable Ranked ranked;

    private boolean inMemory = true;

    private Run(int bucket) {
      least = starts[bucket];
      most = most(bucket);
    }

    TargetBlockBuilder.Edges edges() {
      return new TargetBlockBuilder.Edges(edges, least, most, this::read);
    }

    /**
     * Saves a second sort by keeping these columns in the place of its edges. On the disk they
     * would take further room, and so are not kept.
     */
    void keepRanked(int[] handles, int[] ranks, double[] weights) {
      if (inMemory) {
        chunks.forEach(LocalFile.Block::free);
        ranked =
            new Ranked(
                file.append(handles, 0, edges),
                file.append(ranks, 0, edges),
                weighted ? file.append(weights, 0, edges) : null);
      }
    }

    /** Says whether it has such columns. If so, {@link #edges} can no longer be read. */
    boolean readRanked(int[] handles, int[] ranks, double[] weights) {
      if (ranked != null) {
        ranked.handles.copyTo(handles, 0);
        ranked.ranks.copyTo(ranks, 0);
        Optional.ofNullable(ranked.weights).ifPresent(each -> each.copyTo(weights, 0));
      }
      return ranked != null;
    }

    private void read(int[] handles, long[] targets, double[] weights, ReadBuffers buffers) {
      int[] next = {0};
      chunks.forEach(
          chunk -> {
            int[] ints = buffers.ints(chunk);
            int edge = next[0];
            next[0] += chunk.length() / stride;
            for (int at = 0; at < chunk.length(); at += stride, edge++) {
              handles[edge] = ints[at];
              targets[edge] =
                  least + (wide ? Bits.join(ints, at + 1) : Integer.toUnsignedLong(ints[at + 1]));
              if (weighted) {
                weights[edge] = Double.longBitsToDouble(Bits.join(ints, at + stride - 2));
              }
            }
          });
    }
  }

  private record Ranked(
      LocalFile.Block<int[]> handles,
      LocalFile.Block<int[]> ranks,
      LocalFile.@Nullable Block<double[]> weights) {}

  /** One thread's chunks, one for each bucket. */
  final class Writer {
    private final int chunkLength;
    private final int[] chunks;
    private final int[] lengths = new int[starts.length];
    private final int[] bucketOf = new int[SourceBlockBuilder.BATCH];

    Writer(int threads) {
      double affordable = CHUNK_HEAP * heapBytes / threads / (Integer.BYTES * stride);
      long edges = (long) Math.min(affordable, (double) expectedEdges) / starts.length;
      chunkLength = stride * Math.clamp(edges, 16, MAX_CHUNK_EDGES);
      chunks = new int[chunkLength * starts.length];
    }

    /** Adds at most a batch of edges. */
    void add(int[] handles, long[] targets, double[] weights, int count) {
      findBuckets(targets, count);
      for (int next = 0; next < count; ) {
        next = addUntilFull(handles, targets, weights, next, count);
        if (lengths[bucketOf[next - 1]] == chunkLength) {
          write(bucketOf[next - 1]);
        }
      }
    }

    void flush() {
      IntStream.range(0, starts.length).filter(each -> lengths[each] > 0).forEach(this::write);
    }

    private void findBuckets(long[] targets, int count) {
      for (int edge = 0; edge < count; edge++) {
        bucketOf[edge] = index.floor(targets[edge]);
      }
    }

    /** Returns the edge after the last one added. It makes no call, so its cache misses overlap. */
    private int addUntilFull(int[] handles, long[] targets, double[] weights, int from, int to) {
      for (int edge = from; edge < to; edge++) {
        int bucket = bucketOf[edge];
        int at = bucket * chunkLength + lengths[bucket];
        chunks[at] = handles[edge];
        if (wide) {
          Bits.split(targets[edge] - starts[bucket], chunks, at + 1);
        } else {
          chunks[at + 1] = (int) (targets[edge] - starts[bucket]);
        }
        if (weighted) {
          Bits.split(Double.doubleToRawLongBits(weights[edge]), chunks, at + stride - 2);
        }
        lengths[bucket] += stride;
        if (lengths[bucket] == chunkLength) {
          return edge + 1;
        }
      }
      return to;
    }

    private void write(int bucket) {
      addChunk(bucket, file.append(chunks, bucket * chunkLength, lengths[bucket]));
      lengths[bucket] = 0;
    }
  }

  /** The popular targets, from 1. */
  final long[] popularIds;

  /** A bit for each of those that an edge does point at: the sample may be of mirrors' edges. */
  final AtomicLong popularUsed = new AtomicLong();

  /** A hash table without collisions: the number of a popular target, or 0. */
  private final byte[] popularByHash = new byte[1 << POPULAR_HASH_BITS];

  private final LocalFile file;
  private final long heapBytes;
  private final int maxRunEdges;
  private final long expectedEdges;
  private final long[] starts;
  private final long mostId;
  private final Boundaries index;
  private final boolean wide;
  private final boolean weighted;
  private final int stride;
  private final List<List<Run>> runsByBucket;

  /** Cuts buckets by a sorted sample of the targets of one external edge in so many. */
  TargetBuckets(GroupBuilder group, long[] sample, long edgesPerSample) {
    file = group.temporary;
    heapBytes = group.graph.budget().heapBytes();
    maxRunEdges = group.sizes.sortedEdges();
    popularIds = choosePopular(group.sendsAlong ? sample : new long[0]);
    long[] others = Arrays.stream(sample).filter(id -> popularNumber(id) == 0).toArray();
    expectedEdges = group.needsTargets ? others.length * edgesPerSample : 0;
    int count = Math.clamp(Math.ceilDiv(expectedEdges * FRACTION, maxRunEdges), 1, MAX_BUCKETS);
    long least = group.graph.partitioning().least();
    mostId = group.graph.partitioning().most();
    starts =
        IntStream.range(0, count)
            .mapToLong(i -> i == 0 ? least : others[(int) ((long) i * others.length / count)])
            .distinct()
            .toArray();
    index = new Boundaries(starts);
    wide = IntStream.range(0, starts.length).anyMatch(i -> most(i) - starts[i] >>> 32 != 0);
    weighted = group.weighs;
    stride = 2 + (wide ? 1 : 0) + (weighted ? 2 : 0);
    runsByBucket = Stream.<List<Run>>generate(ArrayList::new).limit(starts.length).toList();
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

  /** Once all writers have flushed: gives the group its runs, and its popular targets' keys. */
  void addTo(GroupBuilder group) {
    runsByBucket.forEach(group.runs::addAll);
    for (int number = 0; number < popularIds.length; number++) {
      int route = group.external.routes.getAndIncrement();
      int used = (int) (popularUsed.get() >>> number) & 1;
      List<KeyBlock> key =
          group.external.addKeys(new long[] {popularIds[number]}, used, () -> route);
      group.external.popularRoutes.add(
          Route.forSingleValue(route, key.stream().mapToInt(KeyBlock::partition)));
    }
  }

  private synchronized void addChunk(int bucket, LocalFile.Block<int[]> chunk) {
    List<Run> runs = runsByBucket.get(bucket);
    int edges = chunk.length() / stride;
    if (runs.isEmpty() || runs.getLast().edges + edges > maxRunEdges) {
      if (!runs.isEmpty()) {
        runs.getLast().chunks.flush();
      }
      runs.add(new Run(bucket));
    }
    runs.getLast().chunks.add(chunk);
    runs.getLast().edges += edges;
    runs.getLast().inMemory &= !chunk.isOnDisk();
  }

  private long most(int bucket) {
    return bucket + 1 < starts.length ? starts[bucket + 1] - 1 : mostId;
  }

  private long[] choosePopular(long[] sample) {
    LongStream.Builder ids = LongStream.builder().add(0);
    int number = 0;
    for (PopularTarget each : PopularTarget.among(sample, sample.length, MAX_POPULAR)) {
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
