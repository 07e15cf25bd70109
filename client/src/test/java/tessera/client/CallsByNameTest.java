package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.client.RequestException.Reason;
import tessera.protocol.Reply;
import tessera.protocol.Request;

class CallsByNameTest {
  private final FakeControllers controllers = new FakeControllers();
  private final LeaderConnection leader =
      new LeaderConnection(List.of("a"), controllers, controllers);
  private final CallsByName calls =
      new CallsByName(
          "job",
          "counts",
          Duration.ofMinutes(1),
          (request, limit) -> leader.ask(request, limit, null));

  /** The submission of the job that handled each call. */
  private final List<Long> handled = new ArrayList<>();

  private long submission = 1;
  private boolean losingReplies;

  @BeforeEach
  void lead() {
    controllers.leads("a", this::answer);
  }

  @Test
  void callThatMayHaveCountedIsNotRepeatedInALaterJob() {
    losingReplies = true;
    CompletableFuture<Reply> call = calls.apply(List.of());
    controllers.advance(Duration.ofSeconds(1));
    submission = 2;
    losingReplies = false;
    controllers.advance(Duration.ofSeconds(10));

    assertThat(handled).containsExactly(1L);
    assertThat(call.handle((reply, thrown) -> ((RequestException) thrown.getCause()).reason()))
        .isCompletedWithValue(Reason.OUTCOME_UNKNOWN);
  }

  @Test
  void newCallGoesToTheJobThatNowHasTheName() {
    for (submission = 1; submission <= 2; submission++) {
      CompletableFuture<Reply> call = calls.apply(List.of());
      controllers.advance(Duration.ofSeconds(1));
      assertThat(call).isCompletedWithValue(new Reply.Served(List.of()));
    }
    assertThat(handled).containsExactly(1L, 2L);
  }

  private Optional<Reply> answer(Request request) {
    if (!(request instanceof Request.Call call)) {
      return Optional.of(new Reply.Identified(List.of(submission), 0));
    } else if (call.submission().orElse(submission) != submission) {
      return Optional.of(Reply.error("a later job took the name"));
    }
    handled.add(submission);
    return losingReplies ? Optional.empty() : Optional.of(new Reply.Served(List.of()));
  }
}
