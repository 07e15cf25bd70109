package tessera.cli.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import tessera.api.BadInputException;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.core.job.Arguments;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;

/** {@code run --attach}: makes a submission safe for a scheduler to repeat. */
public final class Attach {
  private Attach() {}

  /**
   * Finds the job with this name and the same arguments, and resumes it if it has failed. If there
   * is none, submits this one.
   *
   * @return the job to follow
   */
  public static JobSpec orSubmit(ProtocolClient client, JobSpec wanted) {
    Optional<JobSpec> existing = attach(client, wanted);
    if (existing.isPresent()) {
      return existing.get();
    }
    try {
      client.submit(wanted);
      return wanted;
    } catch (RequestException e) {
      if (e.reason() != RequestException.Reason.BAD_REQUEST) {
        throw e;
      }
      // Another attempt may have taken the name meanwhile.
      return attach(client, wanted).orElseThrow(() -> e);
    }
  }

  private static Optional<JobSpec> attach(ProtocolClient client, JobSpec wanted) {
    JobSpec existing;
    try {
      existing = client.specification(wanted.name());
    } catch (RequestException e) {
      if (e.reason() == RequestException.Reason.BAD_REQUEST) {
        return Optional.empty();
      }
      throw e;
    }
    if (!isSameJob(existing, wanted)) {
      return Optional.empty();
    }
    if (existing.submission() != wanted.submission()) {
      // This also refuses a finished job whose output has since been removed or replaced.
      client.resume(wanted.name());
      requireItsTable(client, existing);
    }
    return Optional.of(existing);
  }

  /** A later version will do, since readers are promised only this version or a later one. */
  private static void requireItsTable(ProtocolClient client, JobSpec job) {
    Optional<String> table =
        new Arguments(job.arguments(), job.directory()).optionalText("--publish");
    if (table.isPresent()
        && client.jobs().stream()
            .anyMatch(each -> each.name().equals(job.name()) && each.state() == JobState.DONE)
        && client.publishedTables().stream().noneMatch(each -> each.name().equals(table.get()))) {
      throw new BadInputException(
          "%s is done, but its table %s has been dropped; to run it again, choose another name"
              .formatted(job.name(), table.get()));
    }
  }

  /** The first is the job that the cluster has. */
  static boolean isSameJob(JobSpec one, JobSpec other) {
    return one.code().equals(other.code())
        // Earlier releases kept nothing of the jar of a job that had ended.
        && (one.jar().length == 0 || Arrays.equals(one.jar(), other.withJarDigest().jar()))
        && one.arguments().equals(other.arguments())
        && one.minWorkers() == other.minWorkers()
        && one.checkpointEvery() == other.checkpointEvery()
        && one.checkpoints().equals(other.checkpoints())
        && one.partitions() == other.partitions()
        && one.memoryBytes() == other.memoryBytes()
        // Schedulers often start each attempt in a new working directory.
        && (one.directory().equals(other.directory())
            || !(hasRelativePath(one) || hasRelativePath(other)));
  }

  /** Only the job knows which arguments are paths, so this goes by what exists. */
  private static boolean hasRelativePath(JobSpec job) {
    return job.arguments().stream()
        .map(word -> word.replaceFirst("^--[^=]*=?", ""))
        .filter(value -> !value.matches("(?s)(/|[a-z][a-z0-9]*:/|generated:).*|"))
        .anyMatch(
            value ->
                value.matches("(?s).*[/*?\\[{\\x00].*")
                    || Files.exists(Path.of(job.directory(), value)));
  }
}
