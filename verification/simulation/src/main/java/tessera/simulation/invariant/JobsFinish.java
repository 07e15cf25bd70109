package tessera.simulation.invariant;

import tessera.protocol.Failure;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.EventQueue;
import tessera.testkit.world.World;

/** Faults cost only time: none fails a job, and once they end every job goes on to its end. */
public final class JobsFinish extends Invariant {
  /** How long a job may take once the faults have ended. */
  public static final long PATIENCE = 300 * EventQueue.SECOND;

  public JobsFinish(World world) {
    super(world);
  }

  public void failed(Submission job, Failure failure) {
    broken("%s failed: %s%n%s", job.spec().name(), failure.message(), failure.stack());
  }

  public void stuck(Submission job) {
    broken(
        "%s is still %s, long after the last fault; its last event was %s",
        job.spec().name(), job.state(), job.events().isEmpty() ? "none" : job.events().getLast());
  }
}
