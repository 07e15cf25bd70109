package tessera.core.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import tessera.core.spi.FileStore;
import tessera.protocol.JobSpec;

/**
 * One job's places in its {@code --store}. Jobs and clusters may share a store.
 *
 * <pre>
 * NAME-ID.job/checkpoint/   the {@link StoreCopy} of its checkpoint
 * NAME-ID.job/results/      results of its load's tasks
 * kept/NAME-ID-DATASET/     that of something that outlives it, such as a table
 * </pre>
 *
 * <p>The id is made of the submission and the cluster. Only the leader's machine makes the upper
 * directories. So a worker that lacks the mount finds none, and writes nothing under the mount
 * point.
 */
public record StoreLayout(String store, String job) {
  private static final String JOB_SUFFIX = ".job";

  public static Optional<StoreLayout> of(JobSpec spec) {
    return spec.store().isEmpty()
        ? Optional.empty()
        : Optional.of(new StoreLayout(spec.store(), DatasetDirectory.nameOf(spec)));
  }

  /** Whether a location is some job's {@link #jobDirectory}. */
  public static boolean isJobDirectory(String location) {
    return location.endsWith(JOB_SUFFIX);
  }

  /**
   * The store that a {@link StoreCopy}'s directory is in. For a backup's data, where the backup is.
   */
  static String storeOf(String directory) {
    return parentOf(parentOf(directory));
  }

  /** Where the saved files under a job's or a copy's directory lie. */
  static String savedFilesIn(String directory) {
    return isJobDirectory(directory) ? directory + "/checkpoint" : directory;
  }

  public static String parentOf(String location) {
    return location.substring(0, Math.max(0, location.lastIndexOf('/')));
  }

  /** Holds all that goes when the job does. */
  public String jobDirectory() {
    return store + "/" + job + JOB_SUFFIX;
  }

  /** Where a job's checkpoint is copied, unless it goes to {@code --checkpoints}. */
  public static Optional<String> checkpointOf(JobSpec spec) {
    return of(spec).filter(_ -> spec.savesOnWorkers()).map(it -> savedFilesIn(it.jobDirectory()));
  }

  public String results() {
    return jobDirectory() + "/results";
  }

  public String kept(long dataset) {
    return store + "/kept/" + job + "-" + Long.toHexString(dataset);
  }

  /** On a task. {@code keeps} says whether the job will leave anything behind. */
  public void make(FileStore files, boolean keeps) throws IOException {
    for (String directory : keeps ? List.of(results(), store + "/kept") : List.of(results())) {
      files.makeDirectory(directory);
    }
    files.tryMakePrivate(jobDirectory());
  }
}
