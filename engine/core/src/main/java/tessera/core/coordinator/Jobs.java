package tessera.core.coordinator;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.LeaderContext;
import tessera.core.metadata.JobMetadata;

/** The leader's jobs, by name and oldest first, stopped ones included. Runs on the event loop. */
final class Jobs {
  private final LeaderContext cluster;
  private final Map<String, JobRun> byName = new LinkedHashMap<>();

  Jobs(LeaderContext cluster) {
    this.cluster = cluster;
  }

  void inherit() {
    JobMetadata.inherited(cluster.term(), cluster.environment().scheduler())
        .forEach(metadata -> add(metadata, "a new controller took over"));
  }

  /**
   * Lists a job that the metadata store has, replacing any job of the same name.
   *
   * @param cause what interrupted the job, if it has run before
   */
  JobRun add(JobMetadata metadata, String cause) {
    JobRun job =
        new JobRun(
            cluster, metadata, cause, () -> all().stream().anyMatch(JobRun::servesAndIsRecovering));
    byName.put(job.name(), job);

    return job;
  }

  void forget(JobRun job) {
    byName.remove(job.name());
    job.dataset().drop();
  }

  Collection<JobRun> all() {
    return byName.values();
  }

  Stream<JobRun> underWay() {
    return all().stream().filter(job -> !job.state().stopped());
  }

  Optional<JobRun> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  Optional<JobRun> withId(long id) {
    return all().stream().filter(job -> job.metadata().id == id).findFirst();
  }
}
