package tessera.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterSizeTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  @Test
  void moreThreadsThanCoresStillMakeOneWorker() {
    assertThat(ClusterSize.fitting(0, CORES + 1, 0)).isEqualTo(new ClusterSize(1, CORES + 1));
  }

  @Test
  void moreWorkersThanCoresStillHaveOneThreadEach() {
    assertThat(ClusterSize.fitting(CORES + 1, 0, 0)).isEqualTo(new ClusterSize(CORES + 1, 1));
  }
}
