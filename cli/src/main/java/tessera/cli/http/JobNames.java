package tessera.cli.http;

import java.util.List;
import java.util.Optional;
import tessera.client.Client;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Tells which job one connection's request means, if it names no submission.
 *
 * <p>A request may be held up until its client has left, and has given the job's name to another.
 * HTTP/1.1 cannot ask whether the client still waits. But a request was sent after its connection's
 * handshake and last response, so it is safe for a job that has had the name since then. Any other
 * request is answered "busy", and a client that is still there sends it again.
 */
final class JobNames {
  /** The time that the leader's answer takes counts against a request, so it gets further tries. */
  private static final int TRIES = 3;

  private record Job(String name, long submission) {}

  private volatile long sentAfterNanos;
  private volatile Optional<Job> lastSubmitted = Optional.empty();

  JobNames(long openedNanos) {
    sentAfterNanos = openedNanos;
  }

  void answered() {
    sentAfterNanos = System.nanoTime();
  }

  void submitted(String name, long submission) {
    lastSubmitted = Optional.of(new Job(name, submission));
  }

  /** As in {@link Reply.Identified}, of the job that the request's path names. */
  List<Long> meantBy(ApiRequest request) {
    Request identify = new Request.Identify(request.name(), /* toControl= */ false);
    for (int tries = 0; tries < TRIES; tries++) {
      var found = (Reply.Identified) Client.await(request.leader().send(identify));
      Job job = new Job(request.name(), found.submissions().getLast());
      if (found.nanosSinceReuse() >= System.nanoTime() - sentAfterNanos
          || lastSubmitted.equals(Optional.of(job))) {
        return found.submissions();
      }
    }
    throw new ApiException(
        ApiException.Code.BUSY,
        "another job may have taken the name %s since this was sent; send it again, or give a submission"
            .formatted(request.name()));
  }
}
