package tessera.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.core.spi.FakeConnection;
import tessera.core.spi.ImmediateScheduler;
import tessera.protocol.ArgumentRules;
import tessera.protocol.EpochMessage;
import tessera.protocol.EpochPlan;
import tessera.protocol.Message.Envelope;
import tessera.protocol.Payload;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Network.Connection;

/** The receiving end, which sends only on the connections that it is handed. */
class StreamsTest {
  private static final long EPOCH = 7;

  private final List<EpochMessage> delivered = new ArrayList<>();
  private final FakeConnection live = new FakeConnection();
  private final FakeConnection dead = new FakeConnection();
  private final Peers peers = new Peers(new ImmediateScheduler(), new Unplugged(), null);
  private Streams streams = withColumns(1);

  @Test
  void onlyTheNextMessageOfThisEpochIsDelivered() {
    arrive(live, EPOCH - 1, 1);
    LongStream.of(2, 1, 1, 3, 2).forEach(sequence -> arrive(live, EPOCH, sequence));

    assertThat(delivered).containsExactly(numbered(1), numbered(2));
  }

  @Test
  void aTickAcknowledgesAllThatHasComeInOneMessage() {
    arrive(live, EPOCH, 1);
    arrive(live, EPOCH, 2);
    streams.tick();
    streams.tick();

    assertThat(live.takeSent()).containsExactly(acknowledgement(2));
  }

  @Test
  void aLateCopyOnADeadConnectionDoesNotSwallowTheAcknowledgement() {
    arrive(live, EPOCH, 1);
    arrive(dead, EPOCH, 1);
    assertThat(dead.takeSent()).containsExactly(acknowledgement(1));

    streams.tick();
    assertThat(live.takeSent()).containsExactly(acknowledgement(1));
  }

  @Test
  void onAGridAnAcknowledgementWaitsHalfASecondHoweverMuchComesMeanwhile() {
    streams = withColumns(4);
    for (long sequence = 1; sequence <= 6; sequence++) {
      assertThat(live.takeSent()).isEmpty();
      arrive(live, EPOCH, sequence);
      streams.tick();
    }

    assertThat(live.takeSent()).containsExactly(acknowledgement(6));
  }

  private Streams withColumns(int columns) {
    EpochPlan plan =
        new EpochPlan(
            1,
            null,
            ArgumentRules.CURRENT,
            false,
            Map.of(),
            0,
            "leader:1",
            List.of(),
            List.of(),
            new int[0],
            0,
            1,
            columns,
            1);
    return new Streams(peers, plan, EPOCH, 0, (_, message, _) -> delivered.add(message));
  }

  private void arrive(FakeConnection on, long epoch, long sequence) {
    streams.received(
        on,
        new Envelope(1, epoch, EpochPlan.LEADER, sequence, 0, Optional.of(numbered(sequence))),
        Payload.NONE);
  }

  private static EpochMessage numbered(long sequence) {
    return new EpochMessage.Appended(sequence, "");
  }

  private static Envelope acknowledgement(long received) {
    return new Envelope(1, EPOCH, 0, 0, received, Optional.empty());
  }

  private static final class Unplugged implements Network {
    @Override
    public String address() {
      return "worker:1";
    }

    @Override
    public void accept(Receiver receiver) {}

    @Override
    public Connection connect(String address, Receiver receiver) {
      throw new AssertionError("dialled " + address);
    }
  }
}
