package tessera.graph.layout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CsrEdgesTest {

  @Test
  void aPartitionMayHaveMoreEdgesThanAnIntCounts() {
    long[] degrees = {3, 1L << 31, 0, (1L << 31) - 3, 0, 9L << 32, 1, 0};

    CsrEdges.Starts starts = new CsrEdges.Starts(degrees.length, vertex -> degrees[vertex]);

    assertThat(starts.of(0)).isZero();
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      assertThat(starts.of(vertex + 1) - starts.of(vertex)).isEqualTo(degrees[vertex]);
    }
  }
}
