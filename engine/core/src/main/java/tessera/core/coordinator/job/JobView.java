package tessera.core.coordinator.job;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Phases.Phase;
import tessera.core.store.Manifest;
import tessera.protocol.Event;
import tessera.protocol.Failure;
import tessera.protocol.JobState;
import tessera.protocol.Status;

/**
 * What users are told of a {@link JobRun} at one instant.
 *
 * @param round the last to reach its barrier
 * @param waitingFor what keeps the next epoch from beginning, or the job from ending; or empty
 */
record JobView(
    JobRun job,
    JobState state,
    Optional<Epoch> epoch,
    Downtime downtime,
    EpochMembers members,
    long round,
    String waitingFor) {
  /** What a job's time counts towards. {@code held} says whether its next epoch may not begin. */
  static Phase phaseOf(
      JobMetadata metadata, @Nullable Epoch epoch, Downtime downtime, boolean held) {
    if (epoch == null && (held || !downtime.isOn())) {
      return Phase.WAITING;
    } else if (epoch != null && metadata.inputs.get().isEmpty()) {
      return Phase.LOAD;
    } else if (epoch == null || downtime.isOn()) {
      return downtime.isRebalancing() ? Phase.MOVES : Phase.RECOVERY;
    }
    return epoch.tables.isWriting()
        ? Phase.PUBLISH
        : epoch.rebalancing.isInPass() ? Phase.OUTPUT : Phase.ROUNDS;
  }

  Status.Job status() {
    return status(
        epoch
            .filter(_ -> !downtime.isRebalancing())
            .map(Epoch::delay)
            .filter(delay -> !delay.isEmpty())
            .orElse(waitingFor),
        job.openStep(),
        epoch.map(each -> each.barrier.waitingFor()).orElse(List.of()),
        job.isStopping() || state != job.state() ? List.of() : job.metadata().events.counts(),
        state.stopped() ? List.of() : job.metadata().events.usage.toFields());
  }

  Status.Job summary() {
    return status(waitingFor, Optional.empty(), List.of(), List.of(), List.of());
  }

  private Status.Job status(
      String detail,
      Optional<Status.OpenStep> step,
      List<Status.Waiting> awaited,
      List<Status.EventCount> events,
      List<Event.Field> usage) {
    JobMetadata metadata = job.metadata();
    return new Status.Job(
        job.name(),
        metadata.id,
        metadata.spec().code(),
        metadata.submitter().name(),
        metadata.spec().priority(),
        state,
        round,
        job.dataset().recorded().map(Manifest::round).orElse(0L),
        job.failure()
            .map(Failure::message)
            .or(() -> Optional.of(detail).filter(text -> !text.isEmpty()))
            .or(members::anyExclusion)
            .orElse(""),
        metadata.events.elapsedNanos() / 1_000_000,
        step,
        awaited,
        events,
        metadata.events.phases.present().label(),
        usage);
  }
}
