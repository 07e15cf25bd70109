package tessera.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import tessera.client.RequestException.Reason;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Request.Submit.Unless;

/** Makes a submission safe for a scheduler to repeat: see {@link JobRequest#attach}. */
final class Attach {
  private static final String OVERWRITE = "--overwrite";

  /** After a restart, workers need a moment to join. An HTTP client waits only a little longer. */
  private static final int TABLE_POLLS = 32;

  private static final Duration TABLE_POLL = Duration.ofMillis(250);

  private final ProtocolClient client;
  private final JobSpec wanted;
  private final boolean rerun;

  Attach(ProtocolClient client, JobSpec wanted, boolean rerun) {
    this.client = client;
    this.wanted = wanted;
    this.rerun = rerun;
  }

  /** Returns the job to follow. */
  JobSpec orSubmit() {
    Optional<JobSpec> existing = find();
    return existing.isPresent()
        ? attachTo(existing.get())
        : submit(wanted, Unless.IT_HAS_RUN, Optional.empty());
  }

  private Optional<JobSpec> find() {
    try {
      Reply.Specified found = (Reply.Specified) client.ask(new Request.Specify(wanted.name()));
      return Optional.of(found.spec())
          .filter(job -> isSameJob(job, found.hasRelativePaths(), wanted));
    } catch (RequestException e) {
      if (e.reason() == Reason.BAD_REQUEST) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private JobSpec submit(JobSpec job, Unless unless, Optional<Long> replaced) {
    Reply reply;
    try {
      reply = client.submit(job, unless);
    } catch (RequestException e) {
      if (e.reason() != Reason.BAD_REQUEST) {
        throw e;
      }
      // Another attempt may have taken the name meanwhile.
      return attachTo(
          find()
              .filter(found -> !replaced.equals(Optional.of(found.submission())))
              .orElseThrow(() -> e));
    }
    if (reply instanceof Reply.ResultChecked forgotten) {
      requireRerun(forgotten.outdated().orElseThrow());
      return submitAgain(forgotten, replaced);
    }
    return job;
  }

  private JobSpec attachTo(JobSpec job) {
    if (job.submission() == wanted.submission()) {
      return job;
    }
    Request check = new Request.CheckResult(job.name(), job.submission(), wanted.submission());
    Reply.ResultChecked checked = (Reply.ResultChecked) client.ask(check);
    Optional<String> outdated =
        checked
            .outdated()
            .or(() -> checked.table().flatMap(table -> whyUnreadable(client, job, table)));
    if (outdated.isEmpty()) {
      client.resume(job.name(), job.submission());
      return job;
    }
    requireRerun(outdated.get());
    if (!stateOf(client, job).stopped()) {
      client.cancel(job.name(), job.submission());
    }
    return submitAgain(checked, Optional.of(job.submission()));
  }

  private void requireRerun(String outdated) {
    if (!rerun) {
      throw new RequestException(
          Reason.REFUSED,
          "%s was submitted before, but %s; add --rerun to run it again"
              .formatted(wanted.name(), outdated));
    }
  }

  private JobSpec submitAgain(Reply.ResultChecked checked, Optional<Long> replaced) {
    return submit(
        checked.hasOutput() ? overwriting(wanted) : wanted, Unless.NAME_IS_KEPT, replaced);
  }

  /** Why a job that is done has left a table that cannot be read. */
  static Optional<String> whyUnreadable(ProtocolClient client, JobSpec job, String table) {
    for (int poll = 0; poll < TABLE_POLLS; poll++) {
      if (stateOf(client, job) != JobState.DONE
          || client.publishedTables().stream()
              .anyMatch(each -> each.name().equals(table) && each.copies() > 0)) {
        return Optional.empty();
      }
      LockSupport.parkNanos(TABLE_POLL.toNanos());
    }
    return Optional.of("some rows of its table " + table + " have no copy on a live worker");
  }

  private static JobState stateOf(ProtocolClient client, JobSpec job) {
    return client.jobs().stream()
        .filter(each -> each.name().equals(job.name()))
        .map(each -> each.state())
        .findFirst()
        .orElse(JobState.CANCELLED);
  }

  /** A job that is run again replaces whichever output is there. */
  private static JobSpec overwriting(JobSpec job) {
    List<String> arguments = new ArrayList<>(job.arguments());
    if (!arguments.contains(OVERWRITE)) {
      arguments.add(OVERWRITE);
    }
    return job.withArguments(arguments);
  }

  /**
   * The first is the job that the cluster has.
   *
   * @param hasRelativePaths what its admission found
   */
  static boolean isSameJob(JobSpec one, boolean hasRelativePaths, JobSpec other) {
    return one.code().equals(other.code())
        && Arrays.equals(one.jar(), other.withJarDigest().jar())
        && (one.arguments().equals(other.arguments())
            || one.arguments().equals(overwriting(other).arguments()))
        && one.minWorkers() == other.minWorkers()
        && one.checkpointEvery() == other.checkpointEvery()
        && one.checkpoints().equals(other.checkpoints())
        && one.partitions() == other.partitions()
        && one.memoryBytes() == other.memoryBytes()
        // Schedulers often start each attempt in a new working directory.
        && (one.directory().equals(other.directory()) || !hasRelativePaths);
  }
}
