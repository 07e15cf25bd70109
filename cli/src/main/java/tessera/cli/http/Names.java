package tessera.cli.http;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.client.Client;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Tells which job or table one connection's request means, if it names no submission or version.
 *
 * <p>A request may be held up until its client has left, and has given the name to another.
 * HTTP/1.1 cannot ask whether the client still waits. But a request was sent after its connection's
 * handshake and last response, so it is safe for whatever has had the name since then. Any other
 * request is answered "busy", and a client that is still there sends it again.
 */
final class Names {
  /** The time that the leader's answer takes counts against a request, so it gets further tries. */
  private static final int TRIES = 3;

  private record Job(String name, long submission) {}

  private volatile long sentAfterNanos;
  private volatile Optional<Job> lastSubmitted = Optional.empty();

  Names(long openedNanos) {
    sentAfterNanos = openedNanos;
  }

  void answered() {
    sentAfterNanos = System.nanoTime();
  }

  void submitted(String name, long submission) {
    lastSubmitted = Optional.of(new Job(name, submission));
  }

  /** As in {@link Request.Identify}, of the job that the request's path names. */
  List<Long> submissionsMeantBy(ApiRequest request, boolean toControl) {
    Predicate<Reply.Identified> isMeant =
        found ->
            precedesRequest(found.ageNanos())
                || lastSubmitted.equals(
                    Optional.of(new Job(request.name(), found.submissions().getLast())));
    Request identify = new Request.Identify(request.name(), toControl);
    return ask(request, identify, Reply.Identified.class, isMeant)
        .orElseThrow(
            () -> busy("another job may have taken the name " + request.name(), "submission"))
        .submissions();
  }

  /** The greatest version of the table that the request's path names. */
  long versionMeantBy(ApiRequest request) {
    Request identify = new Request.IdentifyTable(request.name());
    return ask(
            request,
            identify,
            Reply.NewestVersion.class,
            found -> precedesRequest(found.ageNanos()))
        .orElseThrow(() -> busy(request.name() + " may have got a new version", "version"))
        .version();
  }

  private boolean precedesRequest(long ageNanos) {
    return ageNanos >= System.nanoTime() - sentAfterNanos;
  }

  private static <R extends Reply> Optional<R> ask(
      ApiRequest request, Request question, Class<R> type, Predicate<R> isMeant) {
    return Stream.generate(() -> type.cast(Client.await(request.leader().send(question))))
        .limit(TRIES)
        .filter(isMeant)
        .findFirst();
  }

  private static ApiException busy(String change, String parameter) {
    return new ApiException(
        ApiException.Code.BUSY,
        "%s since this was sent; send it again, or give a %s".formatted(change, parameter));
  }
}
