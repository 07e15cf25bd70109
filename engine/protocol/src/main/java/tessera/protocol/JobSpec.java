package tessera.protocol;

import java.util.List;
import java.util.zip.CRC32C;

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
 * @param memoryBytes its budget on each worker, or {@link #DEFAULT_MEMORY}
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
    int partitions,
    long memoryBytes) {
  public static final int NEVER = 0;
  public static final int AUTOMATIC = -1;

  /** No budget: the job may use whatever memory other jobs leave. */
  public static final long DEFAULT_MEMORY = 0;

  /** The {@link #codeId} of every bundled job. */
  public static final long BUNDLED = 0;

  /** A job without a memory budget. */
  public JobSpec(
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
    this(
        name,
        submission,
        code,
        jar,
        arguments,
        directory,
        minWorkers,
        checkpointEvery,
        checkpoints,
        partitions,
        DEFAULT_MEMORY);
  }

  /** Equal for jobs of the same jar, which may use one process in turn. Reads the whole jar. */
  public long codeId() {
    CRC32C crc = new CRC32C();
    crc.update(jar);
    return jar.length == 0 ? BUNDLED : (long) jar.length << 32 | crc.getValue();
  }

  /** Whether checkpoints go to the workers' own disks, rather than to shared storage. */
  public boolean savesOnWorkers() {
    return checkpoints.isEmpty();
  }

  public JobSpec withPartitions(int count) {
    return new JobSpec(
        name,
        submission,
        code,
        jar,
        arguments,
        directory,
        minWorkers,
        checkpointEvery,
        checkpoints,
        count,
        memoryBytes);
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
        partitions,
        memoryBytes);
  }
}
