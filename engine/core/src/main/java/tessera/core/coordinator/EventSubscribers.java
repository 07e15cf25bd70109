package tessera.core.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.core.coordinator.job.JobRun;
import tessera.core.metadata.EventLog;
import tessera.protocol.Event;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.spi.Scheduler;

/** Clients that are waiting for a job's next events. Runs on the event loop. */
final class EventSubscribers {
  /** Short enough to feel immediate, and long enough that fast rounds share an answer. */
  private static final Duration POLL = Duration.ofMillis(10);

  private static final int MAX_POLLS = 50;

  private final Scheduler scheduler;
  private boolean closed;

  EventSubscribers(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void add(JobRun job, long afterSerial, Consumer<Reply> client) {
    poll(job, afterSerial, client, MAX_POLLS);
  }

  void close() {
    closed = true;
  }

  private void poll(JobRun job, long afterSerial, Consumer<Reply> client, int left) {
    if (closed) {
      client.accept(new Reply.NotLeader());
      return;
    }
    EventLog log = job.metadata().events;
    List<Event> events = job.isStopping() ? List.of() : log.after(afterSerial);
    boolean over =
        job.hasStopped() && (events.isEmpty() || log.after(events.getLast().serial()).isEmpty());
    if (over) {
      client.accept(new Reply.Progress(events, job.state(), job.failure(), Optional.empty()));
    } else if (!events.isEmpty() || left == 0) {
      // A final state would end the watch before the client has had the last events.
      client.accept(
          new Reply.Progress(
              events,
              job.state().stopped() ? JobState.RUNNING : job.state(),
              Optional.empty(),
              job.openStep()));
    } else {
      scheduler.schedule(POLL, () -> poll(job, afterSerial, client, left - 1));
    }
  }
}
