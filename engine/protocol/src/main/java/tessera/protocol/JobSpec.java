package tessera.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import tessera.api.BadInputException;
import tessera.protocol.encoding.Bytes;

/**
 * A job as it was submitted.
 *
 * @param submission chosen at random by the client, so that a repeated submit starts one job
 * @param code a bundled job's name, or a class in the jar
 * @param jar empty for a bundled job. A client gives the jar's bytes, and a backup holds them;
 *     within the cluster their SHA-256 digest stands in their place
 * @param arguments the job's own options
 * @param directory what relative paths among them start from
 * @param checkpointEvery in rounds; or {@link #NEVER} or {@link #AUTOMATIC}
 * @param checkpoints an absolute path or URI; empty for the workers' own disks
 * @param partitions how many, or 0 to suit the cluster
 * @param memoryBytes its budget on each worker, or {@link #DEFAULT_MEMORY}
 * @param volumes the file systems at its paths: as its client saw them, and once it is admitted, as
 *     the leader did
 * @param store an absolute path or URI to which what it saves is also copied, or empty
 * @param inferred further arguments, which were found in its files when it was admitted
 * @param cluster sets its directories in shared storage apart from those of a job with the same
 *     name and submission on another cluster. It may be 0 if the submission is random
 * @param priority batch jobs of a lower one give way to it. By default 0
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
    long memoryBytes,
    @Since(9) Volumes volumes,
    @Since(9) String store,
    @Since(9) List<String> inferred,
    @Since(10) long cluster,
    @Since(11) int priority) {
  public static final int NEVER = 0;
  public static final int AUTOMATIC = -1;

  /** No budget: the job may use whatever memory other jobs leave. */
  public static final long DEFAULT_MEMORY = 0;

  /** The {@link #codeId} of every bundled job. */
  public static final long BUNDLED = 0;

  /** No jar with a class in it is this short. */
  private static final int DIGEST_BYTES = 32;

  /** Release 0.2.0 recorded the cluster's store as that was written. */
  public JobSpec {
    store = Locations.plain(store);
  }

  /** A job whose client has not looked at its paths. */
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
      int partitions,
      long memoryBytes) {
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
        memoryBytes,
        Volumes.NONE,
        "",
        List.of(),
        0,
        0);
  }

  /** What to call a job that is given no name: a bundled job's name, or its class's. */
  public static String usualName(String code) {
    return code.replaceFirst(".*[.$]", "").replaceAll("\\W", "_").toLowerCase(Locale.ROOT);
  }

  /** Equal for jobs of the same jar, which may use one process in turn. */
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
    return with(jar, arguments, count, volumes, store, inferred, cluster, priority);
  }

  /** The digest that stands in place of a jar, in hexadecimal. */
  public static Optional<String> digestIn(byte[] jar) {
    return jar.length == DIGEST_BYTES
        ? Optional.of(HexFormat.of().formatHex(jar))
        : Optional.empty();
  }

  /** Present if this names its jar by digest. */
  public Optional<String> jarDigest() {
    return digestIn(jar);
  }

  /** The same job, with any jar named by its digest. */
  public JobSpec withJarDigest() {
    return jar.length == 0 || jarDigest().isPresent()
        ? this
        : withJar(HexFormat.of().parseHex(Bytes.sha256(jar)));
  }

  public JobSpec withJar(byte[] other) {
    return with(other, arguments, partitions, volumes, store, inferred, cluster, priority);
  }

  public JobSpec withArguments(List<String> others) {
    return with(jar, others, partitions, volumes, store, inferred, cluster, priority);
  }

  public JobSpec withStore(String other) {
    return with(jar, arguments, partitions, volumes, other, inferred, cluster, priority);
  }

  public JobSpec withVolumes(Volumes other) {
    return with(jar, arguments, partitions, other, store, inferred, cluster, priority);
  }

  /** The same job, on the cluster with this id. */
  public JobSpec onCluster(String id) {
    long hash = HexFormat.fromHexDigitsToLong(Bytes.sha256(id.getBytes(UTF_8)), 0, 16);
    return with(jar, arguments, partitions, volumes, store, inferred, hash, priority);
  }

  public JobSpec withPriority(int other) {
    return with(jar, arguments, partitions, volumes, store, inferred, cluster, other);
  }

  public JobSpec withInferred(List<String> others) {
    return with(jar, arguments, partitions, volumes, store, others, cluster, priority);
  }

  /** Those that its declarations see. */
  public List<String> allArguments() {
    return Stream.concat(arguments.stream(), inferred.stream()).toList();
  }

  private JobSpec with(
      byte[] jar,
      List<String> arguments,
      int partitions,
      Volumes volumes,
      String store,
      List<String> inferred,
      long cluster,
      int priority) {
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
        partitions,
        memoryBytes,
        volumes,
        store,
        inferred,
        cluster,
        priority);
  }

  /** A job's name becomes part of paths. */
  public static void requireValidName(String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,99}")) {
      throw new BadInputException(
          "--name takes letters, digits, dots, dashes and underscores, not \"" + name + "\"");
    }
  }
}
