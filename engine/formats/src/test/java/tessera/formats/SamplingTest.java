package tessera.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.formats.remote.Sampling;

class SamplingTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Callable<Double> NEVER = () -> new CompletableFuture<Double>().get();

  @Test
  void allSamplesCountWhenAllCome() throws IOException {
    assertThat(Sampling.mean(List.of(() -> 1.0, () -> 3.0), LONG, LONG)).hasValue(2);
  }

  @Test
  void sampleThatNeverArrivesIsSkipped() throws IOException {
    assertThat(Sampling.mean(List.of(NEVER, () -> 3.0), LONG, Duration.ZERO)).hasValue(3);
    assertThat(Sampling.mean(List.of(NEVER), Duration.ZERO, LONG)).isEmpty();
  }

  @Test
  void aFailureIsNotHidden() {
    Callable<Double> failing =
        () -> {
          throw new IOException("unreadable");
        };
    assertThatIOException().isThrownBy(() -> Sampling.mean(List.of(NEVER, failing), LONG, LONG));
  }
}
