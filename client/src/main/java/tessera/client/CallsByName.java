package tessera.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import tessera.client.RequestException.Reason;
import tessera.protocol.Reply;
import tessera.protocol.Request;

/**
 * Sends calls to the job that has a name. All copies of a call name one submission, so a call that
 * may have counted in one job never reaches the next job of that name. A call that is known to have
 * changed nothing does go on to that. Safe for any number of threads.
 */
final class CallsByName implements Function<List<byte[]>, CompletableFuture<Reply>> {
  private final String job;
  private final String service;
  private final Duration timeout;
  private final BiFunction<Request, Duration, CompletableFuture<Reply>> leader;

  /** Empty at first, and after any failure. */
  private volatile Optional<Long> known = Optional.empty();

  CallsByName(
      String job,
      String service,
      Duration timeout,
      BiFunction<Request, Duration, CompletableFuture<Reply>> leader) {
    this.job = job;
    this.service = service;
    this.timeout = timeout;
    this.leader = leader;
  }

  @Override
  public CompletableFuture<Reply> apply(List<byte[]> requests) {
    long startNanos = System.nanoTime();
    Optional<Long> tried = known;
    if (tried.isEmpty()) {
      return identify(startNanos).thenCompose(now -> call(now, requests, startNanos));
    }
    CompletableFuture<Reply> first = call(tried.get(), requests, startNanos);
    return first.exceptionallyCompose(
        thrown ->
            isRefusal(thrown)
                ? identify(startNanos)
                    .exceptionally(unknown -> tried.get())
                    .thenCompose(
                        now -> now.equals(tried.get()) ? first : call(now, requests, startNanos))
                : first);
  }

  private static boolean isRefusal(Throwable thrown) {
    return TableLookups.causeOf(thrown) instanceof RequestException failure
        && failure.reason() == Reason.REFUSED;
  }

  private CompletableFuture<Long> identify(long startNanos) {
    return ask(new Request.Identify(job, /* toControl= */ false), startNanos)
        .thenApply(
            reply -> {
              List<Long> submissions = ((Reply.Identified) reply).submissions();
              Long newest = submissions.get(submissions.size() - 1);
              known = Optional.of(newest);
              return newest;
            });
  }

  private CompletableFuture<Reply> call(long submission, List<byte[]> requests, long startNanos) {
    return ask(new Request.Call(job, Optional.of(submission), service, requests), startNanos)
        .whenComplete(
            (reply, thrown) -> {
              if (thrown != null) {
                known = Optional.empty();
              }
            });
  }

  /** The requests of one call share its time limit. */
  private CompletableFuture<Reply> ask(Request request, long startNanos) {
    long spentMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    return leader.apply(request, timeout.minusMillis(spentMillis));
  }
}
