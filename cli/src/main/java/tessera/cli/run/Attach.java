package tessera.cli.run;

import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import tessera.api.BadInputException;
import tessera.client.Client;
import tessera.client.ProtocolClient;
import tessera.client.RequestException;
import tessera.core.job.Arguments;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;

/** {@code run --attach}: makes a submission safe for a scheduler to repeat. */
public final class Attach {
  /** After a restart, workers need a moment to join. An HTTP client waits only a little longer. */
  private static final int TABLE_POLLS = 32;

  private static final Duration TABLE_POLL = Duration.ofMillis(250);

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
      Admitting.submit(client, wanted);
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
    Reply.Specified found;
    try {
      found = (Reply.Specified) Client.await(client.send(new Request.Specify(wanted.name())));
    } catch (RequestException e) {
      if (e.reason() == RequestException.Reason.BAD_REQUEST) {
        return Optional.empty();
      }
      throw e;
    }
    JobSpec existing = found.spec();
    if (!isSameJob(existing, found.hasRelativePaths(), wanted)) {
      return Optional.empty();
    }
    if (existing.submission() != wanted.submission()) {
      // This also refuses a finished job whose output has since been removed or replaced.
      Admitting.resume(client, existing);
      requireItsTable(client, existing);
    }
    return Optional.of(existing);
  }

  static Optional<String> tableOf(JobSpec job) {
    try {
      return new Arguments(job.arguments(), job.directory()).optionalText("--publish");
    } catch (BadInputException _) {
      // A flag of the job's own.
      return Optional.empty();
    }
  }

  /**
   * Throws if the job is done, but the table that it published cannot be read. A later version will
   * do, since readers are promised only this version or a later one.
   */
  public static void requireItsTable(ProtocolClient client, JobSpec job) {
    Optional<String> table = tableOf(job);
    if (table.isEmpty()
        || client.jobs().stream()
            .noneMatch(each -> each.name().equals(job.name()) && each.state() == JobState.DONE)) {
      return;
    }
    for (int poll = 1; ; poll++) {
      Optional<TableInfo> found =
          client.publishedTables().stream()
              .filter(each -> each.name().equals(table.get()))
              .findFirst();
      if (found.isEmpty()) {
        throw new BadInputException(
            "%s is done, but its table %s has been dropped; to run it again, choose another name"
                .formatted(job.name(), table.get()));
      } else if (found.get().copies() > 0) {
        return;
      } else if (poll == TABLE_POLLS) {
        throw new Failure.Expected(
            ("%s is done, but some rows of its table %s have no copy on a live worker; start the"
                    + " missing workers, or run the job again under another name")
                .formatted(job.name(), table.get()));
      }
      LockSupport.parkNanos(TABLE_POLL.toNanos());
    }
  }

  /**
   * The first is the job that the cluster has.
   *
   * @param hasRelativePaths what its admission found
   */
  static boolean isSameJob(JobSpec one, boolean hasRelativePaths, JobSpec other) {
    return one.code().equals(other.code())
        && Arrays.equals(one.jar(), other.withJarDigest().jar())
        && one.arguments().equals(other.arguments())
        && one.minWorkers() == other.minWorkers()
        && one.checkpointEvery() == other.checkpointEvery()
        && one.checkpoints().equals(other.checkpoints())
        && one.partitions() == other.partitions()
        && one.memoryBytes() == other.memoryBytes()
        // Schedulers often start each attempt in a new working directory.
        && (one.directory().equals(other.directory()) || !hasRelativePaths);
  }
}
