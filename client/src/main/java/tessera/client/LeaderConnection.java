package tessera.client;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tessera.client.RequestException.Reason;
import tessera.protocol.Identity;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Network;
import tessera.protocol.spi.Scheduler;

/**
 * Whichever controller leads, for as long as anything is asked of it.
 *
 * <p>Requests go only to a controller that has answered a probe as the leader, so a request that
 * found none is known to have changed nothing. All controllers are probed while none is known to
 * lead, and also while any request has waited long: the one we know may be paused or cut off. When
 * another claims the lead, everything unanswered is sent there.
 */
final class LeaderConnection implements ControllerConnection.Listener {
  private static final String CLOSED = "the client was closed";
  private static final Duration TICK = Duration.ofMillis(10);
  private static final long SUSPICION_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long LONGEST_PROBE_GAP_NANOS = Duration.ofMillis(250).toNanos();

  private final Scheduler scheduler;
  private final Network network;
  private final String addresses;
  private final List<ControllerConnection> lines;
  private final Map<Long, PendingRequest> open = new LinkedHashMap<>();

  /** The controllers whose last answer came from another build. */
  private final Set<ControllerConnection> strangers = new HashSet<>();

  /** Why controllers last said that they cannot lead. */
  private final Map<ControllerConnection, String> problems = new LinkedHashMap<>();

  private @Nullable CompletableFuture<Void> closing;
  private @Nullable ControllerConnection leading;
  private long lastId = ControllerConnection.PROBE;
  private long probedNanos;
  private boolean ticking;

  LeaderConnection(List<String> controllers, Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
    addresses = String.join(", ", controllers);
    lines =
        controllers.stream()
            .map(address -> new ControllerConnection(address, scheduler, network, this))
            .toList();
    probedNanos = scheduler.nowNanos() - LONGEST_PROBE_GAP_NANOS;
  }

  /**
   * Asks until there is an answer other than "not the leader" or "not yet". Callable from anywhere.
   * The result completes on the event loop, or fails there with a {@link RequestException}.
   */
  CompletableFuture<Reply> ask(Request request, Duration timeout) {
    return ask(request, timeout, null);
  }

  /** The same, for a node that forwards the request of a client with this certificate. */
  CompletableFuture<Reply> ask(Request request, Duration timeout, @Nullable Identity onBehalfOf) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    synchronized (this) {
      if (closing != null) {
        reply.completeExceptionally(new RequestException(Reason.UNREACHABLE, CLOSED));
      } else {
        scheduler.post(
            () ->
                begin(
                    new PendingRequest(
                        ++lastId, request, onBehalfOf, reply, timeout, scheduler.nowNanos())));
      }
    }
    return reply;
  }

  /** Fails whatever is unanswered; the loop is not needed afterwards. Callable from anywhere. */
  synchronized CompletableFuture<Void> close() {
    if (closing == null) {
      closing =
          CompletableFuture.runAsync(
              () -> {
                lines.forEach(ControllerConnection::close);
                abandonAll(CLOSED);
              },
              scheduler::post);
    }
    return closing;
  }

  private void begin(PendingRequest pendingRequest) {
    open.put(pendingRequest.id, pendingRequest);
    sendIfDue(pendingRequest, scheduler.nowNanos());
    if (!ticking) {
      tick();
    }
  }

  private void tick() {
    long now = scheduler.nowNanos();
    network
        .refusal()
        .ifPresent(reason -> endAll(pendingRequest -> pendingRequest.lockedOut(reason)));
    long oldestNanos = 0;
    for (PendingRequest pendingRequest : List.copyOf(open.values())) {
      if (pendingRequest.expired(now)) {
        open.remove(pendingRequest.id);
        pendingRequest.expire(addresses, problems.values());
      } else {
        oldestNanos = Math.max(oldestNanos, pendingRequest.ageNanos(now));
        sendIfDue(pendingRequest, now);
      }
    }
    ticking = !open.isEmpty();
    if (!ticking) {
      return;
    }
    // A cluster that is starting is found within milliseconds; one that is down is not pestered.
    long gapNanos = leading == null ? oldestNanos / 50 : LONGEST_PROBE_GAP_NANOS;
    if ((leading == null || oldestNanos > SUSPICION_NANOS)
        && now - probedNanos >= Math.min(gapNanos, LONGEST_PROBE_GAP_NANOS)) {
      probedNanos = now;
      lines.forEach(ControllerConnection::probe);
    }
    scheduler.schedule(TICK, this::tick);
  }

  private void sendIfDue(PendingRequest pendingRequest, long now) {
    if (leading == null || !pendingRequest.due(now)) {
      return;
    }
    ByteBuffer frame = pendingRequest.frame();
    if (frame.remaining() > Network.MAX_FRAME_BYTES) {
      // The network would throw, and so end the tick that every other request depends on.
      open.remove(pendingRequest.id);
      pendingRequest.tooLarge(frame.remaining());
    } else {
      pendingRequest.sent(now);
      leading.send(frame);
    }
  }

  @Override
  public void answered(ControllerConnection connection, long id, Reply reply) {
    strangers.remove(connection);
    PendingRequest pendingRequest = open.get(id);
    problems.remove(connection);
    if (reply instanceof Reply.NotLeader standby) {
      if (!standby.problem().isEmpty()) {
        problems.put(connection, standby.problem());
      }
      broke(connection);
    } else if (id == ControllerConnection.PROBE) {
      follow(connection);
    } else if (pendingRequest != null && reply instanceof Reply.Busy) {
      pendingRequest.toldToWait(scheduler.nowNanos());
    } else if (pendingRequest != null) {
      open.remove(id);
      pendingRequest.settle(reply);
    }
  }

  private void follow(ControllerConnection connection) {
    if (!connection.equals(leading)) {
      leading = connection;
      long now = scheduler.nowNanos();
      for (PendingRequest pendingRequest : List.copyOf(open.values())) {
        pendingRequest.leaderChanged(now);
        sendIfDue(pendingRequest, now);
      }
    }
  }

  /** One such controller may be in the middle of an upgrade. If all are, waiting will not help. */
  @Override
  public void unintelligible(ControllerConnection connection, String reason) {
    if (strangers.add(connection) && lines.size() > 1) {
      LoggerFactory.getLogger(LeaderConnection.class).warn(reason);
    }
    if (strangers.size() == lines.size()) {
      strangers.clear();
      abandonAll(reason);
    }
  }

  private void abandonAll(String reason) {
    endAll(pendingRequest -> pendingRequest.abandon(reason));
  }

  private void endAll(Consumer<PendingRequest> ending) {
    List<PendingRequest> ended = List.copyOf(open.values());
    open.clear();
    ended.forEach(ending);
  }

  @Override
  public void broke(ControllerConnection connection) {
    if (connection.equals(leading)) {
      leading = null;
    }
  }
}
