package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tessera.api.TableReply;
import tessera.api.TableRequest;
import tessera.client.RequestException.Reason;
import tessera.protocol.Reply;

class TableClientTest {
  private final CompletableFuture<TableReply> stamp = new CompletableFuture<>();
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();

  @Test
  void anUpdateThatWaitedForItsStampGetsOnlyWhatIsLeftOfTheTimeLimit() {
    assertFailsAs(updateAfterWaiting(Duration.ofNanos(1)), Reason.OUTCOME_UNKNOWN);
  }

  @Test
  void updateThatIsAnsweredInTimeIsSaved() {
    CompletableFuture<Void> update = updateAfterWaiting(Duration.ofDays(1_000_000));
    reply.complete(new Reply.Served(List.of(TableReply.CODEC.encode(new TableReply.Saved()))));
    assertThat(update).isCompleted();
  }

  @Test
  void refusedUpdateReportsTheRefusal() {
    CompletableFuture<Void> update = updateAfterWaiting(Duration.ofDays(1));
    reply.completeExceptionally(new RequestException(Reason.REFUSED, "it is not running"));
    assertFailsAs(update, Reason.REFUSED);
  }

  @Test
  void idThatWouldBeTakenForAnotherIsRefused() {
    reply.complete(new Reply.Served(List.of(TableReply.CODEC.encode(new TableReply.Saved()))));
    TableClient table = table(Duration.ofDays(1));
    for (String id : List.of("post-\ud83d", "")) {
      CompletableFuture<Void> update = table.update(1, 1, id);
      assertThat(update).isCompletedExceptionally();
      assertFailsAs(update, Reason.BAD_REQUEST);
    }
    assertThat(table.update(1, 1, "post-\ud83d\ude00")).isNotCompletedExceptionally();
  }

  @Test
  void readIsAnsweredWhileAnUpdateOfTheSameMomentWaits() {
    List<Runnable> lingering = new ArrayList<>();
    Reply value = new Reply.Served(List.of(TableReply.CODEC.encode(new TableReply.Value(5))));
    Function<List<byte[]>, CompletableFuture<Reply>> takesOnlyReads =
        call ->
            call.stream()
                    .map(TableRequest.CODEC::decode)
                    .allMatch(TableRequest.Get.class::isInstance)
                ? CompletableFuture.completedFuture(value)
                : reply;
    TableClient table =
        new TableClient(
            () ->
                new ServiceClient<>(
                    TableRequest.CODEC,
                    TableReply.CODEC,
                    takesOnlyReads,
                    lingering::add,
                    Runnable::run),
            new Stamps(() -> stamp, () -> 0, Runnable::run),
            Duration.ofDays(1),
            Runnable::run);

    CompletableFuture<Void> update = table.update(1, 1, "id");
    CompletableFuture<OptionalLong> read = table.get(7);
    lingering.forEach(Runnable::run);

    assertThat(read).isCompletedWithValue(OptionalLong.of(5));
    assertThat(update).isNotDone();
  }

  private CompletableFuture<Void> updateAfterWaiting(Duration timeout) {
    CompletableFuture<Void> update = table(timeout).update(1, 1);
    stamp.complete(new TableReply.Stamp(7));
    return update;
  }

  private TableClient table(Duration timeout) {
    var service =
        new ServiceClient<>(
            TableRequest.CODEC, TableReply.CODEC, _ -> reply, Runnable::run, Runnable::run);
    Stamps stamps = new Stamps(() -> stamp, () -> 0, Runnable::run);
    return new TableClient(() -> service, stamps, timeout, Runnable::run);
  }

  private static void assertFailsAs(CompletableFuture<Void> update, Reason reason) {
    assertThatThrownBy(() -> Client.await(update))
        .isInstanceOfSatisfying(
            RequestException.class, failure -> assertThat(failure.reason()).isEqualTo(reason));
  }
}
