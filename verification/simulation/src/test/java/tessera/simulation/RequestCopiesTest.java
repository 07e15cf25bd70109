package tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.testkit.world.EventQueue.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.protocol.Frames;
import tessera.protocol.Message;
import tessera.protocol.Request;
import tessera.protocol.spi.Network;

/** What a leader does with the copies of a request that a waiting client sends. */
class RequestCopiesTest extends ServingCluster implements Network.Receiver {
  private final List<Long> answered = new ArrayList<>();
  private final Network network = world.addMachine("impatient").boot().network();

  @BeforeEach
  void awaitLeader() {
    ask(new Request.ListTables());
  }

  @Test
  void requestIsRunOnceWhetherItsCopyComesBeforeOrAfterTheAnswer() {
    Network.Connection leader = connect();

    send(leader, new Request.ListKept(), 1, 1, 2);
    send(leader, new Request.ListKept(), 1);

    assertThat(answered).containsExactly(1L, 2L);
  }

  @Test
  void copyOverAnotherConnectionAndEveryProbeAreAnswered() {
    send(connect(), new Request.ListKept(), 1);
    send(connect(), new Request.ListKept(), 1);
    send(connect(), new Request.Specify(""), 0, 0);

    assertThat(answered).containsExactly(1L, 1L, 0L, 0L);
  }

  private Network.Connection connect() {
    Network.Connection leader = network.connect(cluster.controllers().getFirst().address(), this);
    leader.send(Frames.head(new Message.Hello("")), ByteBuffer.allocate(0));
    return leader;
  }

  private void send(Network.Connection leader, Request request, long... ids) {
    for (long id : ids) {
      leader.send(Frames.head(new Message.ClientRequest(id, request)), ByteBuffer.allocate(0));
    }
    world.eventQueue().runFor(SECOND);
  }

  @Override
  public void received(Network.Connection from, ByteBuffer frame) {
    if (Frames.decode(frame).message() instanceof Message.ClientReply reply) {
      answered.add(reply.id());
    }
  }

  @Override
  public void closed(Network.Connection connection) {}
}
