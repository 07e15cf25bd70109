package tessera.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessorContentionTest {
  private static final long SECOND = 1_000_000_000;

  /** The figures are the percent of one core that each of two children uses. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "two jobs share a core,      1, 35, 30, true",
    "one job has it to itself,   1, 95,  2, false",
    "the machine gives a quarter, 1, 13, 12, false",
    "cores are plentiful,        8, 100, 100, false"
  })
  void childrenCompeteOnlyIfSeveralFillTheCores(
      String situation, int cores, long first, long second, boolean contended) {
    ProcessorContention contention = new ProcessorContention(cores, 0);
    Map<Long, Long> used = Map.of(1L, first * SECOND / 100, 2L, second * SECOND / 100);

    contention.measured(SECOND, used);
    assertThat(contention.isContended(SECOND)).as(situation).isEqualTo(contended);

    contention.measured(5 * SECOND, used);
    assertThat(contention.isContended(5 * SECOND)).isFalse();
  }
}
