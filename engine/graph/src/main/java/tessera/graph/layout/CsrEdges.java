package tessera.graph.layout;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.core.input.ArrayInput;
import tessera.core.input.ArrayOutput;
import tessera.core.input.LocalFile;
import tessera.core.table.mail.MailStorage;
import tessera.graph.Graph;
import tessera.graph.ids.Bits;

/**
 * One partition's edges in compressed sparse rows by source, for kernels that follow them a vertex
 * at a time. They are cut into small blocks, and those that were last read from the disk are
 * cached.
 *
 * <p>An edge is the lower half of its target; the upper half, if any id needs it; and the two
 * halves of its weight, if there are weights.
 */
public final class CsrEdges {
  private static final int BLOCK_BITS = 11;
  private static final int IN_BLOCK = (1 << BLOCK_BITS) - 1;

  /** The cache has an entry for so much heap, and so takes at most a thirty-second of it. */
  private static final int HEAP_BYTES_PER_ENTRY = 1 << 20;

  private static final int[] NO_BUFFER = {};

  record Cached(LocalFile.Block<int[]> block, int[] edges) {}

  private final boolean wideIds;
  private final boolean weighted;
  private final int stride;
  private final List<LocalFile.Block<int[]>> blocks = new ArrayList<>();

  /**
   * The worker's, direct-mapped. Entries never change, so threads and nested visits need no lock.
   */
  private final @Nullable Cached[] cache;

  private final int firstEntry;
  private final LocalFile file;
  private int[] unwritten = NO_BUFFER;
  private int unwrittenLength;
  private final MailStorage sorting;
  private @Nullable EdgeOrder order;

  private Starts starts = new Starts(0, _ -> 0);

  /** No edges yet: {@link #append} them, {@link #flush}, and then {@link #complete} it. */
  CsrEdges(
      LocalFile file,
      boolean wideIds,
      boolean weighted,
      @Nullable Cached[] cache,
      int partition,
      MailStorage sorting) {
    this.sorting = sorting;
    this.cache = cache;
    firstEntry = Math.floorMod((partition * Bits.GOLDEN) >>> Integer.SIZE, cache.length);
    this.file = file;
    this.wideIds = wideIds;
    this.weighted = weighted;
    stride = 1 + (wideIds ? 1 : 0) + (weighted ? 2 : 0);
  }

  static @Nullable Cached[] newCache(long heapBytes) {
    return new Cached[Math.clamp(heapBytes / HEAP_BYTES_PER_ENTRY, 16, 1 << 16)];
  }

  /** Adds some of a source's edges. Sources ascend. */
  public void append(long source, long[] targets, double[] weights, int from, int to) {
    if (order == null) {
      order = new EdgeOrder(sorting, weighted, this::appendSorted);
      unwritten = new int[stride << BLOCK_BITS];
    }
    order.add(source, targets, weights, from, to);
  }

  private void appendSorted(long[] edges, int longs) {
    for (int at = 0; at < longs; ) {
      if (wideIds) {
        Bits.split(edges[at++], unwritten, unwrittenLength);
      } else {
        unwritten[unwrittenLength] = (int) edges[at++];
      }
      unwrittenLength += stride;
      if (weighted) {
        Bits.split(edges[at++], unwritten, unwrittenLength - 2);
      }
      if (unwrittenLength == unwritten.length) {
        writeBlock();
      }
    }
  }

  /** After the last edge: gives up the buffer, since a worker may have thousands of partitions. */
  public void flush() {
    Optional.ofNullable(order).ifPresent(EdgeOrder::endRow);
    order = null;
    writeBlock();
    unwritten = NO_BUFFER;
  }

  public void complete(Vertices vertices) {
    starts = new Starts(vertices.count(), vertices::outDegree);
  }

  /** Once it is complete. */
  public void write(ArrayOutput out) throws IOException {
    out.list(blocks, block -> out.block(block, NO_BUFFER));
  }

  /** Completes it with what another has written, in place of appending. */
  public CsrEdges read(ArrayInput in, Vertices vertices) throws IOException {
    blocks.addAll(in.list(() -> in.block(int[]::new, file)));
    complete(vertices);
    return this;
  }

  void forEachEdge(int vertex, Graph.EdgeVisitor visitor) {
    for (long edge = starts.of(vertex), end = starts.of(vertex + 1); edge < end; ) {
      int[] block = block((int) (edge >>> BLOCK_BITS));
      int first = (int) edge & IN_BLOCK;
      int count = (int) Math.min(end - edge, IN_BLOCK + 1 - first);
      edge += count;
      for (int at = first * stride; count > 0; count--, at += stride) {
        visitor.visit(targetIn(block, at), weightIn(block, at));
      }
    }
  }

  /** See {@link Graph.View#copyEdges}. */
  public void copyEdges(int vertex, long[] targets, double[] weights, int into) {
    int next = into;
    for (long edge = starts.of(vertex), end = starts.of(vertex + 1); edge < end; ) {
      int[] block = block((int) (edge >>> BLOCK_BITS));
      int first = (int) edge & IN_BLOCK;
      int count = (int) Math.min(end - edge, IN_BLOCK + 1 - first);
      for (int i = 0; i < count; i++) {
        targets[next + i] = targetIn(block, (first + i) * stride);
        weights[next + i] = weightIn(block, (first + i) * stride);
      }
      edge += count;
      next += count;
    }
  }

  public long target(int vertex, long position) {
    long edge = edgeAt(vertex, position);
    return targetIn(block((int) (edge >>> BLOCK_BITS)), ((int) edge & IN_BLOCK) * stride);
  }

  public double weight(int vertex, long position) {
    long edge = edgeAt(vertex, position);
    return weightIn(block((int) (edge >>> BLOCK_BITS)), ((int) edge & IN_BLOCK) * stride);
  }

  private long edgeAt(int vertex, long position) {
    long start = starts.of(vertex);
    return start + Objects.checkIndex(position, starts.of(vertex + 1) - start);
  }

  private long targetIn(int[] block, int at) {
    return wideIds ? Bits.join(block, at) : Integer.toUnsignedLong(block[at]);
  }

  private double weightIn(int[] block, int at) {
    return weighted ? Double.longBitsToDouble(Bits.join(block, at + stride - 2)) : 1;
  }

  private void writeBlock() {
    blocks.add(file.append(unwritten, 0, unwrittenLength));
    unwrittenLength = 0;
  }

  private int[] block(int number) {
    LocalFile.Block<int[]> block = blocks.get(number);
    if (block.isOnHeap()) {
      return block.read(NO_BUFFER);
    }
    int entry = (firstEntry + number) % cache.length;
    Cached cached = cache[entry];
    if (cached == null || cached.block != block) {
      cached = new Cached(block, block.read(NO_BUFFER));
      cache[entry] = cached;
    }
    return cached.edges;
  }

  /** Where each vertex's edges begin, and where the last one's end, in four bytes for each. */
  static final class Starts {
    private final int[] lowerHalves;

    /** For each multiple of 2^32 edges, the first vertex that begins there or later. */
    private final int[] carries;

    Starts(int vertices, IntToLongFunction degreeOf) {
      lowerHalves = new int[vertices + 1];
      IntStream.Builder found = IntStream.builder();
      long start = 0;
      for (int vertex = 0, upperHalf = 0; vertex < vertices; vertex++) {
        start += degreeOf.applyAsLong(vertex);
        lowerHalves[vertex + 1] = (int) start;
        for (; upperHalf < start >>> Integer.SIZE; upperHalf++) {
          found.add(vertex + 1);
        }
      }
      carries = found.build().toArray();
    }

    long of(int vertex) {
      int upperHalf = 0;
      while (upperHalf < carries.length && carries[upperHalf] <= vertex) {
        upperHalf++;
      }
      return (long) upperHalf << Integer.SIZE | Integer.toUnsignedLong(lowerHalves[vertex]);
    }
  }
}
