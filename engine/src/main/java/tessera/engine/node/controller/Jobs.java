package tessera.engine.node.controller;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.engine.record.JobRecord;
import tessera.engine.recovery.Cluster;
import tessera.engine.recovery.JobRun;

/** The leader's jobs, by name and oldest first, stopped ones included. Lives on the loop. */
final class Jobs {
  private final Cluster cluster;
  private final Map<String, JobRun> byName = new LinkedHashMap<>();
  private long horizon;

  Jobs(Cluster cluster) {
    this.cluster = cluster;
    horizon = cluster.term().nextStamp();
  }

  void inherit() {
    JobRecord.inherited(cluster.term(), cluster.ports().scheduler())
        .forEach(record -> add(record, "a new controller took over"));
  }

  /**
   * Lists a job that the record has, in the place of any namesake.
   *
   * @param cause why it is not running already, should it have run before
   */
  JobRun add(JobRecord record, String cause) {
    JobRun job = new JobRun(cluster, record, cause);
    byName.put(job.name(), job);
    horizon = Math.max(horizon, record.id + 1);
    return job;
  }

  void forget(JobRun job) {
    byName.remove(job.name());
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
    return all().stream().filter(job -> job.record().id == id).findFirst();
  }

  /** Every job with a lower id is listed, or has been forgotten. */
  long horizon() {
    return horizon;
  }
}
