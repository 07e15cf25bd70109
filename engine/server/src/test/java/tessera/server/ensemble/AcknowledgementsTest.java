package tessera.server.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tessera.core.spi.MetadataStore.Copies;

@Timeout(60)
class AcknowledgementsTest {
  private static final Duration FOR_EVER = Duration.ofDays(1);
  private static final long EPOCH = 1L << 32;

  private Acknowledgements members = new Acknowledgements(3);

  @Test
  void writeWaitsForTheThirdMember() throws Exception {
    assertThat(write(1, FOR_EVER, 3)).isEqualTo(new Copies(3, 3, 0));
    FutureTask<Copies> waiting = startWaitingWrite(2);

    members.logged(2, EPOCH + 2);
    assertThat(waiting.get()).isEqualTo(new Copies(3, 3, 0));
  }

  @Test
  void writeGoesOnWithoutAMemberThatHasDisconnected() throws Exception {
    write(1, FOR_EVER, 3);
    FutureTask<Copies> waiting = startWaitingWrite(2);

    members.disconnected(2);
    assertThat(waiting.get()).isEqualTo(new Copies(2, 3, 1));
  }

  @Test
  void noWriteIsDoneWithoutAMemberWhileItsLeaseLasts() throws Exception {
    write(1, FOR_EVER, 3);
    long before = System.nanoTime();
    assertThat(members.lease(2, true)).isTrue();
    members.disconnected(2);

    assertThat(write(2, Duration.ZERO, 2)).isEqualTo(new Copies(2, 3, 1));

    assertThat(Duration.ofNanos(System.nanoTime() - before))
        .isGreaterThanOrEqualTo(WriteLeases.LENGTH);
    assertThat(members.lease(2, true)).isFalse();
  }

  @Test
  void whileTheEnsembleGrowsNoWriteIsDoneWithoutAMemberThatHasLeft() throws Exception {
    write(1, FOR_EVER, 3);
    FutureTask<Copies> waiting = startWaitingWrite(2);
    members.insistOnThree();
    members.disconnected(2);

    assertThat(members.await(EPOCH + 2, Duration.ZERO)).isFalse();
    members.logged(2, EPOCH + 2);
    assertThat(waiting.get()).isEqualTo(new Copies(3, 3, 0));
  }

  @Test
  void slowMemberIsAwaitedOnceAndAgainWhenItHasAnswered() throws Exception {
    write(1, FOR_EVER, 3);
    assertThat(write(2, Duration.ZERO, 2)).isEqualTo(new Copies(2, 3, 1));
    assertThat(write(3, FOR_EVER, 2)).isEqualTo(new Copies(2, 3, 1));

    members.logged(2, EPOCH + 2);
    FutureTask<Copies> waiting = startWaitingWrite(4);
    members.logged(2, EPOCH + 4);
    assertThat(waiting.get()).isEqualTo(new Copies(3, 3, 1));
  }

  @Test
  void memberThatIsStillCatchingUpIsNotAwaited() throws Exception {
    members.logged(2, EPOCH);

    assertThat(write(1, FOR_EVER, 2).disks()).isEqualTo(2);
  }

  @Test
  void threeOfFiveAreEnough() throws Exception {
    members = new Acknowledgements(5);
    write(1, FOR_EVER, 5);

    assertThat(write(2, FOR_EVER, 3).areTooFew()).isFalse();
  }

  /** The first so many members log it. */
  private Copies write(int number, Duration patience, int holders) throws InterruptedException {
    IntStream.range(0, holders).forEach(member -> members.logged(member, EPOCH + number));
    members.await(EPOCH + number, patience);
    return members.copies();
  }

  private FutureTask<Copies> startWaitingWrite(int number) {
    FutureTask<Copies> write = new FutureTask<>(() -> write(number, FOR_EVER, 2));
    Thread writer = Thread.ofPlatform().daemon().start(write);
    await().until(() -> write.isDone() || writer.getState() == Thread.State.TIMED_WAITING);
    assertThat(write).isNotDone();
    return write;
  }
}
