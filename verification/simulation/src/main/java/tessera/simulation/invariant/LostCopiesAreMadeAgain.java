package tessera.simulation.invariant;

import tessera.testkit.world.World;

/**
 * A job that holds acknowledged updates gets back to its full number of copies, even while idle.
 */
public final class LostCopiesAreMadeAgain extends Invariant {
  public LostCopiesAreMadeAgain(World world) {
    super(world);
  }

  /** Lets time pass until the job has the copies that this many workers can hold. */
  public void await(SavedMeansDurable saved, String job, int workers) {
    int due = Math.min(workers, SavedMeansDurable.COPIES);
    if (!world
        .eventQueue()
        .poll(
            () -> saved.fewestCopies(job) >= due || saved.isUnrecoverable(job),
            JobsFinish.PATIENCE)) {
      broken(
          "a checkpoint file of %s still has %d copies on %d workers",
          job, saved.fewestCopies(job), workers);
    }
  }
}
