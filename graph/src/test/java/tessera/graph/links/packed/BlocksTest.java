package tessera.graph.links.packed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.RepeatedTest;

class BlocksTest {
  private static final int LANES = 32;

  @RepeatedTest(5)
  void lanesThatStartTogetherDoNotTakeASlabEach() throws Exception {
    Blocks blocks = new Blocks(2_000_000, 512 << 20);
    CyclicBarrier start = new CyclicBarrier(LANES);
    Callable<Blocks.Block> lane =
        () -> {
          start.await();
          return blocks.take();
        };

    try (ExecutorService lanes = Executors.newFixedThreadPool(LANES)) {
      for (Future<Blocks.Block> taken : lanes.invokeAll(Collections.nCopies(LANES, lane))) {
        taken.get();
      }
    }

    assertThat(blocks.bytes()).isLessThan(20 << 20);
  }
}
