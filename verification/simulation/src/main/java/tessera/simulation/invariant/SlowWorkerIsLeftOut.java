package tessera.simulation.invariant;

import static tessera.testkit.world.EventQueue.SECOND;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.core.metadata.JobMetadata;
import tessera.protocol.JobSpec;
import tessera.protocol.Wire;
import tessera.protocol.spi.MachineCounters;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.world.Machine;

/**
 * If the cluster can spare a worker whose processor is slow, jobs that have work do not keep it
 * busy for long. A job that may take no checkpoints would lose all its work, and so is exempt.
 */
public final class SlowWorkerIsLeftOut extends Invariant {
  private static final int MOST_SECONDS = 45;

  private final Cluster cluster;
  private final List<JobSpec> jobs;
  private final Predicate<String> isIdle;

  /** A job is idle if it has stopped, or its clients have no calls left to make. */
  public SlowWorkerIsLeftOut(Cluster cluster, List<JobSpec> jobs, Predicate<String> isIdle) {
    super(cluster.world());
    this.cluster = cluster;
    this.jobs = jobs;
    this.isIdle = isIdle;
  }

  public void watch() {
    if (cluster.workers().size() > SavedMeansDurable.COPIES
        && jobs.stream().noneMatch(job -> job.checkpointEvery() == JobSpec.NEVER)) {
      cluster.workers().forEach(worker -> check(worker, MachineCounters.NONE, 0));
    }
  }

  /** A worker that nobody waits for still has its own housekeeping to be slow at. */
  private boolean isInABusyJob(Machine worker) {
    Map<String, byte[]> metadata = cluster.ensemble().metadata();
    return metadata.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith("owners-"))
        .filter(entry -> !metadata.containsKey(entry.getKey().replace("owners-", "ending-")))
        .filter(entry -> isBusy(metadata.get(entry.getKey().replace("owners-", "job-"))))
        .flatMap(
            entry -> Wire.decode(JobMetadata.Owners.class, entry.getValue()).members().stream())
        .anyMatch(member -> member.name().equals(cluster.nameOf(worker)));
  }

  private boolean isBusy(byte @Nullable [] submitted) {
    return submitted == null
        || !isIdle.test(Wire.decode(JobMetadata.Submitted.class, submitted).spec().name());
  }

  private void check(Machine worker, MachineCounters before, int starvedSeconds) {
    MachineCounters now = worker.process().orElseThrow().counters(1);
    long runnable = now.processor().busyNanos() - before.processor().busyNanos();
    boolean starved =
        isInABusyJob(worker)
            && runnable > SECOND / 2
            && runnable > 4 * (now.processor().work() - before.processor().work());
    if (starvedSeconds > MOST_SECONDS) {
      broken("%s has been short of processor time for %d s", worker, starvedSeconds);
    }
    world
        .eventQueue()
        .after(
            SECOND,
            () ->
                check(worker, now, starved ? starvedSeconds + 1 : Math.max(0, starvedSeconds - 1)));
  }
}
