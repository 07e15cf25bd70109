package tessera.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergeQueueTest {
  private final MergeQueue queue = new MergeQueue();

  /** Not synchronized: the queue must let only one thread at a time add to it. */
  private long total;

  @Test
  void writesToABusyPartitionAreCopiedAndMergedByTheCommit() {
    List<Byte> merged = new ArrayList<>();
    MergeQueue.Merger recording = (bytes, at, _) -> merged.add(bytes[at]);
    byte[] reused = {0, 7};

    // The other thread returns while this one is still merging.
    queue.submit(
        (_, _, _) -> CompletableFuture.runAsync(() -> queue.submit(recording, reused, 1, 1)).join(),
        reused,
        0,
        0);
    reused[1] = 9;
    assertThat(merged).isEmpty();

    queue.endRound();
    queue.endRound();
    assertThat(merged).containsExactly((byte) 7);
  }

  @Test
  void everyWriteIsMergedExactlyOnceEvenIfTheQueueOverflows() throws InterruptedException {
    List<Thread> threads =
        IntStream.range(0, 4).mapToObj(_ -> Thread.ofPlatform().start(this::submitMany)).toList();
    for (Thread thread : threads) {
      thread.join();
    }
    queue.endRound();

    assertThat(total).isEqualTo(4 * 20 * (99 * 100 / 2));
  }

  private void submitMany() {
    byte[] writes = new byte[MergeQueue.MAX_QUEUED_BYTES / 4];
    for (int i = 0; i < 2000; i++) {
      int length = i % 10 == 0 ? writes.length : 1;
      writes[length - 1] = (byte) (i % 100);
      queue.submit(this::addLastByte, writes, 0, length);
    }
  }

  private void addLastByte(byte[] bytes, int at, int length) {
    long before = total;
    Thread.yield();
    total = before + bytes[at + length - 1];
  }
}
