package tessera.graph.buffer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.core.step.TaskThread;
import tessera.graph.buffer.ChunkPool.Chunk;
import tessera.graph.ids.Bits;

/** Packed edges in no order. Any threads may add to it, and afterwards one reads it. */
public final class EdgeBuffer {
  private final ChunkPool pool;
  private final boolean weighted;
  private final List<Chunk> chunks = new ArrayList<>();
  private long edges;
  private long leastSource = -1;
  private long mostSource;

  public EdgeBuffer(ChunkPool pool, boolean weighted) {
    this.pool = pool;
    this.weighted = weighted;
  }

  public synchronized void add(PackedEdges batch) {
    int length = batch.length();
    if (chunks.isEmpty() || chunks.getLast().length + length > pool.chunkBytes()) {
      chunks.add(pool.take());
    }
    Chunk chunk = chunks.getLast();
    System.arraycopy(batch.array(), batch.offset(), chunk.slab, chunk.start + chunk.length, length);
    chunk.length += length;
    edges += batch.count();
    leastSource = Bits.minUnsigned(leastSource, batch.leastSource());
    mostSource = Bits.maxUnsigned(mostSource, batch.mostSource());
  }

  /** How many were added. */
  public long edges() {
    return edges;
  }

  public long leastSource() {
    return leastSource;
  }

  public long mostSource() {
    return mostSource;
  }

  /** Visits each batch. */
  public void read(TaskThread thread, Consumer<PackedEdges> reader) {
    chunks.forEach(chunk -> read(chunk, thread, reader));
  }

  /** Visits each batch for the last time, and frees its memory. */
  public void drain(TaskThread thread, Consumer<PackedEdges> reader) {
    new Part(chunks).drain(thread, reader);
    chunks.clear();
  }

  /** Moves the batches into parts of about so many bytes, which any threads may drain. */
  public List<Part> takeInParts(int bytes) {
    int each = Math.max(1, bytes / pool.chunkBytes());
    List<Part> parts = new ArrayList<>();
    for (int from = 0; from < chunks.size(); from += each) {
      parts.add(new Part(List.copyOf(chunks.subList(from, Math.min(chunks.size(), from + each)))));
    }
    chunks.clear();
    return parts;
  }

  /** Some of a buffer's batches. */
  public final class Part {
    private final List<Chunk> own;

    private Part(List<Chunk> own) {
      this.own = own;
    }

    /** Visits each batch, and frees its memory. Call it only once. */
    public void drain(TaskThread thread, Consumer<PackedEdges> reader) {
      for (Chunk chunk : own) {
        read(chunk, thread, reader);
        pool.give(chunk);
      }
    }
  }

  /** Frees the memory without reading it. */
  public void discard() {
    chunks.forEach(pool::give);
    chunks.clear();
  }

  private void read(Chunk chunk, TaskThread thread, Consumer<PackedEdges> reader) {
    thread.checkAborted();
    PackedEdges batch = new PackedEdges(weighted, chunk.slab, chunk.start);
    for (int at = 0; at < chunk.length; at += batch.length()) {
      batch.moveTo(chunk.slab, chunk.start + at);
      reader.accept(batch);
    }
  }
}
