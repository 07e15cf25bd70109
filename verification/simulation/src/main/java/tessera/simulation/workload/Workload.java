package tessera.simulation.workload;

import java.util.List;
import tessera.protocol.JobSpec;
import tessera.simulation.fault.Damage;
import tessera.testkit.cluster.Cluster;
import tessera.testkit.cluster.Submission;
import tessera.testkit.world.SeededRandom;
import tessera.testkit.world.World;

/** One job of a run, with whatever clients it has. */
public interface Workload {
  Submission submission();

  /** Whether it holds acknowledged updates, which no recomputing could bring back. */
  default boolean serves() {
    return false;
  }

  /** Whether its own code was made to fail the job this way. */
  default boolean failsOnPurpose(String message) {
    return false;
  }

  /** Whether it has nothing left to do but wait for the faults to end. */
  default boolean idle() {
    return submission().state().stopped();
  }

  /** Called before anything runs, with the account of what faults will have done. */
  default void watch(Damage damage) {}

  /** The faults have ended. */
  default void windDown() {}

  /** Checks what the job has left, now that it is done. Called again later. */
  void checkResult();

  /** A job whose code was offered under its own name, with any settings. */
  static Submission submissionOf(
      Cluster cluster, String name, List<String> arguments, int partitions) {
    SeededRandom random = cluster.world().random();
    int checkpointEvery =
        random.among(List.of(1, 1, 1, 2, 2, 3, 5, JobSpec.AUTOMATIC, JobSpec.NEVER));
    return new Submission(
        cluster,
        new JobSpec(
                name,
                random.bits(),
                name,
                new byte[0],
                arguments,
                World.SHARED,
                random.oneIn(4) ? 1 : cluster.shape().workers(),
                checkpointEvery,
                random.oneIn(3) ? Cluster.CHECKPOINTS : "",
                partitions,
                0)
            .withStore(random.oneIn(3) ? World.SHARED + "/store" : ""));
  }

  /** Any number, fewer than the workers included; or 0, which leaves it to the core. */
  static int anyPartitions(Cluster cluster) {
    SeededRandom random = cluster.world().random();
    return random.oneIn(4) ? 0 : random.between(1, 3 * cluster.shape().workers());
  }
}
