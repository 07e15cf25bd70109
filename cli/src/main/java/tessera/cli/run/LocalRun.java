package tessera.cli.run;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.cli.cluster.ThrowawayCluster;
import tessera.cli.command.Action;
import tessera.cli.command.CommandFailure;
import tessera.cli.command.Exit;
import tessera.cli.command.Interruption;
import tessera.cli.status.StatusJson;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;

/** One job on a throw-away cluster, which is gone afterwards however the job or command ends. */
final class LocalRun {
  private static final Duration SUBMIT_POLL = Duration.ofSeconds(2);
  private static final int SUBMIT_POLLS = 150;
  private static final Duration WORTH_WATCHING = Duration.ofSeconds(5);

  private final ThrowawayCluster cluster;
  private final JobSpec spec;
  private final Progress progress;

  /** Set while the job may be under way, and so may have staged output. */
  private @Nullable ProtocolClient following;

  private boolean succeeded;

  LocalRun(ThrowawayCluster cluster, JobSpec spec, Progress progress) {
    this.cluster = cluster;
    this.spec = spec;
    this.progress = progress;
  }

  /** {@code afterwards} is performed if the job succeeds, while the cluster is still there. */
  void run(Consumer<Event> listener, Action afterwards) throws IOException {
    try (Interruption _ = new Interruption(this::interrupt)) {
      try {
        ProtocolClient client = start();
        Admitting.sayingWhySlow(client, spec, () -> submit(client.withTimeout(SUBMIT_POLL)));
        CompletableFuture.delayedExecutor(WORTH_WATCHING.toMillis(), TimeUnit.MILLISECONDS)
            .execute(this::showDashboard);
        new JobFollower(client, spec.name(), progress, cluster::collapse).follow(listener);
        stopFollowing(true);
        afterwards.perform();
      } catch (CommandFailure | RequestException stoppedOrRefused) {
        stopFollowing(false);
        throw stoppedOrRefused;
      } finally {
        clearUp();
      }
    }
  }

  private synchronized ProtocolClient start() throws IOException {
    cluster.start();
    following = ProtocolClient.connect(cluster.directory());
    return following;
  }

  private synchronized void showDashboard() {
    if (following != null) {
      var dashboard = following.statusAsync().thenApply(StatusJson::dashboard);
      var _ = dashboard.thenAccept(url -> progress.lasting("Dashboard: " + url));
    }
  }

  /** Asks for a little while at a time, so that a controller that cannot start is noticed. */
  private void submit(ProtocolClient client) {
    for (int poll = 1; ; poll++) {
      try {
        client.submit(spec);
        return;
      } catch (RequestException e) {
        if (cluster.collapse().isPresent()) {
          throw new CommandFailure(cluster.collapse().get());
        }
        if (poll == SUBMIT_POLLS || e.reason().refused()) {
          throw e;
        }
      }
    }
  }

  /** Closing also saves 300 ms: the JVM's exit waits for a thread that is polling sockets. */
  private synchronized void stopFollowing(boolean success) {
    if (following != null) {
      following.close();
      following = null;
      succeeded = success;
    }
  }

  /** A job that was already publishing its output cannot be cancelled, and has succeeded. */
  private synchronized void clearUp() throws IOException {
    try (cluster) {
      if (following != null) {
        // First, so that the submission cannot be repeated after the cancellation.
        stopFollowing(false);
        Optional<Reply.Progress> end =
            cluster.cancel(
                spec.name(),
                () -> progress.lasting("Waiting for the job to finish with its output."));
        succeeded = end.filter(last -> last.state() == JobState.DONE).isPresent();
        end.flatMap(Reply.Progress::failure).ifPresent(why -> progress.lasting(why.message()));
      }
    }
  }

  private synchronized int interrupt() {
    try {
      clearUp();
      progress.lasting(succeeded ? "The job had finished already." : "Interrupted and cancelled.");
    } catch (IOException e) {
      progress.lasting("Interrupted, but cannot clear up: " + e.getMessage());
    }
    return succeeded ? Exit.SUCCESS : Exit.FAILURE;
  }
}
