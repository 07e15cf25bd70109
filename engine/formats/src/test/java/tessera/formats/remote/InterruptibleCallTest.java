package tessera.formats.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.api.BadInputException;
import tessera.protocol.Fault;

class InterruptibleCallTest {
  @Test
  void uncheckedFailureOfALibraryIsAnOutageButBadInputIsNot() {
    assertThat(faultOf(new IllegalStateException("no token"))).isEqualTo(new Fault.Outage());
    assertThat(faultOf(new BadInputException("no such scheme"))).isEqualTo(new Fault.OfJob());
    assertThat(faultOf(new IllegalArgumentException("bad path"))).isEqualTo(new Fault.OfJob());
  }

  @Test
  void callThatNeverEndsIsGivenUp() {
    assertThatIOException()
        .isThrownBy(
            () -> InterruptibleCall.awaitWithin(Duration.ZERO, new CompletableFuture<>()::get))
        .withMessageContaining("no answer");
  }

  private static Fault faultOf(RuntimeException thrown) {
    return Fault.of(
        catchThrowable(
            () ->
                InterruptibleCall.await(
                    () -> {
                      throw thrown;
                    })));
  }
}
