package tessera.graph.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.graph.layout.BlockSizes;
import tessera.graph.layout.EdgePartition;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.MemoryBudget;
import tessera.protocol.Placement;

/**
 * The memory of a round that would otherwise grow with the graph: bins, the sources' values, and
 * histories. All scatters on a worker share it for one epoch, within its {@link MemoryBudget}.
 */
public final class RoundMemory {
  /** So much of a worker's heap may hold the histories of what it sends, and as much again. */
  private static final double HISTORY_HEAP = 1.0 / 20;

  /** The values of one partition's sources, from its kernel until they have been sent. */
  final class KeptValues {
    private final int partition;
    private final long @Nullable [] onHeap;

    /** Used instead if the budget has no room. */
    private final @Nullable LocalFile file;

    private final List<LocalFile.Block<long[]>> inFile = new ArrayList<>();

    KeptValues(EdgePartition partition) {
      this.partition = partition.partition();
      onHeap = takeArray(partition);
      file = onHeap == null ? graph.createRoundFile() : null;
    }

    /** Blocks must be put in order. */
    void put(int block, long[] values, int count) {
      if (onHeap != null) {
        System.arraycopy(values, 0, onHeap, block * sizes.blockVertices(), count);
      } else {
        inFile.add(Objects.requireNonNull(file).append(values, 0, count));
      }
    }

    /** Copying brings the values into the cache far faster than scattered reads would. */
    void get(int block, long[] values, int count) {
      if (onHeap != null) {
        System.arraycopy(onHeap, block * sizes.blockVertices(), values, 0, count);
      } else {
        inFile.get(block).copyTo(values, 0);
      }
    }

    void release() {
      if (onHeap != null) {
        returnArray(partition, onHeap);
      }
    }
  }

  private final LocalGraph graph;
  private final BlockSizes sizes;
  private final int passEntries;
  private final Map<Integer, Queue<long[]>> spareArrays = new TreeMap<>();
  private long roomForValues;

  /** By worker. An even share for each bounds what a receiver holds as well. */
  private final long[] roomForHistories;

  // Only one scatter sends at a time.
  private long[] bins = new long[0];
  private char[] slots = new char[0];

  private volatile long bytes;

  public RoundMemory(LocalGraph graph, Placement placement, BlockSizes sizes) {
    this.graph = graph;
    this.sizes = sizes;
    MemoryBudget budget = graph.budget();
    long entries = budget.binBytes() / MemoryBudget.BIN_ENTRY_BYTES;
    passEntries = Math.clamp(entries, sizes.leastBinEntries(), 1 << 30);
    roomForValues = budget.valueBytes(graph.residentBytes());
    long leastHeap =
        placement.machines().stream().mapToLong(Placement.Machine::heapBytes).min().orElseThrow();
    roomForHistories = new long[placement.workers()];
    Arrays.fill(roomForHistories, (long) (HISTORY_HEAP * leastHeap / placement.workers()));
  }

  /** Callable from any thread. */
  public long bytes() {
    return bytes;
  }

  /** The most bin entries that a pass should have. */
  int passEntries() {
    return passEntries;
  }

  /** Makes {@link #bins} and {@link #slots} at least so long. */
  synchronized void reserveBins(int entries) {
    if (bins.length < entries) {
      bytes += (long) MemoryBudget.BIN_ENTRY_BYTES * (entries - bins.length);
      // Dropped first, so that the old and the new need not fit together.
      bins = new long[0];
      slots = new char[entries];
      bins = new long[entries];
    }
  }

  long[] bins() {
    return bins;
  }

  /** The slot of each bin entry's source. */
  char[] slots() {
    return slots;
  }

  /** A history for so many values that go to a worker, or an empty one if there is no room. */
  synchronized char[] newHistory(int worker, int values) {
    long wanted = (long) Character.BYTES * values;
    if (wanted > roomForHistories[worker]) {
      return ValueHeader.NO_HISTORY;
    }
    roomForHistories[worker] -= wanted;
    bytes += wanted;
    return new char[values];
  }

  private synchronized long @Nullable [] takeArray(EdgePartition partition) {
    Queue<long[]> spare = spareArrays.get(partition.partition());
    if (spare != null && !spare.isEmpty()) {
      return spare.remove();
    }
    long wanted = (long) Long.BYTES * partition.sources();
    if (wanted > roomForValues) {
      return null;
    }
    roomForValues -= wanted;
    bytes += wanted;
    return new long[partition.sources()];
  }

  private synchronized void returnArray(int partition, long[] array) {
    spareArrays.computeIfAbsent(partition, _ -> new ArrayDeque<>()).add(array);
  }
}
