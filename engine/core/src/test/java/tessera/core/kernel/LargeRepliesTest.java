package tessera.core.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Codec;
import tessera.api.Partitioner;
import tessera.core.coordinator.checkpoint.CallQueue;
import tessera.core.driver.program.Dispatch;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;
import tessera.protocol.Frames;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;

/** A service that answers a number with that many MiB. */
class LargeRepliesTest {
  private final FakeWorkers workers =
      new FakeWorkers(
          3,
          tables ->
              tables.service(
                  "bulk",
                  Codec.INT,
                  Codec.BYTES,
                  mebibytes -> mebibytes,
                  Partitioner.hash(),
                  (_, sizes) -> sizes.stream().map(size -> new byte[size << 20]).toList()));

  private final CallQueue calls = new CallQueue(() -> true);
  private final List<Class<?>> answers = new ArrayList<>();

  @Test
  void callsWhoseRepliesDoNotFitInTheRoundAreToBeSentAgain() {
    ask(9, 10, 11);
    ask(12, 13);
    serve(nextRound());
    save();
    assertThat(answers).containsExactly(Reply.Served.class, Reply.Busy.class);
  }

  @Test
  void aCallWhoseRepliesFitInNoRoundIsToldSo() {
    ask(24, 25);
    serve(nextRound());
    ask(1);
    serve(nextRound());
    save();
    assertThat(answers).containsExactly(Reply.Oversized.class, Reply.Served.class);
  }

  @Test
  void roundsWaitForACheckpointOnceMuchIsHeldBack() {
    for (int round = 0; round < 2; round++) {
      ask(16, 17);
      serve(nextRound());
    }
    ask(1);
    CompletableFuture<List<Request.Call>> third = nextRound();
    assertThat(third).isNotDone();
    save();
    assertThat(third).isCompleted();
  }

  @Test
  void roundTakesNoMoreCallsThanItsLimitButAlwaysOne() {
    for (int call = 0; call < 3; call++) {
      calls.add(new Request.Call("job", "bulk", List.of(new byte[600_000])), _ -> {});
    }

    calls.limitRounds(1 << 20);
    assertThat(nextRound().resultNow()).hasSize(2);
    calls.limitRounds(1);
    assertThat(nextRound().resultNow()).hasSize(1);
  }

  private void ask(int... mebibytes) {
    List<byte[]> requests = IntStream.of(mebibytes).mapToObj(Codec.INT::encode).toList();
    calls.add(new Request.Call("job", "bulk", requests), reply -> answers.add(reply.getClass()));
  }

  private CompletableFuture<List<Request.Call>> nextRound() {
    CompletableFuture<List<Request.Call>> taken = new CompletableFuture<>();
    calls.take(taken::complete);
    return taken;
  }

  private void serve(CompletableFuture<List<Request.Call>> taken) {
    Dispatch dispatch = new Dispatch(workers.job, workers.placement, taken.resultNow());
    RoundReport report =
        workers.serve(
            dispatch.commands().values().stream()
                .flatMap(order -> Wire.decode(RoundCommand.CallList.class, order).calls().stream())
                .toList());
    Frames.checkSize("the report", Wire.encode(RoundReport.class, report).length);
    calls.handled(dispatch.replies(report));
  }

  private void save() {
    calls.cut();
    calls.takeReplies().run();
  }
}
