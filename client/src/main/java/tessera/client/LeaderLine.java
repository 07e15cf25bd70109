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
import tessera.engine.port.Network;
import tessera.engine.port.Scheduler;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;

/**
 * Whichever controller leads, for as long as anything is asked of it.
 *
 * <p>Requests go only to a controller that has answered a probe as the leader, so a request that
 * found none is known to have changed nothing. All controllers are probed while none is known to
 * lead, and also while any request has waited long: the one we know may be paused or cut off. When
 * another claims the lead, everything unanswered is sent there.
 */
final class LeaderLine implements ControllerLine.Listener {
  private static final String CLOSED = "the client was closed";
  private static final Duration TICK = Duration.ofMillis(10);
  private static final long SUSPICION_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long LONGEST_PROBE_GAP_NANOS = Duration.ofMillis(250).toNanos();

  private final Scheduler scheduler;
  private final Network network;
  private final String addresses;
  private final List<ControllerLine> lines;
  private final Map<Long, Question> open = new LinkedHashMap<>();

  /** The controllers whose last answer came from another build. */
  private final Set<ControllerLine> strangers = new HashSet<>();

  /** Why controllers last said that they cannot lead. */
  private final Map<ControllerLine, String> problems = new LinkedHashMap<>();

  private @Nullable CompletableFuture<Void> closing;
  private @Nullable ControllerLine leading;
  private long lastId = ControllerLine.PROBE;
  private long probedNanos;
  private boolean ticking;

  LeaderLine(List<String> controllers, Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
    addresses = String.join(", ", controllers);
    lines =
        controllers.stream()
            .map(address -> new ControllerLine(address, scheduler, network, this))
            .toList();
    probedNanos = scheduler.nowNanos() - LONGEST_PROBE_GAP_NANOS;
  }

  /**
   * Asks until there is an answer other than "not the leader" or "not yet". Callable from anywhere.
   * The result completes on the loop, or fails there with a {@link RequestException}.
   */
  CompletableFuture<Reply> ask(Request request, Duration timeout) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    synchronized (this) {
      if (closing != null) {
        reply.completeExceptionally(new RequestException(Reason.UNREACHABLE, CLOSED));
      } else {
        scheduler.post(
            () -> begin(new Question(++lastId, request, reply, timeout, scheduler.nowNanos())));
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
                lines.forEach(ControllerLine::close);
                abandonAll(CLOSED);
              },
              scheduler::post);
    }
    return closing;
  }

  private void begin(Question question) {
    open.put(question.id, question);
    sendIfDue(question, scheduler.nowNanos());
    if (!ticking) {
      tick();
    }
  }

  private void tick() {
    long now = scheduler.nowNanos();
    network.refusal().ifPresent(reason -> endAll(question -> question.lockedOut(reason)));
    long oldestNanos = 0;
    for (Question question : List.copyOf(open.values())) {
      if (question.expired(now)) {
        open.remove(question.id);
        question.expire(addresses, problems.values());
      } else {
        oldestNanos = Math.max(oldestNanos, question.ageNanos(now));
        sendIfDue(question, now);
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
      lines.forEach(ControllerLine::probe);
    }
    scheduler.schedule(TICK, this::tick);
  }

  private void sendIfDue(Question question, long now) {
    if (leading == null || !question.due(now)) {
      return;
    }
    ByteBuffer frame = question.frame();
    if (frame.remaining() > Network.MAX_FRAME_BYTES) {
      // The network would throw, and so end the tick that every other request depends on.
      open.remove(question.id);
      question.tooLarge(frame.remaining());
    } else {
      question.sent(now);
      leading.send(frame);
    }
  }

  @Override
  public void answered(ControllerLine line, long id, Reply reply) {
    strangers.remove(line);
    Question question = open.get(id);
    problems.remove(line);
    if (reply instanceof Reply.NotLeader(String problem)) {
      if (!problem.isEmpty()) {
        problems.put(line, problem);
      }
      broke(line);
    } else if (id == ControllerLine.PROBE) {
      follow(line);
    } else if (question != null && reply instanceof Reply.Busy) {
      question.toldToWait(scheduler.nowNanos());
    } else if (question != null) {
      open.remove(id);
      question.settle(reply);
    }
  }

  private void follow(ControllerLine line) {
    if (!line.equals(leading)) {
      leading = line;
      long now = scheduler.nowNanos();
      for (Question question : List.copyOf(open.values())) {
        question.leaderChanged(now);
        sendIfDue(question, now);
      }
    }
  }

  /** One such controller may be in the middle of an upgrade. If all are, waiting will not help. */
  @Override
  public void unintelligible(ControllerLine line, String reason) {
    if (strangers.add(line) && lines.size() > 1) {
      LoggerFactory.getLogger(LeaderLine.class).warn(reason);
    }
    if (strangers.size() == lines.size()) {
      strangers.clear();
      abandonAll(reason);
    }
  }

  private void abandonAll(String reason) {
    endAll(question -> question.abandon(reason));
  }

  private void endAll(Consumer<Question> ending) {
    List<Question> ended = List.copyOf(open.values());
    open.clear();
    ended.forEach(ending);
  }

  @Override
  public void broke(ControllerLine line) {
    if (line.equals(leading)) {
      leading = null;
    }
  }
}
