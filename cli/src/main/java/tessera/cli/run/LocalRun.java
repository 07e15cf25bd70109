package tessera.cli.run;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
import tessera.cli.cluster.ThrowawayCluster;
import tessera.cli.command.Action;
import tessera.cli.command.CommandFailure;
import tessera.client.Client;
import tessera.client.RequestException;
import tessera.engine.wire.Event;
import tessera.engine.wire.JobSpec;

/** One job on a throw-away cluster, which is gone afterwards however the job or command ends. */
final class LocalRun {
  private static final Duration SUBMIT_POLL = Duration.ofSeconds(2);
  private static final int SUBMIT_POLLS = 150;

  private final ThrowawayCluster cluster;
  private final Progress progress;
  private volatile boolean submitting;

  LocalRun(ThrowawayCluster cluster, Progress progress) {
    this.cluster = cluster;
    this.progress = progress;
  }

  /** {@code afterwards} is performed if the job succeeds, while the cluster is still there. */
  void run(JobSpec spec, Consumer<Event> listener, Action afterwards) throws IOException {
    try (Interruption _ = new Interruption(this::interrupt);
        cluster) {
      cluster.start();
      // Closed, because the JVM's exit waits 300 ms for a thread that is still polling sockets.
      try (Client client = Client.connect(cluster.directory())) {
        follow(client, spec, listener);
      }
      afterwards.perform();
    }
  }

  private void follow(Client client, JobSpec spec, Consumer<Event> listener) {
    try {
      submit(client.withTimeout(SUBMIT_POLL), spec);
      new Attachment(client, spec.name(), progress, cluster::collapse).follow(listener);
    } catch (RuntimeException e) {
      ThrowawayCluster.cancelJobs(client);
      throw e;
    }
  }

  /** Asks for a little while at a time, so that a controller that cannot start is noticed. */
  private void submit(Client client, JobSpec spec) {
    submitting = true;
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

  private void interrupt() {
    progress.lasting("Interrupted; cancelling the job.");
    try (cluster) {
      if (submitting) {
        ThrowawayCluster.cancelJobs(Client.connect(cluster.directory()));
      }
    } catch (IOException e) {
      progress.lasting("Cannot clear up: " + e.getMessage());
    }
  }
}
