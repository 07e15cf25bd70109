package tessera.server.ensemble;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.protocol.spi.Network;
import tessera.server.ensemble.VoteGuard.QuorumConstraint;

/**
 * Tells the other members this member's state, and holds their quorum constraints. Runs on one
 * thread.
 */
final class RecoveryResponder implements Network.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryResponder.class);

  private final VoteGuard guard;
  private final Supplier<Acknowledgements> acknowledgements;
  private final Map<Integer, Long> tokens = new HashMap<>();
  private final Map<Integer, QuorumConstraint> constraints = new HashMap<>();

  RecoveryResponder(VoteGuard guard, Supplier<Acknowledgements> acknowledgements) {
    this.acknowledgements = acknowledgements;
    this.guard = guard;
  }

  @Override
  public void received(Network.Connection connection, ByteBuffer frame) {
    RecoveryMessage.Request request = RecoveryMessage.decode(RecoveryMessage.Request.class, frame);
    RecoveryMessage.send(connection, RecoveryMessage.Reply.class, answer(request));
  }

  @Override
  public void closed(Network.Connection connection) {}

  RecoveryMessage.Reply answer(RecoveryMessage.Request request) {
    int asker = request.asker();
    guard.leases.asked(asker, request.incarnation());
    long token = ThreadLocalRandom.current().nextLong();
    Long expected = tokens.put(asker, token);
    // A member that may itself have lost writes can vouch for nobody.
    boolean able = guard.caughtUp();
    if (!able || request.action() == RecoveryMessage.ConstraintAction.RELEASE) {
      constraints.remove(asker);
    } else if (request.action() == RecoveryMessage.ConstraintAction.HOLD
        && Long.valueOf(request.token()).equals(expected)) {
      if (constraints.put(asker, request.constraint().orElseThrow()) == null) {
        LOG.info("only a bare majority is left; vouching for controller-{} if it restarts", asker);
      }
    }
    // The state must be one of an ensemble of that size.
    synchronized (guard) {
      return new RecoveryMessage.Reply(
          token,
          guard.members(),
          guard.planned,
          guard.insisting || guard.members() > 3,
          guard.memberState().filter(_ -> !guard.diskHung),
          new VoteGuard.Disk(guard.disk.getAsLong(), guard.ancestry.version()),
          guard.ownProofs(),
          Optional.ofNullable(constraints.get(asker)),
          guard.ancestry.lacks(),
          request.lacks().filter(guard.ancestry::supplies).isPresent(),
          lease(asker));
    }
  }

  /** Under a constraint, a member could restart and vote without asking the lease's holder. */
  private boolean lease(int asker) {
    return guard.members() == 3
        && asker < 3
        && constraints.isEmpty()
        && guard.servesWith(asker)
        && acknowledgements.get().lease(asker, guard.leads());
  }
}
