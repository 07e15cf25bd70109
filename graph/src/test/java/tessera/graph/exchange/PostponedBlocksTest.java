package tessera.graph.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.graph.exchange.PostponedBlocks.Block;

class PostponedBlocksTest {
  private final PostponedBlocks queue =
      new PostponedBlocks(Stream.generate(() -> new long[1]).limit(4).toList(), 2);

  @Test
  void refusesBlocksBeyondAPartitionsShareOrTheCapacity() {
    assertThat(Stream.of(0, 0, 0, 1, 2, 3).map(this::offer))
        .containsExactly(true, true, false, true, true, false);
  }

  @Test
  void valuesAreReusedOnlyAfterTheyHaveBeenMerged() {
    Block first = new Block(0, List.of(), new long[1]);
    assertThat(queue.offer(first)).isPresent();
    Stream.of(0, 1, 2).forEach(this::offer);

    queue.mergeNext(_ -> assertThat(offer(3)).isFalse());

    assertThat(queue.offer(new Block(3, List.of(), new long[1]))).containsSame(first.values());
  }

  @Test
  void mergesTheLongestQueueFirstAndOneBlockOfAPartitionAtATime() {
    Stream.of(0, 1, 1).forEach(this::offer);
    List<Integer> merged = new ArrayList<>();

    queue.mergeNext(
        block -> {
          merged.add(block.partition());
          // As another thread would, meanwhile.
          assertThat(queue.mergeNext(other -> merged.add(other.partition()))).isTrue();
          assertThat(queue.mergeNext(other -> merged.add(other.partition()))).isFalse();
        });
    assertThat(queue.isEmpty()).isFalse();
    assertThat(queue.mergeNext(block -> merged.add(block.partition()))).isTrue();

    assertThat(merged).containsExactly(1, 0, 1);
    assertThat(queue.isEmpty()).isTrue();
  }

  private boolean offer(int partition) {
    return queue.offer(new Block(partition, List.of(), new long[1])).isPresent();
  }
}
