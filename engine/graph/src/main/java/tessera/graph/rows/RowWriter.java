package tessera.graph.rows;

import java.util.Optional;
import java.util.function.Consumer;
import tessera.core.stage.Task;
import tessera.protocol.Wire;

/**
 * Writes rows to a task's result, as blocks that are each sorted, and a {@link RowSample}. It takes
 * them in any order, and those of one source add up. Input that is sorted by source costs least. It
 * neither changes nor keeps the arrays.
 */
public final class RowWriter {
  /** The section of the sample. That of the rows is {@link StoredBlock#SECTION}. */
  static final int SAMPLE = -2;

  /** What one task after another uses. They are empty in between. */
  static final class Buffers {
    private final RowBlocks codec = new RowBlocks();
    private final RowBatch given;
    private final RowBatch reversed;

    // For the edges as they are given, and for their reverses and rows without edges.
    private final RunWriter forward;
    private final RunWriter backward;

    Buffers(RowLimits limits, boolean weighted, int partitions) {
      given = new RowBatch(weighted);
      reversed = new RowBatch(weighted);
      forward = new RunWriter(limits, weighted, partitions);
      backward = new RunWriter(limits, weighted, partitions);
    }
  }

  private final Task task;
  private final Buffers buffers;
  private final boolean addsReverses;
  private final Consumer<Buffers> onFinish;
  private final RowSampler sampler = new RowSampler();
  private final Consumer<RowBatch> toForward = this::storeForward;
  private final Consumer<RowBatch> toBackward = this::store;
  private int precedence;
  private Extent extent = Extent.EMPTY;

  /** Of the edges of precedence 0, as they were given. */
  private Extent ofEdges = Extent.EMPTY;

  RowWriter(Task task, Buffers buffers, boolean addsReverses, Consumer<Buffers> onFinish) {
    this.task = task;
    this.buffers = buffers;
    this.addsReverses = addsReverses;
    this.onFinish = onFinish;
  }

  /**
   * Sets that of the rows that follow: from 0, as at first, or {@link StoredBlock#REMOVAL}. Rows of
   * one precedence add up, and replace their source's rows of any lower one.
   */
  public void precedence(int next) {
    if (next != precedence) {
      flush();
      precedence = next;
    }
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
    add(buffers.given, buffers.backward, toBackward);
  }

  /** Rows in any order, of any size. */
  public void addRows(RowBatch rows) {
    add(rows, buffers.forward, toForward);
    addReverses(rows);
  }

  /**
   * Rows whose sources ascend strictly. They are stored at once, apart from any others.
   *
   * @param runSize about the {@link RowBatch#size} of the sorted run that they are part of, which
   *     spans all partitions
   */
  public void addSorted(RowBatch rows, long runSize) {
    task.thread().checkAborted();
    buffers.forward.passOn(rows, runSize, toForward);
    addReverses(rows);
  }

  /** That of the blocks which {@link #addSorted} stores. */
  int blockSizeOf(long runSize) {
    return buffers.forward.blockSizeOf(runSize);
  }

  private void addReverses(RowBatch rows) {
    if (addsReverses) {
      reverse(rows, buffers.reversed);
      add(buffers.reversed, buffers.backward, toBackward);
    }
  }

  /** Stores what is still buffered, and returns the extent of all sources. It ends the writer. */
  public Extent finish() {
    flush();
    Optional<Long> firstSource =
        ofEdges.isEmpty() ? Optional.empty() : Optional.of(ofEdges.first());
    byte[] sample = Wire.encode(RowSample.class, sampler.finish(firstSource));
    task.output().add(SAMPLE, sample, 0, sample.length);
    onFinish.accept(buffers);
    return extent;
  }

  /** The same, but the ranges will not be dealt so that these rows stay where they are. */
  public void finishScattered() {
    flush();
    ofEdges = Extent.EMPTY;
    finish();
  }

  private void add(RowBatch rows, RunWriter run, Consumer<RowBatch> output) {
    task.thread().checkAborted();
    if (rows.rows > 0) {
      run.add(rows, output);
    }
  }

  private void flush() {
    buffers.forward.flush(toForward);
    buffers.backward.flush(toBackward);
  }

  private void storeForward(RowBatch block) {
    if (precedence == 0 && block.edges() > 0) {
      ofEdges = ofEdges.with(block.extent());
    }
    store(block);
  }

  private void store(RowBatch block) {
    extent = extent.with(block.extent());
    sampler.add(block, precedence);
    StoredBlock.write(block, precedence, buffers.codec, task.output());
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
}
