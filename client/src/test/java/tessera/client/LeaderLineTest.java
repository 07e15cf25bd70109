package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.client.RequestException.Reason;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;

class LeaderLineTest {
  private static final Request CALL = new Request.Call("job", "service", List.of());
  private static final Reply SERVED = new Reply.Served(List.of());
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final FakeControllers cluster = new FakeControllers();
  private final LeaderLine leader = new LeaderLine(List.of("a", "b", "c"), cluster, cluster);

  @Test
  void aRequestGoesOnlyToTheLeader() {
    cluster.standsBy("b");
    cluster.leads("c", _ -> Optional.of(SERVED));
    assertThat(ask(Duration.ofMillis(1))).isCompletedWithValue(SERVED);
    assertThat(cluster.deliveries).containsExactly("c");
  }

  @Test
  void aPausedLeaderIsLeftForItsSuccessor() {
    cluster.leads("a", _ -> Optional.of(SERVED));
    ask(Duration.ofSeconds(1));
    cluster.pause("a");
    cluster.leads("b", _ -> Optional.of(SERVED));
    assertThat(ask(Duration.ofSeconds(2))).isCompletedWithValue(SERVED);
  }

  @Test
  void aCutOffLeaderThatStillClaimsTheLeadIsLeftToo() {
    cluster.leads("a", _ -> Optional.empty());
    CompletableFuture<Reply> reply = ask(Duration.ofSeconds(1));
    cluster.leads("b", _ -> Optional.of(SERVED));
    cluster.advance(Duration.ofSeconds(1));
    assertThat(reply).isCompletedWithValue(SERVED);
  }

  @Test
  void aRequestOutlivesARestartOfEveryController() {
    cluster.leads("a", _ -> Optional.empty());
    CompletableFuture<Reply> reply = ask(Duration.ofSeconds(1));
    cluster.kill("a");
    cluster.advance(Duration.ofSeconds(10));
    cluster.leads("a", _ -> Optional.of(SERVED));
    cluster.advance(Duration.ofSeconds(1));
    assertThat(reply).isCompletedWithValue(SERVED);
  }

  @Test
  void aBusyLeaderIsAskedAgain() {
    cluster.leads("a", _ -> Optional.of(cluster.deliveries.size() < 4 ? new Reply.Busy() : SERVED));
    assertThat(ask(Duration.ofSeconds(1))).isCompletedWithValue(SERVED);
  }

  @Test
  void aRequestThatFoundNoLeaderIsKnownToHaveChangedNothing() {
    cluster.standsBy("a");
    cluster.pause("b");
    assertThat(reason(ask(TIMEOUT))).isEqualTo(Reason.UNREACHABLE);
    assertThat(cluster.deliveries).isEmpty();
  }

  @Test
  void anUnansweredRequestHasAnUnknownOutcome() {
    cluster.leads("a", _ -> Optional.empty());
    assertThat(reason(ask(TIMEOUT))).isEqualTo(Reason.OUTCOME_UNKNOWN);
  }

  @Test
  void aRefusalSpeaksOnlyForItsOwnCopy() {
    Optional<Reply> refusal = Optional.of(Reply.badInput("the job has stopped"));
    cluster.leads("a", _ -> cluster.deliveries.size() == 1 ? Optional.empty() : refusal);
    assertThat(reason(ask(TIMEOUT))).isEqualTo(Reason.OUTCOME_UNKNOWN);
    assertThat(reason(ask(TIMEOUT))).isEqualTo(Reason.BAD_REQUEST);
  }

  @Test
  void closingFailsWhatIsUnansweredAndWhatIsAskedLater() {
    cluster.leads("a", _ -> Optional.empty());
    CompletableFuture<Reply> reply = ask(Duration.ofSeconds(1));
    leader.close();
    assertThat(reason(ask(Duration.ZERO))).isEqualTo(Reason.UNREACHABLE);
    assertThat(reason(reply)).isEqualTo(Reason.OUTCOME_UNKNOWN);
  }

  @Test
  void callsShareABatchAndEachGetsItsOwnReplies() {
    cluster.leads("a", call -> Optional.of(new Reply.Served(((Request.Call) call).requests())));
    ServiceClient<Integer, Integer> echo =
        new ServiceClient<>(
            "job",
            "echo",
            Codec.INT,
            Codec.INT,
            request -> leader.ask(request, TIMEOUT),
            cluster::post,
            Runnable::run);
    List<CompletableFuture<Integer>> singles = new ArrayList<>();
    IntStream.range(0, 20_000).forEach(number -> singles.add(echo.call(number)));
    CompletableFuture<List<Integer>> several = echo.callAll(List.of(7, 8, 9));
    cluster.advance(Duration.ofSeconds(1));

    assertThat(singles.stream().map(CompletableFuture::resultNow).toList())
        .isEqualTo(IntStream.range(0, 20_000).boxed().toList());
    assertThat(several).isCompletedWithValue(List.of(7, 8, 9));
    assertThat(cluster.deliveries).hasSize(2);
  }

  private CompletableFuture<Reply> ask(Duration wait) {
    CompletableFuture<Reply> reply = leader.ask(CALL, TIMEOUT);
    cluster.advance(wait);
    return reply;
  }

  private static Reason reason(CompletableFuture<Reply> reply) {
    return ((RequestException) reply.exceptionNow()).reason();
  }
}
