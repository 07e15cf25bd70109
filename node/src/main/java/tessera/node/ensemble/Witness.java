package tessera.node.ensemble;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.engine.port.Network;

/** Tells the other members how this one stands, and holds their pledges. Runs on one thread. */
final class Witness implements Network.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);

  private final Guard guard;
  private final Map<Integer, Long> tokens = new HashMap<>();
  private final Map<Integer, Position> pledges = new HashMap<>();

  Witness(Guard guard) {
    this.guard = guard;
  }

  @Override
  public void received(Network.Connection connection, ByteBuffer frame) {
    connection.send(answer(Testimony.Question.decode(frame)).encode(), ByteBuffer.allocate(0));
  }

  @Override
  public void closed(Network.Connection connection) {}

  Testimony.Answer answer(Testimony.Question question) {
    int asker = question.asker();
    long token = ThreadLocalRandom.current().nextLong();
    Long expected = tokens.put(asker, token);
    // A member that may itself have lost writes can vouch for nobody.
    boolean able = guard.caughtUp();
    if (!able || question.wish() == Testimony.Wish.RELEASE) {
      pledges.remove(asker);
    } else if (question.wish() == Testimony.Wish.HOLD
        && Long.valueOf(question.token()).equals(expected)) {
      if (pledges.put(asker, question.from()) == null) {
        LOG.info("the third controller is gone; vouching for controller-{} if it restarts", asker);
      }
    }
    return new Testimony.Answer(token, guard.standing(), Optional.ofNullable(pledges.get(asker)));
  }
}
