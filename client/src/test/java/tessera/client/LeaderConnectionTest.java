package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.client.RequestException.Reason;
import tessera.protocol.Identity;
import tessera.protocol.Reply;
import tessera.protocol.Request;

class LeaderConnectionTest {
  private static final Request CALL = new Request.Call("job", "service", List.of());
  private static final Reply SERVED = new Reply.Served(List.of());
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final FakeControllers cluster = new FakeControllers();
  private final LeaderConnection leader =
      new LeaderConnection(List.of("a", "b", "c"), cluster, cluster);

  @Test
  void aRequestGoesOnlyToTheLeader() {
    cluster.standsBy("b");
    cluster.leads("c", _ -> Optional.of(SERVED));
    assertThat(ask(Duration.ofMillis(1))).isCompletedWithValue(SERVED);
    assertThat(cluster.deliveries).containsExactly("c");
  }

  @Test
  void requestThatKeepsTheLeaderSilentForLongIsAnsweredInTheEnd() {
    cluster.leads("a", _ -> Optional.of(SERVED));
    cluster.work = Duration.ofSeconds(7);
    assertThat(ask(TIMEOUT)).isCompletedWithValue(SERVED);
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
  void aPausedLeaderIsLeftByRequestsThatAllHaveShortTimeouts() {
    cluster.leads("a", _ -> Optional.of(SERVED));
    ask(Duration.ofSeconds(1));
    cluster.pause("a");
    cluster.leads("b", _ -> Optional.of(SERVED));

    for (int call = 0; call < 6; call++) {
      var _ = leader.ask(CALL, Duration.ofMillis(300), null);
      cluster.advance(Duration.ofMillis(400));
    }

    assertThat(ask(Duration.ofMillis(1))).isCompletedWithValue(SERVED);
  }

  @Test
  void answerThatIsArrivingSlowlyIsNotAskedForAgainUntilItStalls() {
    LeaderConnection only = new LeaderConnection(List.of("a"), cluster, cluster);
    cluster.leads("a", _ -> Optional.empty());
    CompletableFuture<Reply> reply = only.ask(CALL, TIMEOUT, null);
    cluster.advance(Duration.ofMillis(1));
    cluster.pause("a");
    cluster.bytesUnderWay = nanos -> Math.max(1, Duration.ofSeconds(15).toNanos() - nanos);

    cluster.advance(Duration.ofSeconds(15));
    assertThat(cluster.deliveries).hasSize(1);
    assertThat(cluster.connections).isOne();

    cluster.leads("a", _ -> Optional.of(SERVED));
    cluster.advance(Duration.ofSeconds(6));
    assertThat(reply).isCompletedWithValue(SERVED);
  }

  @Test
  void aLeaderThatWasAddedSinceIsFoundThroughAStandby() {
    cluster.standsBy("c", "a", "b", "c", "d", "e");
    cluster.leads("e", _ -> Optional.of(SERVED));

    assertThat(ask(Duration.ofSeconds(1))).isCompletedWithValue(SERVED);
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
  void drainThatTimesOutBlamesTheClusterOnlyIfThatHasFallenSilent() {
    Request drain = new Request.Drain("worker");
    cluster.leads("a", _ -> Optional.of(new Reply.Busy()));
    CompletableFuture<Reply> waiting = leader.ask(drain, TIMEOUT, null);
    CompletableFuture<Reply> unanswered = leader.ask(drain, TIMEOUT.multipliedBy(2), null);
    cluster.advance(TIMEOUT.plusSeconds(1));
    cluster.pause("a");
    cluster.advance(TIMEOUT);

    assertThat(reason(waiting)).isEqualTo(Reason.OUTCOME_UNKNOWN);
    assertThat(waiting.exceptionNow()).hasMessageStartingWith("the leader had not finished");
    assertThat(unanswered.exceptionNow()).hasMessageStartingWith("the cluster did not answer");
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
  void refusalOfARetryDoesNotProveThatTheFirstAttemptFailed() {
    Optional<Reply> refusal = Optional.of(Reply.badInput("the job has stopped"));
    cluster.leads("a", _ -> cluster.deliveries.size() == 1 ? Optional.empty() : refusal);
    assertThat(reason(ask(TIMEOUT))).isEqualTo(Reason.OUTCOME_UNKNOWN);
    assertThat(reason(ask(TIMEOUT))).isEqualTo(Reason.BAD_REQUEST);
  }

  @Test
  void aCallWhoseRepliesAreTooLargeIsNotRepeatedAndMayHaveCounted() {
    cluster.leads("a", _ -> Optional.of(new Reply.Oversized()));
    assertThat(reason(ask(Duration.ofSeconds(1)))).isEqualTo(Reason.OUTCOME_UNKNOWN);
    assertThat(cluster.deliveries).hasSize(1);
  }

  @Test
  void forwardedRequestIsNotRepeatedAfterAPauseInWhichItsClientHungUp() {
    AtomicBoolean waiting = new AtomicBoolean(true);
    cluster.leads("a", _ -> Optional.empty());
    CompletableFuture<Reply> reply =
        leader.ask(CALL, TIMEOUT, new LeaderConnection.Caller(Identity.ANY_NODE, waiting::get));
    cluster.advance(Duration.ofSeconds(1));

    cluster.pauseClient(Duration.ofSeconds(5));
    cluster.advance(Duration.ofMillis(100));
    waiting.set(false);
    cluster.advance(Duration.ofSeconds(1));

    assertThat(cluster.deliveries).hasSize(1);
    assertThat(reason(reply)).isEqualTo(Reason.OUTCOME_UNKNOWN);
  }

  @Test
  void forwardedRequestIsRepeatedAfterAPauseIfItsClientStillWaits() {
    cluster.leads("a", _ -> Optional.of(SERVED).filter(_ -> cluster.deliveries.size() > 1));
    CompletableFuture<Reply> reply =
        leader.ask(CALL, TIMEOUT, new LeaderConnection.Caller(Identity.ANY_NODE, () -> true));
    cluster.advance(Duration.ofSeconds(1));

    cluster.pauseClient(Duration.ofSeconds(5));
    cluster.advance(Duration.ofSeconds(1));

    assertThat(reply).isCompletedWithValue(SERVED);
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
    ServiceClient<Integer, Integer> echo = service(Codec.INT);
    List<CompletableFuture<Integer>> singles = new ArrayList<>();
    IntStream.range(0, 25_000).forEach(number -> singles.add(echo.call(number)));
    CompletableFuture<List<Integer>> several = echo.callAll(List.of(7, 8, 9));
    cluster.advance(Duration.ofSeconds(1));

    assertThat(singles.stream().map(CompletableFuture::resultNow).toList())
        .isEqualTo(IntStream.range(0, 25_000).boxed().toList());
    assertThat(several).isCompletedWithValue(List.of(7, 8, 9));
    assertThat(cluster.deliveries).hasSize(2);
  }

  @Test
  void aLargeCallDoesNotGetItsNeighboursRefused() {
    cluster.leads(
        "a",
        request ->
            Optional.of(
                request instanceof Request.Call call && call.bytes() <= Request.Call.MOST_BYTES
                    ? new Reply.Served(call.requests())
                    : Reply.badInput("too large")));
    ServiceClient<byte[], byte[]> echo = service(Codec.BYTES);
    CompletableFuture<byte[]> small = echo.call(new byte[1000]);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> echo.call(new byte[Request.Call.MOST_BYTES]));
    CompletableFuture<byte[]> large = echo.call(new byte[Request.Call.MOST_BYTES - 500]);
    cluster.advance(Duration.ofSeconds(1));

    assertThat(small.state()).isEqualTo(Future.State.SUCCESS);
    assertThat(large.state()).isEqualTo(Future.State.SUCCESS);
  }

  @Test
  void aRequestThatFitsNoFrameFailsAlone() {
    cluster.leads("a", _ -> Optional.empty());
    List<byte[]> requests = Collections.nCopies(65, new byte[1 << 20]);
    CompletableFuture<Reply> huge =
        leader.ask(new Request.Call("job", "service", requests), TIMEOUT, null);
    CompletableFuture<Reply> usual = ask(Duration.ofSeconds(3));
    cluster.leads("a", _ -> Optional.of(SERVED));
    cluster.advance(Duration.ofSeconds(10));

    assertThat(reason(huge)).isEqualTo(Reason.BAD_REQUEST);
    assertThat(usual).isCompletedWithValue(SERVED);
  }

  @Test
  void aSecondCloseWaitsForTheFirstSoThatNeitherStopsTheLoopEarly() {
    leader.close();
    CompletableFuture<Void> second = leader.close();
    assertThat(second).isNotDone();
    cluster.advance(Duration.ZERO);
    assertThat(second).isCompleted();
  }

  private <T> ServiceClient<T, T> service(Codec<T> codec) {
    return new ServiceClient<>(
        codec,
        codec,
        requests -> leader.ask(new Request.Call("job", "echo", requests), TIMEOUT, null),
        cluster::post,
        Runnable::run);
  }

  private CompletableFuture<Reply> ask(Duration wait) {
    CompletableFuture<Reply> reply = leader.ask(CALL, TIMEOUT, null);
    cluster.advance(wait);
    return reply;
  }

  private static Reason reason(CompletableFuture<Reply> reply) {
    return ((RequestException) reply.exceptionNow()).reason();
  }
}
