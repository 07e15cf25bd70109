package tessera.formats.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatienceTest {
  @ParameterizedTest
  @CsvSource({"-1, 20", "0.5, 20", "3, 20", "12, 80", "1000, 120"})
  void starvedProcessWaitsLongerBeforeItCallsTheNameNodeSilent(double tasksPerCore, int seconds) {
    Duration limit = Duration.ofSeconds(20);
    long nanos = Duration.ofSeconds(seconds).toNanos();
    assertThat(Patience.hasRunOut(nanos, limit, tasksPerCore)).isFalse();
    assertThat(Patience.hasRunOut(nanos + 1, limit, tasksPerCore)).isTrue();
  }
}
