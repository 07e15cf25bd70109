package tessera.server.ensemble;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.net.cluster.ControllerPorts;
import tessera.protocol.Message.MetadataVersion;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;
import tessera.server.ensemble.RecoveryMessage.ConstraintAction;

/**
 * Polls the other members for their states, and passes those to the {@link VoteGuard}. While only a
 * bare majority is left, it also has the others of that hold a quorum constraint. Timing decides
 * only when a constraint is made, never whether it is safe. Runs on the event loop, which must also
 * be the network's only thread.
 */
final class RecoveryRequester {
  private static final Duration PERIOD = Duration.ofMillis(50);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(3);

  /** A connection that ends this soon was refused: the machine is up, and the process is not. */
  private static final Duration REFUSAL = Duration.ofMillis(500);

  /**
   * A quorum constraint would keep a member that was only paused from replacing the partner, so
   * mere silence must last until the machine is probably dead.
   */
  private static final Duration LONG_SILENCE = Duration.ofMinutes(1);

  /** The same for one that answers without its state, as it does once its disk has hung a while. */
  private static final Duration LONG_WITHOUT_DISK = Duration.ofSeconds(40);

  private final int self;
  private final VoteGuard guard;
  private final Supplier<Acknowledgements> acknowledgements;
  private final Scheduler scheduler;
  private final Network network;
  private final List<Other> others = new ArrayList<>();
  private int known;
  private boolean grown;

  RecoveryRequester(
      int self,
      List<ControllerPorts> ports,
      VoteGuard guard,
      Supplier<Acknowledgements> acknowledgements,
      Scheduler scheduler,
      Network network) {
    this.self = self;
    this.guard = guard;
    this.acknowledgements = acknowledgements;
    this.scheduler = scheduler;
    this.network = network;
    plan(ports);
  }

  /** Polls these members too, and has the others told that this member knows of them. */
  void plan(List<ControllerPorts> ports) {
    for (; known < ports.size(); known++) {
      if (known != self) {
        others.add(new Other(known, ports.get(known).recovery().toString()));
      }
    }
    guard.planned = known;
  }

  boolean allPlanTheSame() {
    return others.stream().allMatch(other -> other.planned == known);
  }

  boolean allInsist() {
    return allPlanTheSame() && others.stream().allMatch(other -> other.insisting);
  }

  /** Whether another member is known to have served as one of five. */
  boolean hasGrown() {
    return grown;
  }

  void tick() {
    others.forEach(Other::tick);
    scheduler.schedule(PERIOD, this::tick);
  }

  private ConstraintAction actionFor(Other asked) {
    List<Integer> ended = membersThat(other -> other.refusing);
    guard.outlive(ended);
    guard.constrainTo(membersThat(other -> !other.gone()), ended.isEmpty());
    return guard.actionFor(asked.id, membersThat(other -> other.answering));
  }

  private List<Integer> membersThat(Predicate<Other> condition) {
    int members = guard.members();
    return others.stream()
        .filter(condition)
        .map(other -> other.id)
        .filter(id -> id < members)
        .toList();
  }

  private boolean olderThan(Duration age, long nanos) {
    return scheduler.nowNanos() - nanos > age.toNanos();
  }

  /** Another member, with at most one request in flight. */
  private final class Other implements Network.Receiver {
    private final int id;
    private final String address;
    private Network.@Nullable Connection connection;
    private RecoveryMessage.@Nullable Request asked;
    private long askedNanos;
    private long incarnationWhenAsked;
    private long heardNanos = scheduler.nowNanos();
    private long token;

    /** Whether its last answer, on a connection that is still open, included its state. */
    private boolean answering;

    /** From its last answer on a connection that is still open, if its disk works; or 0. */
    private int planned;

    private boolean insisting;

    /** Whether its last connection was refused. */
    private boolean refusing;

    /** Whether its last answer lacked its state. */
    private boolean diskless;

    Other(int id, String address) {
      this.id = id;
      this.address = address;
    }

    boolean gone() {
      return !answering
          && (refusing || olderThan(diskless ? LONG_WITHOUT_DISK : LONG_SILENCE, heardNanos));
    }

    void tick() {
      if (connection == null) {
        connection = network.connect(address, this);
      }
      if (asked == null) {
        synchronized (guard) {
          incarnationWhenAsked = guard.incarnation();
          asked =
              new RecoveryMessage.Request(
                  self,
                  incarnationWhenAsked,
                  actionFor(this),
                  token,
                  guard.constraint(),
                  guard.ancestry.lacks());
        }
        askedNanos = scheduler.nowNanos();
        RecoveryMessage.send(connection, RecoveryMessage.Request.class, asked);
      } else if ((answering || planned > 0) && olderThan(ANSWER_TIMEOUT, askedNanos)) {
        connection.close();
      }
    }

    @Override
    public void received(Network.Connection from, ByteBuffer frame) {
      RecoveryMessage.Reply answer = RecoveryMessage.decode(RecoveryMessage.Reply.class, frame);
      if (asked != null && asked.action() == ConstraintAction.RELEASE) {
        guard.released(id);
      }
      Optional<MetadataVersion> lacked = asked == null ? Optional.empty() : asked.lacks();
      asked = null;
      token = answer.token();
      refusing = false;
      planned = answer.memberState().isPresent() ? answer.planned() : 0;
      insisting = answer.insisting();
      // Only a member that has served holds a constraint.
      grown |=
          answer.members() > 3
              && (answer.held().isPresent()
                  || answer.memberState().filter(MemberState::serving).isPresent());
      synchronized (guard) {
        answering = answer.memberState().isPresent() && answer.members() == guard.members();
        diskless = !answering;
        boolean givesWay = answer.lacks().filter(guard.ancestry::supplies).isPresent();
        if (answering) {
          heardNanos = scheduler.nowNanos();
        }
        if (answering && guard.incarnation() == incarnationWhenAsked) {
          if (answer.supplies() && lacked.equals(guard.ancestry.lacks())) {
            lacked.ifPresent(guard::supersede);
          }
          boolean honoured = guard.hearOfHold(id, answer.held().filter(_ -> !givesWay));
          // Until its own disk is read, this member cannot tell whether the other must give way.
          if (honoured
              && (answer.lacks().isEmpty() || (guard.memberState().isPresent() && !givesWay))) {
            guard.hear(id, answer.memberState().orElseThrow());
            guard.hearOfDisk(id, answer.disk(), answer.proofs());
            if (answer.leased() && guard.servesWith(id)) {
              guard.leases.granted(id, answer.disk().id(), askedNanos);
            }
          }
        }
      }
    }

    @Override
    public void closed(Network.Connection ended) {
      refusing = !answering && !olderThan(REFUSAL, askedNanos);
      if (refusing) {
        guard.leases.ended(id, scheduler.nowNanos());
        acknowledgements.get().ended(id);
      }
      answering = false;
      planned = 0;
      connection = null;
      asked = null;
    }
  }
}
