package tessera.graph.rows;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.core.input.LocalFiles;
import tessera.core.input.ScanProgress;
import tessera.core.step.TaskThread;
import tessera.graph.ids.Bits;

/** The rows that one worker has read, as blocks in local files. Safe for any thread. */
public final class RowStore implements AutoCloseable {
  /** The sources that one writer was given: none if {@code first} is above {@code last}. */
  public record Extent(long first, long last) {}

  /** Those that no merge is using. */
  final Queue<StoredRows.RowMerge.Buffers> mergeBuffers = new ConcurrentLinkedQueue<>();

  private final LocalFiles files;
  private final RowLimits limits;
  private final boolean weighted;
  private final boolean addsReverses;
  private final @Nullable LongPredicate wanted;
  private final LocalFile spillFile;
  private final List<Buffers> allBuffers = new ArrayList<>();
  private final Deque<Buffers> freeBuffers = new ArrayDeque<>();
  private final List<StoredBlock> blocks = new ArrayList<>();
  private final List<Long> firstSources = new ArrayList<>();
  private final ScanProgress progress = new ScanProgress();
  private boolean sealed;

  /**
   * @param addsReverses whether each edge is also stored the other way
   * @param wanted the sources whose rows are kept, if not all are
   */
  public RowStore(
      LocalFiles files,
      RowLimits limits,
      boolean weighted,
      boolean addsReverses,
      @Nullable LongPredicate wanted) {
    this.files = files;
    this.limits = limits;
    this.weighted = weighted;
    this.addsReverses = addsReverses;
    this.wanted = wanted;
    spillFile = files.createTemporary(limits.residentBytes());
  }

  /**
   * A writer for one split, or for other rows that are likely to be adjacent. It is cheap.
   *
   * @param precedence from 0, or {@link StoredBlock#REMOVAL}. Rows of one precedence add up, and
   *     replace their source's rows of any lower one
   */
  public synchronized Writer writer(int precedence, TaskThread thread) {
    if (freeBuffers.isEmpty()) {
      allBuffers.add(new Buffers());
      freeBuffers.push(allBuffers.getLast());
    }
    return new Writer(freeBuffers.pop(), precedence, thread);
  }

  public boolean weighted() {
    return weighted;
  }

  /** How many threads may write or merge rows at once. */
  public int maxThreads() {
    return limits.threads();
  }

  public RowLimits limits() {
    return limits;
  }

  /** For blocks that are received or merged. It is deleted with this store. */
  public LocalFile spillFile() {
    return spillFile;
  }

  /** The blocks of all writers that have finished. */
  public synchronized List<StoredBlock> blocks() {
    return List.copyOf(blocks);
  }

  /** After a shuffle: the blocks that this worker now owns, so that another would move nothing. */
  public synchronized void keepOnly(List<StoredRows> owned) {
    blocks.clear();
    owned.forEach(rows -> blocks.addAll(rows.blocks()));
  }

  /** The lowest source of each writer that was given edges of precedence 0. */
  public synchronized long[] firstSources() {
    return firstSources.stream().mapToLong(Long::longValue).toArray();
  }

  public synchronized List<RowSample> samples() {
    return allBuffers.stream().map(buffers -> buffers.sample).toList();
  }

  /** Frees the memory for sorting and merging. No more may be written. */
  public synchronized void seal() {
    sealed = true;
    allBuffers.forEach(buffers -> buffers.runs.clear());
    mergeBuffers.clear();
  }

  /** The splits that its rows came from, if the scan can be resumed. */
  public ScanProgress progress() {
    return progress;
  }

  /**
   * After a fault: abandons the unfinished writers, and says whether a scan can go on from here.
   */
  public synchronized boolean resume() {
    allBuffers.stream()
        .filter(each -> !freeBuffers.contains(each))
        .forEach(each -> each.runs.clear());
    return !sealed && !progress.isEmpty();
  }

  /** Drops all that was written. */
  public synchronized void clear() {
    allBuffers.forEach(buffers -> buffers.file.close());
    List.of(allBuffers, freeBuffers, blocks, firstSources).forEach(Collection::clear);
  }

  /** Deletes the files. */
  @Override
  public synchronized void close() {
    mergeBuffers.clear();
    spillFile.close();
    clear();
  }

  /** What one writer at a time uses. Each has its own file, as writes to one file take turns. */
  private final class Buffers {
    final LocalFile file = files.createTemporary(limits.residentBytes());
    final RowBlocks codec = new RowBlocks();
    final RowSample sample = new RowSample();
    final RowBatch given = new RowBatch(weighted);
    final RowBatch reversed = new RowBatch(weighted);

    /** For the edges as they are given, and for their reverses. */
    final List<RunWriter> runs =
        new ArrayList<>(List.of(new RunWriter(limits, weighted), new RunWriter(limits, weighted)));
  }

  /**
   * Takes rows in any order; those of one source add up. Input that is sorted by source costs
   * least. It is for one thread, and neither changes nor keeps the arrays. Its rows are in the
   * store once it has {@linkplain #finish finished}.
   */
  public final class Writer {
    private final Buffers buffers;
    private final int precedence;
    private final TaskThread thread;
    private final List<StoredBlock> forward = new ArrayList<>();
    private final List<StoredBlock> backward = new ArrayList<>();
    private final Consumer<RowBatch> toForward = block -> forward.add(store(block));
    private final Consumer<RowBatch> toBackward = block -> backward.add(store(block));

    private Writer(Buffers buffers, int precedence, TaskThread thread) {
      this.buffers = buffers;
      this.precedence = precedence;
      this.thread = thread;
    }

    /** The weights are read only if the graph is weighted. */
    public void addEdges(long[] sources, long[] targets, double[] weights, int count) {
      if (count > 0) {
        buffers.given.clear();
        buffers.given.addEdges(sources, targets, weights, 0, count);
        addRows(buffers.given);
      }
    }

    /** Rows without edges: vertices that exist even if no edge mentions them. */
    public void addVertices(long[] ids, int count) {
      // They come apart from the edges around them. With those, sorted input would need sorting.
      buffers.given.clear();
      for (int i = 0; i < count; i++) {
        if (i == 0 || ids[i] != ids[i - 1]) {
          buffers.given.addVertex(ids[i]);
        }
      }
      add(buffers.given, buffers.runs.getLast(), toBackward);
    }

    /** Rows in any order, of any size. */
    public void addRows(RowBatch rows) {
      add(rows, buffers.runs.getFirst(), toForward);
      if (addsReverses) {
        reverse(rows, buffers.reversed);
        add(buffers.reversed, buffers.runs.getLast(), toBackward);
      }
    }

    /** Sorted rows of this writer's precedence. Their file must outlive the store. */
    public void addBlock(StoredBlock block) {
      block.read(buffers.codec, buffers.given);
      if (wanted != null || addsReverses) {
        addRows(buffers.given);
      } else {
        thread.checkAborted();
        buffers.sample.add(buffers.given, precedence);
        forward.add(block);
      }
    }

    /** Stores what is still buffered. The writer may not be used afterwards. */
    public Extent finish() {
      buffers.runs.getFirst().flush(toForward);
      buffers.runs.getLast().flush(toBackward);
      synchronized (RowStore.this) {
        if (precedence == 0 && forward.stream().anyMatch(block -> block.edges() > 0)) {
          firstSources.add(extentOf(forward).first);
        }
        forward.addAll(backward);
        blocks.addAll(forward);
        freeBuffers.push(buffers);
      }
      return extentOf(forward);
    }

    private void add(RowBatch rows, RunWriter run, Consumer<RowBatch> output) {
      thread.checkAborted();
      for (int from = 0, to; from < rows.rows; from = to + 1) {
        to = wanted == null ? rows.rows : from;
        while (wanted != null && to < rows.rows && wanted.test(rows.sources[to])) {
          to++;
        }
        if (to > from) {
          run.add(rows, from, to, output);
        }
      }
    }

    private StoredBlock store(RowBatch block) {
      buffers.sample.add(block, precedence);
      return StoredBlock.write(block, precedence, buffers.codec, buffers.file);
    }
  }

  private static Extent extentOf(List<StoredBlock> blocks) {
    return new Extent(
        blocks.stream().mapToLong(StoredBlock::first).reduce(-1, Bits::minUnsigned),
        blocks.stream().mapToLong(StoredBlock::last).reduce(0, Bits::maxUnsigned));
  }

  /** Makes a row of each edge's reverse. */
  private static void reverse(RowBatch rows, RowBatch reversed) {
    int edges = rows.edges();
    reversed.clear();
    reversed.reserve(edges, edges);
    System.arraycopy(rows.targets, 0, reversed.sources, 0, edges);
    System.arraycopy(rows.weights, 0, reversed.weights, 0, rows.weighted ? edges : 0);
    for (int row = 0; row < rows.rows; row++) {
      for (int edge = rows.starts[row]; edge < rows.starts[row + 1]; edge++) {
        reversed.targets[edge] = rows.sources[row];
        reversed.starts[edge + 1] = edge + 1;
      }
    }
    reversed.rows = edges;
  }

  /**
   * Turns rows in any order into blocks that are each sorted: the first phase of an external sort.
   * While the sources ascend, a block is passed on as soon as it is full, and nothing is sorted.
   * Otherwise rows collect in a bounded buffer, which is sorted into a run of blocks. One thread
   * uses an instance many times.
   */
  static final class RunWriter {
    /**
     * A merge holds one block of each run, so only blocks that needed no sorting are large. They
     * mostly still fit in a message.
     */
    private static final int SORTED_INPUT_BLOCKS = 3;

    private final RowLimits limits;
    private final RowSorter sorter;
    private final RowBatch buffer;

    private final RowBatch block;

    /** Whether the sources in the buffer ascend strictly. */
    private boolean ascending = true;

    RunWriter(RowLimits limits, boolean weighted) {
      this.limits = limits;
      sorter = new RowSorter(weighted);
      buffer = new RowBatch(weighted);

      block = new RowBatch(weighted);
    }

    /** Adds one or more rows. */
    void add(RowBatch rows, int fromRow, int toRow, Consumer<RowBatch> blocks) {
      int checked = Math.max(1, buffer.rows);
      buffer.addRows(rows, fromRow, toRow);
      for (int row = checked; ascending && row < buffer.rows; row++) {
        ascending = Long.compareUnsigned(buffer.sources[row - 1], buffer.sources[row]) < 0;
      }
      if (buffer.size()
          >= (ascending ? SORTED_INPUT_BLOCKS * limits.blockSize() : limits.sortSize())) {
        flush(blocks);
      }
    }

    /** Passes on all that the buffer holds. */
    void flush(Consumer<RowBatch> blocks) {
      int maxSize = 2 * SORTED_INPUT_BLOCKS * limits.blockSize();
      if (!ascending && buffer.rows > 0) {
        RowBatch sorted = sorter.sort(buffer);
        sorted.cut(0, sorted.rows, limits.blockSize(), block, blocks);
      } else if (buffer.size() > maxSize) {
        buffer.cut(0, buffer.rows, maxSize, block, blocks);
      } else if (buffer.rows > 0) {
        blocks.accept(buffer);
      }
      buffer.clear();
      ascending = true;
    }
  }
}
