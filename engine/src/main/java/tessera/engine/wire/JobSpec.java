package tessera.engine.wire;

import java.util.List;

/**
 * A job as it was submitted.
 *
 * @param submission chosen at random by the client, so that a repeated submit starts one job
 * @param code a bundled job's name, or a class in the jar
 * @param jar empty for a bundled job
 * @param arguments the job's own options
 * @param directory what relative paths among them start from
 * @param checkpointEvery in rounds; or {@link #NEVER} or {@link #AUTOMATIC}
 * @param checkpoints an absolute path or URI; empty for the workers' own disks
 * @param partitions how many, or 0 to suit the cluster
 */
public record JobSpec(
    String name,
    long submission,
    String code,
    byte[] jar,
    List<String> arguments,
    String directory,
    int minWorkers,
    int checkpointEvery,
    String checkpoints,
    int partitions) {
  public static final int NEVER = 0;
  public static final int AUTOMATIC = -1;

  /** Whether checkpoints go to the workers' own disks, rather than to shared storage. */
  public boolean savesOnWorkers() {
    return checkpoints.isEmpty();
  }

  public JobSpec withoutJar() {
    return new JobSpec(
        name,
        submission,
        code,
        new byte[0],
        arguments,
        directory,
        minWorkers,
        checkpointEvery,
        checkpoints,
        partitions);
  }
}
