package tessera.client;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tessera.client.RequestException.Reason;
import tessera.protocol.Failure;
import tessera.protocol.Frames;
import tessera.protocol.Identity;
import tessera.protocol.Message;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/** One request, from when it is asked until it is settled, through however many copies. */
final class PendingRequest {
  private static final long FIRST_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long BUSY_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  final long id;

  private final Request request;
  private final @Nullable Identity onBehalfOf;
  private final CompletableFuture<Reply> reply;
  private final Duration timeout;
  private final long askedNanos;
  private long dueNanos;
  private int copies;
  private int silentCopies;

  PendingRequest(
      long id,
      Request request,
      @Nullable Identity onBehalfOf,
      CompletableFuture<Reply> reply,
      Duration timeout,
      long now) {
    this.id = id;
    this.request = request;
    this.onBehalfOf = onBehalfOf;
    this.reply = reply;
    this.timeout = timeout;
    askedNanos = now;
    dueNanos = now;
  }

  ByteBuffer frame() {
    Message.ClientRequest own = new Message.ClientRequest(id, request);
    return Frames.head(onBehalfOf == null ? own : new Message.ForwardedRequest(onBehalfOf, own));
  }

  /** A leader that is merely slow gets ever fewer repeats. */
  void sent(long now) {
    copies++;
    dueNanos = now + (FIRST_PATIENCE_NANOS << Math.min(silentCopies++, 2));
  }

  void toldToWait(long now) {
    silentCopies = 0;
    dueNanos = now + BUSY_PAUSE_NANOS;
  }

  void leaderChanged(long now) {
    silentCopies = 0;
    dueNanos = now;
  }

  boolean due(long now) {
    return now - dueNanos >= 0;
  }

  long ageNanos(long now) {
    return now - askedNanos;
  }

  boolean expired(long now) {
    return Duration.ofNanos(ageNanos(now)).compareTo(timeout) >= 0;
  }

  void settle(Reply answer) {
    if (answer instanceof Reply.Refused refused) {
      refuse(refused.failure());
    } else if (answer instanceof Reply.Oversized) {
      fail(
          Reason.OUTCOME_UNKNOWN,
          "the call was handled, but its replies are over %d MiB and cannot be sent; ask for less at once"
              .formatted(Reply.Served.MOST_BYTES >> 20));
    } else {
      reply.complete(answer);
    }
  }

  /** A refusal speaks only for its own copy: an earlier copy of a call may have been saved. */
  private void refuse(Failure failure) {
    if (request instanceof Request.Call && copies > 1) {
      fail(Reason.OUTCOME_UNKNOWN, failure.message() + ", but an earlier try may have counted");
    } else if (failure.kind() == Failure.Kind.BAD_INPUT) {
      fail(Reason.BAD_REQUEST, failure.message());
    } else {
      fail(Reason.REFUSED, (failure.message() + "\n" + failure.stack()).strip());
    }
  }

  void tooLarge(int bytes) {
    fail(Reason.BAD_REQUEST, "a request of " + bytes + " bytes is too large to send; split it");
  }

  void expire(String controllers, Collection<String> problems) {
    StringJoiner why = new StringJoiner("; ");
    why.add(
        copies == 0
            ? "no controller at " + controllers + " was leading within " + seconds(timeout)
            : silence(timeout));
    problems.forEach(why::add);
    abandon(why.toString());
  }

  static String silence(Duration timeout) {
    return "the cluster did not answer within " + seconds(timeout);
  }

  private static String seconds(Duration timeout) {
    return timeout.toMillis() / 1000.0 + " s";
  }

  void abandon(String why) {
    fail(copies == 0 ? Reason.UNREACHABLE : Reason.OUTCOME_UNKNOWN, why);
  }

  /** This client's credentials have expired or were revoked. */
  void lockedOut(String why) {
    fail(copies == 0 ? Reason.REFUSED : Reason.OUTCOME_UNKNOWN, why);
  }

  private void fail(Reason reason, String message) {
    reply.completeExceptionally(new RequestException(reason, message));
  }
}
