package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulateTest {
  @ParameterizedTest
  @ValueSource(strings = {"5000 1000", "--workers 0", "--workers 4294967298", "1", "one 2"})
  void aCommandThatWouldCheckNothingDoesNotPass(String command) {
    assertThat(Simulate.run(command.split(" "))).isEqualTo(2);
  }
}
