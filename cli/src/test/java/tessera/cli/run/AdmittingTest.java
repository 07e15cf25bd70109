package tessera.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import tessera.client.RequestException;
import tessera.client.RequestException.Reason;

class AdmittingTest {
  private static final Optional<String> WAITING = Optional.of("waiting for storage: a mount");

  @Test
  void requestIsRepeatedWhileTheLeaderWaitsAndItsRefusalEndsThat() throws Exception {
    RequestException silence = failure(Reason.OUTCOME_UNKNOWN);
    RequestException refusal = failure(Reason.REFUSED);
    Queue<RequestException> outcomes = new ArrayDeque<>(List.of(silence, silence, refusal));
    Runnable request =
        () -> {
          throw outcomes.remove();
        };

    assertThatThrownBy(() -> Admitting.repeat(request, () -> WAITING)).isSameAs(refusal);
    assertThat(outcomes).isEmpty();
  }

  @Test
  void repeatsEndThoughTheLeaderGoesOnWaiting() throws Exception {
    RequestException silence = failure(Reason.OUTCOME_UNKNOWN);
    Queue<RequestException> outcomes = new ArrayDeque<>(Collections.nCopies(10, silence));
    Runnable request =
        () -> {
          throw outcomes.remove();
        };

    assertThatThrownBy(() -> Admitting.repeat(request, () -> WAITING))
        .hasMessageStartingWith(WAITING.orElseThrow());
  }

  @Test
  void silenceWithoutAReasonIsReported() throws Exception {
    RequestException silence = failure(Reason.UNREACHABLE);
    Runnable request =
        () -> {
          throw silence;
        };

    assertThatThrownBy(() -> Admitting.repeat(request, Optional::empty)).isSameAs(silence);
  }

  private static RequestException failure(Reason reason) throws ReflectiveOperationException {
    var constructor = RequestException.class.getDeclaredConstructor(Reason.class, String.class);
    constructor.setAccessible(true);
    return constructor.newInstance(reason, reason.name());
  }
}
