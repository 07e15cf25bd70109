package tessera.cli.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tessera.cli.command.CommandFailure;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.protocol.JobSpec;
import tessera.protocol.Status;

/**
 * Submits or resumes a job. The leader may wait for a mount for longer than a request does, and it
 * limits that wait itself, so the request is repeated meanwhile.
 */
final class Admitting {
  private static final String WAITING = "waiting for storage";

  /** Short, since it adds to the wait for a cluster that is down. */
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  /** These outlast the leader's wait. A repeat of a resume may begin another, so they must end. */
  private static final int ATTEMPTS = 3;

  /** After so long the user is told what the leader waits for. */
  private static final int SILENT_SECONDS = 10;

  private Admitting() {}

  static void submit(ProtocolClient client, JobSpec job) {
    repeat(client, job, () -> client.submit(job));
  }

  static boolean submitIfNameIsFree(ProtocolClient client, JobSpec job) {
    return ask(client, job, () -> client.submitIfNameIsFree(job));
  }

  static JobSpec attach(ProtocolClient client, JobSpec job, boolean rerun) {
    return ask(client, job, () -> client.attach(job, rerun));
  }

  private static <T> T ask(ProtocolClient client, JobSpec job, Supplier<T> request) {
    List<T> answer = new ArrayList<>();
    repeat(client, job, () -> answer.add(request.get()));
    return answer.getFirst();
  }

  static void resume(ProtocolClient client, JobSpec job) {
    repeat(client, job, () -> client.resume(job.name(), job.submission()));
  }

  private static void repeat(ProtocolClient client, JobSpec job, Runnable request) {
    sayingWhySlow(client, job, () -> repeat(request, () -> whyWaiting(client, job.name())));
  }

  /** Makes a request, and says so if it waits for a mount. */
  static void sayingWhySlow(ProtocolClient client, JobSpec job, Runnable request) {
    CompletableFuture<Void> hint =
        CompletableFuture.runAsync(
            () -> whyWaiting(client, job.name()).ifPresent(System.err::println),
            CompletableFuture.delayedExecutor(SILENT_SECONDS, TimeUnit.SECONDS));
    try {
      request.run();
    } finally {
      hint.cancel(false);
    }
  }

  static void repeat(Runnable request, Supplier<Optional<String>> whyWaiting) {
    for (int attempt = 1; ; attempt++) {
      try {
        request.run();
        return;
      } catch (RequestException e) {
        if (e.reason().refused()) {
          throw e;
        }
        String why = whyWaiting.get().orElseThrow(() -> e);
        if (attempt == ATTEMPTS) {
          throw new CommandFailure(
              why + ". The job still starts if that is done in the next minutes");
        }
        System.err.println(why);
      }
    }
  }

  private static Optional<String> whyWaiting(ProtocolClient client, String name) {
    return client
        .withTimeout(STATUS_TIMEOUT)
        .tryStatus()
        .map(Status::jobs)
        .orElse(List.of())
        .stream()
        .filter(job -> job.name().equals(name) && job.detail().startsWith(WAITING))
        .map(Status.Job::detail)
        .findFirst();
  }
}
