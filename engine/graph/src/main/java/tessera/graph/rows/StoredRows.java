package tessera.graph.rows;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tessera.core.input.LocalFile;
import tessera.core.step.TaskThread;

/**
 * A partition's rows, as the blocks that the shuffle left with its owner: what the layout is built
 * from.
 */
public final class StoredRows {
  /** What a cursor's reader needs. */
  public enum Reading {
    ALL,
    /** Sources, degrees and weights alone, at less cost. */
    WITHOUT_TARGETS,
    /** All, and nobody will read the rows again, so their memory is freed meanwhile. */
    LAST_TIME
  }

  private final int partition;
  private final RowStore store;
  private final boolean weighted;
  private final RowLimits limits;

  /** The blocks of each precedence, in the order of {@link RowMerge}. */
  private final SortedMap<Integer, List<StoredBlock>> levels;

  /** If more blocks overlap than a merge can hold, they are first merged in groups into a file. */
  public StoredRows(int partition, List<StoredBlock> blocks, RowStore store, TaskThread thread) {
    this.partition = partition;
    this.store = store;
    weighted = store.weighted();
    limits = store.limits();
    levels =
        blocks.stream()
            .sorted(RowMerge.ORDER)
            .collect(
                Collectors.groupingBy(StoredBlock::precedence, TreeMap::new, Collectors.toList()));
    for (var level : levels.entrySet()) {
      List<StoredBlock> own = level.getValue();
      if (RowMerge.overlap(own) > limits.mergeSize()) {
        own = mergeUntilOverlapFits(own, thread);
      }
      long rows = own.stream().mapToLong(StoredBlock::rows).sum();
      long edges = own.stream().mapToLong(StoredBlock::edges).sum();
      // The rows are read twice, and such a merge costs more than writing its result.
      boolean costly =
          RowSorter.areShort(rows, edges) && RowMerge.overlap(own) > 8L * limits.blockSize();
      level.setValue(costly ? mergeAll(own, store.spillFile(), thread) : own);
    }
  }

  /** Merges the rows into a file, so that they outlive the store and take little memory to read. */
  public void moveTo(LocalFile file, TaskThread thread) {
    levels.replaceAll((_, blocks) -> mergeAll(blocks, file, thread));
  }

  /** Frees the memory that the store keeps for the merges of all its partitions. */
  public void releaseBuffers() {
    store.mergeBuffers.clear();
  }

  public int partition() {
    return partition;
  }

  /** How many edges there are at most. It is exact unless changes replace some rows. */
  public long edges() {
    return blocks().stream().mapToLong(StoredBlock::edges).sum();
  }

  /** Reads the rows. Several threads may each open a cursor. */
  public RowCursor open(TaskThread thread) {
    return open(Reading.ALL, thread);
  }

  public RowCursor open(Reading reading, TaskThread thread) {
    RowCursor merged = new RowMerge(levels.getOrDefault(0, List.of()), store, reading, thread);
    for (var level : levels.tailMap(1).entrySet()) {
      boolean removes = level.getKey() == StoredBlock.REMOVAL;
      merged =
          new RowOverlay(merged, new RowMerge(level.getValue(), store, reading, thread), removes);
    }
    return merged;
  }

  /**
   * The targets of about one edge in {@code stride}, in no order, for the cost of reading a few
   * blocks.
   */
  public long[] sampleTargets(long stride) {
    // Some hundreds of blocks are read at most, and more of each block's edges are taken instead.
    long edgeStride = Math.min(stride, 31);
    long edgesToSkip = 0;
    LongStream.Builder targets = LongStream.builder();
    RowBlocks codec = new RowBlocks();
    RowBatch batch = new RowBatch(weighted);
    for (StoredBlock block : blocks()) {
      if (edgesToSkip < block.edges()) {
        block.read(codec, batch);
        long step = Math.max(edgeStride, Math.min(stride, block.edges() / 64));
        for (long edge = edgesToSkip % step; edge < block.edges(); edge += step) {
          targets.add(batch.targets[(int) edge]);
          edgesToSkip += stride;
        }
      }
      edgesToSkip -= block.edges();
    }
    return targets.build().toArray();
  }

  List<StoredBlock> blocks() {
    return levels.values().stream().flatMap(List::stream).toList();
  }

  /**
   * The passes of a multiway merge sort. A run is a list of blocks that do not overlap. Each pass
   * merges at least two runs into one, so after log2(runs) passes at most, one run is left.
   */
  private List<StoredBlock> mergeUntilOverlapFits(List<StoredBlock> blocks, TaskThread thread) {
    List<List<StoredBlock>> runs = splitIntoRuns(blocks);
    while (runs.size() > 1 && RowMerge.overlap(inOrder(runs)) > limits.mergeSize()) {
      List<List<StoredBlock>> merged = new ArrayList<>();
      for (int from = 0, to; from < runs.size(); from = to) {
        to = endOfGroup(runs, from);
        List<StoredBlock> group = inOrder(runs.subList(from, to));
        merged.add(to == from + 1 ? group : mergeAll(group, store.spillFile(), thread));
      }
      runs = merged;
    }
    return inOrder(runs);
  }

  /** Takes two runs if there are two, and more while a merge can hold a block of each. */
  private int endOfGroup(List<List<StoredBlock>> runs, int from) {
    long size = 0;
    for (int run = from; run < runs.size(); run++) {
      size += runs.get(run).stream().mapToInt(StoredBlock::size).max().orElse(0);
      if (run >= from + 2 && size > limits.mergeSize()) {
        return run;
      }
    }
    return runs.size();
  }

  /** Interval partitioning: each block continues the run that ends first, or begins a new one. */
  private static List<List<StoredBlock>> splitIntoRuns(List<StoredBlock> blocks) {
    Queue<List<StoredBlock>> runs =
        new PriorityQueue<>(
            Comparator.comparing(run -> run.getLast().last(), Long::compareUnsigned));
    for (StoredBlock block : blocks) {
      boolean continues =
          !runs.isEmpty() && Long.compareUnsigned(runs.peek().getLast().last(), block.first()) <= 0;
      List<StoredBlock> run = continues ? runs.remove() : new ArrayList<>();
      run.add(block);
      runs.add(run);
    }
    return List.copyOf(runs);
  }

  private static List<StoredBlock> inOrder(List<List<StoredBlock>> runs) {
    return runs.stream().flatMap(List::stream).sorted(RowMerge.ORDER).toList();
  }

  private List<StoredBlock> mergeAll(List<StoredBlock> blocks, LocalFile file, TaskThread thread) {
    List<StoredBlock> merged = new ArrayList<>();
    RowBlocks codec = new RowBlocks();
    int precedence = blocks.getFirst().precedence();
    Consumer<RowBatch> output =
        rows -> merged.add(StoredBlock.write(rows, precedence, codec, file));
    RowBatch block = new RowBatch(weighted);
    for (RowMerge rows = new RowMerge(blocks, store, Reading.LAST_TIME, thread); rows.next(); ) {
      rows.batch().cut(0, rows.batch().rows, 4 * limits.blockSize(), block, output);
    }
    return merged;
  }

  /**
   * Merges blocks into one ascending stream: the second phase of an external sort.
   *
   * <p>Blocks are opened in the order of their first sources. A block that overlaps no other is
   * passed on as it is, which is all that happens to sorted input. Otherwise a window of blocks is
   * opened, and all rows up to the next unopened block are radix-sorted together. With hundreds of
   * runs that costs less than a heap.
   */
  static final class RowMerge implements RowCursor {
    static final Comparator<StoredBlock> ORDER =
        Comparator.comparing(StoredBlock::first, Long::compareUnsigned)
            .thenComparing(StoredBlock::last, Long::compareUnsigned);

    /** Each window visits every open block, which must be worth it. */
    private static final int MIN_SIZE_PER_OPEN_BLOCK = 64;

    /** An open block, and how many of its rows have been passed on. */
    private static final class Open {
      final RowBatch rows;
      int taken;

      Open(boolean weighted) {
        rows = new RowBatch(weighted);
      }
    }

    /**
     * They take megabytes, and fresh memory is slow to touch, so they serve one merge after
     * another.
     */
    static final class Buffers {
      private final RowBlocks codec = new RowBlocks();
      private final RowSorter sorter;
      private final Deque<Open> spare = new ArrayDeque<>();
      private final RowBatch window;

      Buffers(boolean weighted) {
        window = new RowBatch(weighted);
        sorter = new RowSorter(weighted);
      }
    }

    private final List<StoredBlock> blocks;
    private final RowStore store;
    private final Reading reading;
    private final TaskThread thread;
    private final Buffers buffers;
    private final List<Open> open = new ArrayList<>();
    private RowBatch batch;
    private int nextBlock;
    private boolean ended;

    /** The blocks are in {@link #ORDER}. */
    RowMerge(List<StoredBlock> blocks, RowStore store, Reading reading, TaskThread thread) {
      this.blocks = blocks;
      this.store = store;
      this.reading = reading;
      this.thread = thread;
      buffers =
          Objects.requireNonNullElseGet(
              store.mergeBuffers.poll(), () -> new Buffers(store.weighted()));
      batch = buffers.window;
    }

    /** The greatest total size of the blocks, in {@link #ORDER}, that a merge has open at once. */
    static long overlap(List<StoredBlock> blocks) {
      Queue<StoredBlock> open =
          new PriorityQueue<>(Comparator.comparing(StoredBlock::last, Long::compareUnsigned));
      long size = 0;
      long greatest = 0;
      for (StoredBlock block : blocks) {
        while (!open.isEmpty() && Long.compareUnsigned(open.peek().last(), block.first()) <= 0) {
          size -= open.remove().size();
        }
        open.add(block);
        size += block.size();
        greatest = Math.max(greatest, size);
      }
      return greatest;
    }

    @Override
    public boolean next() {
      thread.checkAborted();
      if (nextBlock == blocks.size()) {
        if (!ended) {
          store.mergeBuffers.add(buffers);
        }
        ended = true;
        return false;
      }
      if (open.isEmpty() && endsBeforeNext(nextBlock)) {
        batch = buffers.window;
        read(blocks.get(nextBlock++), batch);
        return true;
      }
      int windowSize = store.limits().windowSize();
      int maxSize =
          Math.clamp((long) MIN_SIZE_PER_OPEN_BLOCK * open.size(), windowSize, 4 * windowSize);
      for (int size = 0; size < maxSize && nextBlock < blocks.size(); nextBlock++) {
        Open block = buffers.spare.isEmpty() ? new Open(store.weighted()) : buffers.spare.pop();
        read(blocks.get(nextBlock), block.rows);
        block.taken = 0;
        open.add(block);
        size += block.rows.size();
      }
      buffers.window.clear();
      takeUpTo(firstOf(nextBlock));
      batch = buffers.sorter.sort(buffers.window);
      return true;
    }

    @Override
    public RowBatch batch() {
      return batch;
    }

    private void read(StoredBlock block, RowBatch into) {
      block.read(buffers.codec, reading != Reading.WITHOUT_TARGETS, into);
      if (reading == Reading.LAST_TIME) {
        block.bytes().free();
      }
    }

    private boolean endsBeforeNext(int block) {
      return Long.compareUnsigned(blocks.get(block).last(), firstOf(block + 1)) <= 0;
    }

    /** After the last block, the highest id. */
    private long firstOf(int block) {
      return block < blocks.size() ? blocks.get(block).first() : -1;
    }

    private void takeUpTo(long source) {
      for (Open block : open) {
        int end = block.rows.firstRowAbove(source, block.taken);
        if (end > block.taken) {
          buffers.window.addRows(block.rows, block.taken, end);
          block.taken = end;
          if (end == block.rows.rows) {
            buffers.spare.push(block);
          }
        }
      }
      open.removeIf(block -> block.taken == block.rows.rows);
    }
  }

  /** Merges older and newer rows. A source that has newer rows loses its older ones. */
  private final class RowOverlay implements RowCursor {
    /** A position in one of the two streams. */
    private static final class Side {
      final RowCursor cursor;
      int row;
      int end;
      boolean ended;

      Side(RowCursor cursor) {
        this.cursor = cursor;
      }

      boolean hasRow() throws IOException {
        if (row == end && !ended) {
          ended = !cursor.next();
          row = 0;
          end = ended ? 0 : cursor.batch().rows;
        }
        return !ended;
      }

      long source() {
        return cursor.batch().sources[row];
      }
    }

    private final Side older;
    private final Side newer;
    private final boolean removes;
    private final RowBatch batch = new RowBatch(weighted);

    /** If {@code removes} is set, the newer rows are left out as well. */
    RowOverlay(RowCursor older, RowCursor newer, boolean removes) {
      this.older = new Side(older);
      this.newer = new Side(newer);
      this.removes = removes;
    }

    @Override
    public boolean next() throws IOException {
      batch.clear();
      while (batch.size() < limits.blockSize()) {
        boolean hasOlder = older.hasRow();
        boolean hasNewer = newer.hasRow();
        if (!hasOlder && !hasNewer) {
          break;
        }
        int order =
            !hasNewer ? -1 : !hasOlder ? 1 : Long.compareUnsigned(older.source(), newer.source());
        if (order == 0) {
          older.row++;
        } else if (order < 0) {
          advance(older, newer, true);
        } else {
          advance(newer, older, !removes);
        }
      }
      return batch.rows > 0;
    }

    @Override
    public RowBatch batch() {
      return batch;
    }

    /** Passes the rows of one side's batch that lie below the other side's next source. */
    private void advance(Side side, Side other, boolean keep) {
      RowBatch rows = side.cursor.batch();
      int end = other.ended ? side.end : rows.firstRowAbove(other.source() - 1, side.row);
      if (keep) {
        batch.addRows(rows, side.row, end);
      }
      side.row = end;
    }
  }
}
