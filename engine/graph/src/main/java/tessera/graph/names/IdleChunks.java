package tessera.graph.names;

import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The {@link Chunk}s that a worker's tasks have finished with. Each death starts the scan's step
 * anew, and fresh chunks would take a gigabyte beside the old ones until those are collected. They
 * are held weakly, so the end of the scan frees them. Safe for any thread.
 */
final class IdleChunks {
  private final Queue<WeakReference<Chunk>> idle = new ConcurrentLinkedQueue<>();
  private final boolean weighted;

  IdleChunks(boolean weighted) {
    this.weighted = weighted;
  }

  Chunk take(int expectedBytes) {
    for (var held = idle.poll(); held != null; held = idle.poll()) {
      Chunk chunk = held.get();
      if (chunk != null) {
        return chunk;
      }
    }
    return new Chunk(expectedBytes, weighted);
  }

  void giveBack(Chunk chunk) {
    idle.add(new WeakReference<>(chunk));
  }
}
