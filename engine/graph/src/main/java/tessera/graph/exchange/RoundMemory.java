package tessera.graph.exchange;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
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

/**
 * The memory of a round that would otherwise grow with the graph: the bins and the sources' values.
 * All scatters on a worker share it for one epoch, within its {@link MemoryBudget}. Between rounds,
 * all but what {@link Changes} remember is only softly reachable, so a pass that needs the room,
 * such as one that writes output, gets it.
 */
public final class RoundMemory {
  /** For each entry, a value and the slot of its source. */
  record Bins(long[] values, char[] slots) {}

  /** The values of one partition's sources, by block. */
  final class KeptValues {
    private final int partition;
    private final long @Nullable [] onHeap;

    /** Where each block begins there. */
    private final int[] starts;

    /** Used instead if the budget has no room. */
    private final @Nullable LocalFile file;

    private final List<LocalFile.Block<long[]>> inFile = new ArrayList<>();

    private KeptValues(
        EdgePartition partition, long @Nullable [] onHeap, @Nullable LocalFile file) {
      this.partition = partition.partition();
      starts = new int[partition.blocks().size()];
      for (int block = 1; block < starts.length; block++) {
        starts[block] = starts[block - 1] + partition.blocks().get(block - 1).sources().slots();
      }
      this.onHeap = onHeap;
      this.file = file;
    }

    /** Blocks must be put in order. */
    void put(int block, long[] values, int count) {
      if (onHeap != null) {
        System.arraycopy(values, 0, onHeap, starts[block], count);
      } else {
        inFile.add(Objects.requireNonNull(file).append(values, 0, count));
      }
    }

    /** Puts the values, and subtracts the last ones from them. On the heap, those are its own. */
    void putAndSubtract(int block, long[] values, int count, KeptValues last) {
      if (onHeap != null) {
        exchange(values, count, onHeap, starts[block]);
      } else {
        put(block, values, count);
        exchange(values, count, last.inFile.get(block).read(new long[0]), 0);
      }
    }

    private static void exchange(long[] values, int count, long[] last, int first) {
      for (int i = 0; i < count; i++) {
        long value = values[i];
        values[i] = value - last[first + i];
        last[first + i] = value;
      }
    }

    /** Copying brings the values into the cache far faster than scattered reads would. */
    void get(int block, long[] values, int count) {
      if (onHeap != null) {
        System.arraycopy(onHeap, starts[block], values, 0, count);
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

  /** However little is spare, bins get a twenty-fourth of the heap, or passes would be too many. */
  private static final int HEAP_BYTES_PER_LEAST_ENTRY = 24 * MemoryBudget.BIN_ENTRY_BYTES;

  /**
   * The load's results may lie in what the budget leaves, so the reserve must be able to hold
   * these.
   */
  private static final int HEAP_BYTES_PER_HISTORY_BYTE = 10;

  private final LocalGraph graph;
  private final BlockSizes sizes;
  private final MemoryBudget budget;
  private final Map<Integer, Queue<SoftReference<long[]>>> spareArrays = new TreeMap<>();
  private long roomForValues;
  private long roomForHistories;

  /** What the budget leaves for bins and for the values that were last sent. */
  private long freeBytes;

  private long binBytes;

  private SoftReference<Bins> bins = new SoftReference<>(new Bins(new long[0], new char[0]));
  private int binEntries;
  private volatile long bytes;

  public RoundMemory(LocalGraph graph, BlockSizes sizes) {
    this.graph = graph;
    this.sizes = sizes;
    budget = graph.budget();
    binBytes = budget.binBytes();
    freeBytes = budget.spareBytes() - Long.BYTES * budget.sources() - graph.residentBytes();
    roomForHistories = budget.heapBytes() / HEAP_BYTES_PER_HISTORY_BYTE;
    roomForValues = budget.valueBytes(graph.residentBytes());
  }

  /** Callable from any thread. */
  public long bytes() {
    return bytes;
  }

  /** The most bin entries that a pass should have. */
  synchronized int passEntries() {
    long entries = binBytes / MemoryBudget.BIN_ENTRY_BYTES;
    long least = Math.min(sizes.leastBinEntries(), budget.heapBytes() / HEAP_BYTES_PER_LEAST_ENTRY);
    return Math.clamp(Math.max(entries, least), 1, 1 << 30);
  }

  /** With at least so many entries. Only one scatter at a time may use them. */
  synchronized Bins bins(int entries) {
    Bins held = entries <= binEntries ? bins.get() : null;
    if (held == null) {
      bytes += (long) MemoryBudget.BIN_ENTRY_BYTES * (entries - binEntries);
      binEntries = entries;
      held = new Bins(new long[entries], new char[entries]);
      bins = new SoftReference<>(held);
    }
    return held;
  }

  /** Takes room for another value of every source, if that leaves the bins half as much. */
  synchronized boolean reserveLastValues() {
    long wanted = Long.BYTES * budget.sources();
    if (freeBytes < wanted + wanted / 2) {
      return false;
    }
    freeBytes -= wanted;
    binBytes = Math.min(binBytes, freeBytes);
    bytes += wanted;
    return true;
  }

  /** Takes room for {@link Histories}, if the bins do not need it. */
  synchronized boolean reserveHistories(long wanted) {
    if (wanted > Math.min(freeBytes - binBytes, roomForHistories)) {
      return false;
    }
    freeBytes -= wanted;
    roomForHistories -= wanted;
    bytes += wanted;
    return true;
  }

  /** For a partition's values from its kernel until they have been sent, and are released. */
  KeptValues forThisRound(EdgePartition partition) {
    long[] array = takeArray(partition);
    return new KeptValues(partition, array, array == null ? graph.createRoundFile() : null);
  }

  /** For a partition's values until the next round's kernel. */
  KeptValues forNextRound(EdgePartition partition, boolean reserved) {
    return reserved
        ? new KeptValues(partition, new long[partition.sources()], null)
        : new KeptValues(partition, null, graph.createFileForNextRound());
  }

  private synchronized long @Nullable [] takeArray(EdgePartition partition) {
    var spare = spareArrays.get(partition.partition());
    if (spare != null && !spare.isEmpty()) {
      long[] array = spare.remove().get();
      return array != null ? array : new long[partition.sources()];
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
    spareArrays.computeIfAbsent(partition, _ -> new ArrayDeque<>()).add(new SoftReference<>(array));
  }
}
