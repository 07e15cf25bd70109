package tessera.simulation;

import static tessera.testkit.world.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.List;
import tessera.protocol.Failure;
import tessera.protocol.JobState;
import tessera.simulation.fault.Damage;
import tessera.simulation.invariant.ControllersOnlyStandIn;
import tessera.simulation.invariant.EpochsStartFromOneRecord;
import tessera.simulation.invariant.JobsFinish;
import tessera.simulation.invariant.LostCopiesAreMadeAgain;
import tessera.simulation.invariant.NothingReportsAViolation;
import tessera.simulation.invariant.OldCheckpointFilesAreRemoved;
import tessera.simulation.invariant.OnlyADrainLowersCopies;
import tessera.simulation.invariant.SavedMeansDurable;
import tessera.simulation.invariant.TemporaryFilesAreRemoved;
import tessera.simulation.workload.Workload;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.World;

/** Decides which stops the documents allow, and does what an operator would about those. */
final class FailureChecker {
  private final Cluster cluster;
  private final World world;
  private final List<Workload> workloads;
  private final Damage damage;
  private final SavedMeansDurable saved;
  private final JobsFinish jobsFinish;
  private final ControllersOnlyStandIn standIns;
  private final List<Workload> leftFailed = new ArrayList<>();
  private Runnable whenServiceLeftFailed = () -> {};
  private boolean faultsOver;

  FailureChecker(Cluster cluster, List<Workload> workloads, Damage damage) {
    this.cluster = cluster;
    this.workloads = workloads;
    this.damage = damage;
    world = cluster.world();
    saved = new SavedMeansDurable(cluster, damage);
    var _ = new OnlyADrainLowersCopies(cluster, damage);
    jobsFinish = new JobsFinish(world);
    standIns = new ControllersOnlyStandIn(cluster);
    var epochs = new EpochsStartFromOneRecord(cluster);
    for (Workload workload : workloads) {
      Submission job = workload.submission();
      workload.watch(damage);
      job.onEvent(event -> saved.checkEvent(job.spec().name(), event));
      job.onEvent(event -> epochs.checkEvent(job.spec().name(), event));
      job.onEvent(new NothingReportsAViolation(world)::checkEvent);
      job.onEvent(
          event -> event.get("kept_parts").ifPresent(_ -> world.reach("output parts were kept")));
      job.onStop(() -> job.failure().ifPresent(failure -> judge(workload, failure)));
    }
  }

  /** Runs the action when a serving job has failed, and stays so until the faults are over. */
  void onServiceLeftFailed(Runnable action) {
    whenServiceLeftFailed = action;
  }

  private void judge(Workload workload, Failure failure) {
    Submission job = workload.submission();
    if (workload.failsOnPurpose(failure.message())
        || (damage.storeFailed() && isFromStore(failure))) {
      if (!faultsOver && world.random().oneIn(2)) {
        world.reach("a failed job was left until the faults were over");
        leftFailed.add(workload);
        if (workload.serves()) {
          whenServiceLeftFailed.run();
        }
      } else {
        resume(job);
      }
    } else if (workload.serves()
        && saved.isOrEndedUnrecoverable(job.spec())
        && failure.message().contains("cannot be restored")) {
      world.reach("a serving job stopped for want of its checkpoint");
      job.cancel();
    } else {
      jobsFinish.failed(job, failure);
    }
  }

  private void resume(Submission job) {
    world.reach("a failed job was resumed");
    job.resume();
  }

  private static boolean isFromStore(Failure failure) {
    return failure.message().contains("No space left")
        || failure.message().contains("Connection refused")
        || failure.message().matches("(?s).*" + World.SHARED + "/\\S*: Input/output error.*");
  }

  boolean isBeyondRepair(Workload workload) {
    return workload.serves() && saved.isUnrecoverable(workload.submission().spec().name());
  }

  /** Once the faults have ended: lets time pass until every job has. */
  void awaitEnd() {
    faultsOver = true;
    standIns.await(usableWorkers(), () -> workloads.stream().anyMatch(this::isBeyondRepair));
    for (Workload workload : leftFailed) {
      Submission job = workload.submission();
      if (workload.serves()) {
        new LostCopiesAreMadeAgain(world).await(saved, job.spec().name(), usableWorkers());
      }
      resume(job);
    }
    for (Workload workload : workloads) {
      Submission job = workload.submission();
      if (workload.serves() && world.random().oneIn(2)) {
        new LostCopiesAreMadeAgain(world).await(saved, job.spec().name(), usableWorkers());
      }
      workload.windDown();
      world
          .eventQueue()
          .poll(() -> hasEnded(job) || waitsForLostDisks(workload), JobsFinish.PATIENCE);
      if (!hasEnded(job) && waitsForLostDisks(workload)) {
        world.reach("a serving job waited for disks that were gone");
        job.cancel();
        world.eventQueue().poll(() -> hasEnded(job), JobsFinish.PATIENCE);
      }
      if (!hasEnded(job)) {
        jobsFinish.stuck(job);
      }
      world.eventQueue().runFor(0);
    }
  }

  /** No system can tell a holder that is gone from one that is late, so it may wait for ever. */
  private boolean waitsForLostDisks(Workload workload) {
    return workload.submission().state() != JobState.RUNNING && isBeyondRepair(workload);
  }

  private static boolean hasEnded(Submission job) {
    return job.state() == JobState.DONE || job.state() == JobState.CANCELLED;
  }

  private int usableWorkers() {
    long usable = cluster.workers().stream().filter(damage::isUsable).count();
    return (int) usable - (damage.pathBrokenForGood() ? 1 : 0);
  }

  /** Then gives whatever is stale a little longer to do harm. */
  void awaitCleanDisks() {
    new OldCheckpointFilesAreRemoved(cluster).await();
    new TemporaryFilesAreRemoved(cluster).await();
    world.eventQueue().runFor(SECOND);
  }
}
