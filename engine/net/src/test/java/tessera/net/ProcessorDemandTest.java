package tessera.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.protocol.Health;

class ProcessorDemandTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    // cores, and of 100 ns: runnable, paused, tasks, process; then the demand and the supply
    "a stopped process's other threads on spare cores are no supply, 16, 85, 0, 20, 43, 85, 20",
    "on one core the compiler's time is supply, 1, 100, 0, 20, 95, 100, 95",
    "on one core another program's time is not, 1, 100, 0, 20, 25, 100, 25",
    "a collection pause is no demand, 16, 400, 75, 100, 1300, 100, 100",
  })
  void demandAndSupply(
      String claim,
      int cores,
      long runnable,
      long paused,
      long tasks,
      long process,
      long demand,
      long supply) {
    assertThat(new ProcessorDemand.Period(100, runnable, paused, tasks, process).usage(cores))
        .as(claim)
        .isEqualTo(new Health.Usage(demand, supply));
  }
}
