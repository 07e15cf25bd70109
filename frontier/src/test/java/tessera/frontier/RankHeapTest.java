package tessera.frontier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RankHeapTest {
  @Test
  void nanComesLastAndZerosTie() {
    double[] ranks = {Double.NaN, -0.0, 0.0, -3, 2};
    RankHeap heap = new RankHeap(1, 0);
    for (int position = 0; position < ranks.length; position++) {
      heap.add(ranks[position], position);
    }

    List<Integer> order = new ArrayList<>();
    for (; heap.size() > 0; heap.pop()) {
      order.add(heap.bestPosition());
    }
    assertThat(order).containsExactly(4, 1, 2, 3, 0);
  }
}
