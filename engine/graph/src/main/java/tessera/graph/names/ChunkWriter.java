package tessera.graph.names;

import tessera.core.stage.Result;
import tessera.core.stage.Stage;
import tessera.core.stage.Task;
import tessera.formats.edges.TextEdges;
import tessera.graph.rows.RowBlocks;
import tessera.graph.rows.StoredBlock;

/**
 * Turns what one task reads into {@link Runs}, a {@link Chunk} at a time. A run's rows go to the
 * side output, in the section of its uses, as {@link StoredBlock}s.
 *
 * <p>A chunk ends with the very edge that fills it, so another worker cuts the same runs.
 */
final class ChunkWriter {
  /** Some thousands of URLs. */
  private static final int PILOT_BYTES = 2 << 20;

  private final Chunk chunk;
  private final Task task;
  private final Result.Writer rowOutput;
  private final int chunkBytes;
  private final boolean pilot;
  private final long seed;
  private final Runs.Writer runs;
  private final RowBlocks coding = new RowBlocks();
  private int precedence;

  /** Ends the read of a pilot. */
  static final class Enough extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * @param pilot whether to throw {@link Enough} after one short run
   */
  ChunkWriter(Chunk chunk, Task task, Runs.Shape shape, boolean numbered, boolean pilot) {
    this.pilot = pilot;
    this.chunk = chunk;
    this.task = task;
    rowOutput = task.sideOutput();
    chunkBytes = Math.min(shape.sizes().chunkBytes(), pilot ? PILOT_BYTES : Integer.MAX_VALUE);
    runs = new Runs.Writer(task.output(), task.index(), shape, numbered);
    // The argument has the files' times, which whoever wrote the names could not foresee.
    seed = Stage.hash(task.index(), task.argument());
    chunk.clear(seed);
  }

  /** Rows of a higher precedence replace those of the same source. */
  void add(TextEdges edges, int edgePrecedence) {
    if (edgePrecedence != precedence) {
      endChunk();
      precedence = edgePrecedence;
    }
    for (int from = 0, to; from < edges.count(); from = to) {
      long certainToFit = (chunkBytes - chunk.bytes()) / Chunk.MAX_EDGE_BYTES;
      to = from + Math.clamp(certainToFit, 1, edges.count() - from);
      chunk.add(edges, from, to);
      endChunkIfFull();
    }
  }

  /** Adds a {@link SortKeys#numbered} key. */
  void add(ByteString key) {
    chunk.addName(key);
    endChunkIfFull();
  }

  /** Returns the encoded {@link Runs.Summary}. */
  byte[] finish() {
    endChunk();
    return runs.summary();
  }

  private void endChunkIfFull() {
    if (chunk.bytes() >= chunkBytes) {
      endChunk();
      if (pilot) {
        throw new Enough();
      }
    }
  }

  private void endChunk() {
    if (chunk.names() > 0) {
      int section = runs.write(chunk, task.thread());
      chunk.writeRows(rows -> StoredBlock.write(rows, precedence, coding, rowOutput, section));
      chunk.clear(seed);
    }
  }
}
