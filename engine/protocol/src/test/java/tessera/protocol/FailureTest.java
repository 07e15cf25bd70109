package tessera.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailureTest {
  @Test
  void aHugeMessageLosesItsMiddleSoThatHeartbeatsCanCarryIt() {
    String message = "first " + "x".repeat(2 << 20) + " last";
    Throwable thrown = new IllegalStateException(message, new ArithmeticException("the cause"));

    Failure failure = Failure.of(new Failure.At("round 3", thrown));

    byte[] bytes = Wire.encode(Failure.class, failure);
    assertThat(bytes.length).isLessThan(100 << 10);
    assertThat(Wire.decode(Failure.class, bytes)).isEqualTo(failure);
    assertThat(failure.message()).startsWith("round 3: ").contains("first").endsWith("last");
    assertThat(failure.stack()).contains("FailureTest", "the cause");
  }
}
