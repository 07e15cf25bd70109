package tessera.cli.run;

import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import tessera.cli.command.CommandFailure;
import tessera.cli.command.Exit;
import tessera.cli.command.Interruption;
import tessera.cli.status.StatusText;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.net.cluster.ClusterDirectory;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Status;

/** Follows a job to its end, through changes of leader and restarts of the whole cluster. */
final class JobFollower {
  private static final Duration QUIET = Duration.ofSeconds(5);

  private final ProtocolClient client;
  private final String job;
  private final Progress progress;
  private final Supplier<Optional<String>> collapse;
  private String lastWaitReason = "";

  /** {@code collapse} says why the cluster will never answer again, once that is so. */
  JobFollower(
      ProtocolClient client, String job, Progress progress, Supplier<Optional<String>> collapse) {
    this.client = client.withTimeout(QUIET);
    this.job = job;
    this.progress = progress;
    this.collapse = collapse;
  }

  /** Follows a job that outlives this command: Ctrl-C only lets go of it. */
  static void followNamed(
      ClusterDirectory cluster, ProtocolClient client, JobSpec job, EventsFile events) {
    Progress progress = Progress.onStandardError();
    String options = job.name() + " --cluster " + cluster.path();
    IntSupplier detach =
        () -> {
          progress.lasting("Detached; the job goes on. To follow it: tessera resume " + options);
          progress.lasting("To stop it: tessera cancel " + options);
          return Exit.FAILURE;
        };
    Supplier<Optional<String>> collapse =
        () -> Optional.of(cluster.path()).filter(Files::notExists).map(p -> p + " was removed");
    try (Interruption _ = new Interruption(detach)) {
      JobFollower follower = new JobFollower(client, job.name(), progress, collapse);
      follower.follow(events::append);
      // A stopped job's name can be used again, perhaps while this command was suspended.
      if (follower.patiently(each -> each.specification(job.name())).submission()
          != job.submission()) {
        throw new CommandFailure(
            "a later job took the name " + job.name() + "; how this one ended is not known");
      }
    }
  }

  /** Passes on every event, from the first. Returns if the job succeeds, and otherwise throws. */
  void follow(Consumer<Event> listener) {
    long serial = 0;
    long newsNanos = System.nanoTime();
    while (true) {
      long after = serial;
      Reply.Progress news = patiently(each -> each.watch(job, after));
      for (Event event : news.events()) {
        listener.accept(event);
        progress.show(event);
        serial = event.serial();
        newsNanos = System.nanoTime();
      }
      news.step().ifPresent(progress::show);
      if (news.state().stopped()) {
        conclude(news);
        return;
      }
      if (System.nanoTime() - newsNanos > QUIET.toNanos()) {
        newsNanos = System.nanoTime();
        Optional<Status.Job> quiet = client.tryStatus().flatMap(status -> status.job(job));
        quiet
            .map(StatusText::holdUp)
            .filter(why -> !why.isEmpty())
            .ifPresent(this::printWaitReason);
      }
    }
  }

  private <T> T patiently(Function<ProtocolClient, T> request) {
    while (true) {
      Optional<String> why = collapse.get();
      if (why.isPresent()) {
        progress.clear();
        throw new CommandFailure("the cluster is gone: " + why.get());
      }
      try {
        return request.apply(client);
      } catch (RequestException e) {
        if (e.reason() == RequestException.Reason.BAD_REQUEST) {
          throw new CommandFailure(
              "the cluster no longer lists " + job + "; how it ended is not known");
        } else if (e.reason().refused()) {
          throw e;
        }
        printWaitReason("The cluster is not answering; waiting for it");
      }
    }
  }

  private void printWaitReason(String line) {
    if (!line.equals(lastWaitReason)) {
      lastWaitReason = line;
      progress.lasting(line);
    }
  }

  private void conclude(Reply.Progress last) {
    progress.clear();
    Failure failure = last.failure().orElse(new Failure(Failure.Kind.ERROR, "no reason", ""));
    if (last.state() == JobState.CANCELLED) {
      throw new CommandFailure(job + " was cancelled");
    } else if (last.state() == JobState.FAILED) {
      String why = (job + " failed: " + failure.message() + "\n" + failure.stack()).strip();
      throw failure.kind() == Failure.Kind.BAD_INPUT
          ? new CommandFailure(Exit.BAD_INPUT, failure.message())
          : new CommandFailure(why);
    }
  }
}
