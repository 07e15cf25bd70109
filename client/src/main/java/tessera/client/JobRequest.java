package tessera.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import tessera.protocol.Frames;
import tessera.protocol.JobSpec;
import tessera.protocol.Locations;

/** A job to submit with {@link Client#run}. Its settings are those of {@code tessera run}. */
public final class JobRequest {
  private static final char UNDECODED = 0xfffd;

  private final String job;
  private final List<String> options;
  private String name = "";
  private byte[] jar = {};
  private int minWorkers = 1;
  private int checkpointEvery = JobSpec.AUTOMATIC;
  private String checkpoints = "";
  private String store = "";
  private int partitions;
  private long memoryBytes = JobSpec.DEFAULT_MEMORY;
  private int priority;
  boolean attaches;
  boolean reruns;

  /**
   * Describes a job with the default settings.
   *
   * @param job a bundled job's name, or a class in the {@link #jar}
   * @param options the job's own. Relative paths start from the current directory
   */
  public JobRequest(String job, String... options) {
    this.job = job;
    this.options = List.of(options);
  }

  /** Reads the jar that holds the job's class. */
  public JobRequest jar(Path file) throws IOException {
    jar = Files.readAllBytes(file);
    Frames.checkSize("the jar", jar.length);
    return this;
  }

  /** By default the job's own, with a random suffix. */
  public JobRequest name(String name) {
    this.name = name;
    return this;
  }

  /**
   * Makes the request safe to repeat. If a job with this {@link #name} and the same settings
   * exists, {@link Client#run} returns that, and resumes it if it has failed. It throws {@link
   * RequestException} if that job's input has changed, or its result is no longer in place.
   */
  public JobRequest attach() {
    attaches = true;
    return this;
  }

  /** As {@link #attach}, but runs such a job again, and replaces whichever result is there. */
  public JobRequest rerun() {
    reruns = true;
    return attach();
  }

  /** Starts once this many workers have joined. */
  public JobRequest minWorkers(int minWorkers) {
    this.minWorkers = minWorkers;
    return this;
  }

  /** Saves every so many rounds; 0 for never. By default Tessera picks the interval. */
  public JobRequest checkpointEvery(int checkpointEvery) {
    this.checkpointEvery = checkpointEvery;
    return this;
  }

  /**
   * A path, which starts from the current directory, or a URI. By default, the workers' own disks.
   */
  public JobRequest checkpoints(String checkpoints) {
    this.checkpoints = location(checkpoints);
    return this;
  }

  /**
   * A path or URI that outlives the workers, to which what the job saves is also copied. By
   * default, the cluster's.
   */
  public JobRequest store(String store) {
    this.store = location(store);
    return this;
  }

  /** Only an absolute path has the identity of its file system recorded. */
  private static String location(String given) {
    return given.isEmpty() || Locations.isUri(given)
        ? given
        : absolute(Locations.withoutScheme(given));
  }

  /** How many each table has. The default suits the cluster. */
  public JobRequest partitions(int partitions) {
    this.partitions = partitions;
    return this;
  }

  /** Bounds the job's process on each worker. By default it may use what other jobs leave. */
  public JobRequest memoryBytes(long memoryBytes) {
    this.memoryBytes = memoryBytes;
    return this;
  }

  /** Batch jobs of a lower priority give way to this one. By default 0; it may be negative. */
  public JobRequest priority(int priority) {
    this.priority = priority;
    return this;
  }

  /** It is the nodes' path, which this process may be unable to encode. */
  private static String absolute(String path) {
    String whole = path.startsWith("/") ? path : currentDirectory() + "/" + path;
    return whole.replaceAll("/+", "/").replaceFirst("(?<=.)/$", "");
  }

  /**
   * Without a locale, Java decodes the name as ASCII. The system has its bytes, and a URI shows
   * them.
   */
  private static String currentDirectory() {
    String decoded = System.getProperty("user.dir");
    if (decoded.indexOf(UNDECODED) < 0) {
      return Path.of("").toAbsolutePath().toString();
    }
    String name;
    try {
      name = Path.of("/proc/self/cwd").toRealPath().toUri().getPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (name.indexOf(UNDECODED) >= 0) {
      throw new RequestException(
          RequestException.Reason.BAD_REQUEST,
          "the name of the current directory, " + name + ", is not UTF-8; start in another");
    }
    return name.substring(0, name.length() - 1);
  }

  JobSpec toSpec() {
    if (attaches && name.isEmpty()) {
      throw new IllegalStateException("attach needs a name, to know which job to look for");
    }
    long submission = new SecureRandom().nextLong();
    String chosen =
        name.isEmpty() ? "%s-%08x".formatted(JobSpec.usualName(job), (int) submission) : name;
    String directory = currentDirectory();
    return new JobSpec(
            chosen,
            submission,
            job,
            jar,
            options,
            directory,
            minWorkers,
            checkpointEvery,
            checkpoints,
            partitions,
            memoryBytes)
        .withPriority(priority)
        .withStore(store);
  }
}
