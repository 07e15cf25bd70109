package tessera.graph.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class ChunkPoolTest {
  private static final int THREADS = 32;

  @RepeatedTest(5)
  void threadsThatStartTogetherDoNotTakeASlabEach() throws Exception {
    ChunkPool pool = new ChunkPool(2_000_000, 512 << 20);
    CyclicBarrier start = new CyclicBarrier(THREADS);
    Callable<ChunkPool.Chunk> thread =
        () -> {
          start.await();
          return pool.take();
        };

    try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      for (Future<ChunkPool.Chunk> taken :
          threads.invokeAll(Collections.nCopies(THREADS, thread))) {
        taken.get();
      }
    }

    assertThat(pool.bytes()).isLessThan(20 << 20);
  }

  @Test
  void compactionKeepsWhatIsInUseAndDropsTheOtherSlabs() {
    ChunkPool pool = new ChunkPool(1000, 32 << 20);
    List<ChunkPool.Chunk> chunks = Stream.generate(pool::take).limit(2000).toList();
    for (int i = 0; i < chunks.size(); i++) {
      ChunkPool.Chunk chunk = chunks.get(i);
      chunk.length = pool.chunkBytes();
      Arrays.fill(chunk.slab, chunk.start, chunk.start + chunk.length, (byte) (i / 10));
      if (i % 10 > 0) {
        pool.give(chunk);
      }
    }

    pool.compact();

    assertThat(pool.bytes()).isBetween(pool.usedBytes(), pool.usedBytes() + (1 << 20));
    Stream.generate(pool::take)
        .limit(500)
        .forEach(
            fresh ->
                Arrays.fill(fresh.slab, fresh.start, fresh.start + pool.chunkBytes(), (byte) -1));
    for (int i = 0; i < chunks.size(); i += 10) {
      ChunkPool.Chunk chunk = chunks.get(i);
      assertThat(Arrays.copyOfRange(chunk.slab, chunk.start, chunk.start + chunk.length))
          .containsOnly(i / 10);
    }
    pool.discard();
    assertThat(pool.bytes()).isZero();
  }
}
