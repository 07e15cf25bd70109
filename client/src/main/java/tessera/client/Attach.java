package tessera.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import tessera.client.RequestException.Reason;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Locations;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Request.Submit.Unless;

/** Makes a submission safe for a scheduler to repeat: see {@link JobRequest#attach}. */
final class Attach {
  private static final String OVERWRITE = "--overwrite";

  /** After a restart, workers need a moment to join. An HTTP client waits only a little longer. */
  private static final int POLLS = 32;

  private static final Duration POLL = Duration.ofMillis(250);

  private final ProtocolClient client;
  private final JobSpec wanted;
  private final boolean rerun;

  /** Of the job that was last found. */
  private boolean serves;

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
      serves = found.serves();
      return Optional.of(found.spec())
          .filter(job -> isSameJob(job, found.hasRelativePaths(), wanted))
          .filter(job -> !found.serves() || hasSameSettings(job, wantedAsServed(job)));
    } catch (RequestException e) {
      if (e.reason() == Reason.BAD_REQUEST) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** A restored job has recorded the partitions that it was once left to choose. */
  private JobSpec wantedAsServed(JobSpec job) {
    return wanted.partitions() == 0 ? wanted.withPartitions(job.partitions()) : wanted;
  }

  private JobSpec submit(JobSpec job, Unless unless, Optional<Long> replaced) {
    Reply reply;
    try {
      reply = client.submit(job, unless, replaced);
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
    Reply.ResultChecked checked =
        check(client, new Request.CheckResult(job.name(), job.submission(), wanted.submission()));
    Optional<String> outdated =
        checked
            .outdated()
            .or(checked::unreadable)
            .or(() -> changedDefault(job))
            .or(() -> missingStore(job, checked));
    if (outdated.isPresent()) {
      requireRerun(outdated.get());
      return replace(job, checked);
    } else if (checked.failedBeforeCommit()
        && (!hasSameSettings(job, serves ? wantedAsServed(job) : wanted)
            || lacksDefaultStore(job))) {
      // It may have failed for its settings, such as too little memory, and a resume keeps those.
      return submit(
          job.arguments().contains(OVERWRITE) ? overwriting(wanted) : wanted,
          rerun ? Unless.NAME_IS_KEPT : Unless.IT_IS_OVERTAKEN,
          Optional.of(job.submission()));
    }
    client.resume(job.name(), job.submission(), /* fromStore= */ false, rerun);
    return job;
  }

  private JobSpec replace(JobSpec job, Reply.ResultChecked checked) {
    boolean wasUnderWay = !stateOf(job).stopped();
    try {
      return submitAgain(checked, Optional.of(job.submission()));
    } catch (RequestException e) {
      // It passed a dry run, but something may have changed while the earlier job stopped.
      if (e.reason().refused() && wasUnderWay && stateOf(job) == JobState.CANCELLED) {
        throw new RequestException(
            Reason.OUTCOME_UNKNOWN,
            "%s was cancelled, but could not be run again: %s"
                .formatted(job.name(), e.getMessage()));
      }
      throw e;
    }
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

  /** Waits for some seconds if all that is wrong with the result is that it cannot be read. */
  static Reply.ResultChecked check(ProtocolClient client, Request.CheckResult request) {
    for (int poll = 1; ; poll++) {
      Reply.ResultChecked checked = (Reply.ResultChecked) client.ask(request);
      if (checked.outdated().isPresent() || checked.unreadable().isEmpty() || poll == POLLS) {
        return checked;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private JobState stateOf(JobSpec job) {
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

  private Optional<String> changedDefault(JobSpec job) {
    List<String> had = withJoinedDefaults(job.allArguments(), wanted);
    return wanted.inferred().stream()
        .filter(option -> !had.contains(option))
        .findFirst()
        .map("it would now take "::concat);
  }

  /** Writes the options for which the wanted job has defaults as those are: {@code NAME=VALUE}. */
  private static List<String> withJoinedDefaults(List<String> arguments, JobSpec wanted) {
    List<String> joined = new ArrayList<>();
    for (Iterator<String> words = arguments.iterator(); words.hasNext(); ) {
      String word = words.next();
      boolean isName = !word.contains("=") && hasDefault(wanted, word) && words.hasNext();
      joined.add(isName ? word + "=" + words.next() : word);
    }
    return joined;
  }

  private static boolean hasDefault(JobSpec job, String option) {
    String prefix = option.split("=", 2)[0] + "=";
    return job.inferred().stream().anyMatch(each -> each.startsWith(prefix));
  }

  /** A serving job cannot start afresh, so it keeps what it has. */
  private boolean lacksDefaultStore(JobSpec job) {
    return !serves && job.store().isEmpty() && !client.defaultStore().isEmpty();
  }

  /** Success would say that the store has the job's table or graph. */
  private Optional<String> missingStore(JobSpec job, Reply.ResultChecked checked) {
    return lacksStore(job, wanted) && !checked.failedBeforeCommit()
        ? Optional.of("without --store " + wanted.store())
        : Optional.empty();
  }

  private static boolean lacksStore(JobSpec job, JobSpec wanted) {
    return !wanted.store().isEmpty() && !Locations.areSame(job.store(), wanted.store());
  }

  static boolean hasSameSettings(JobSpec job, JobSpec wanted) {
    return job.minWorkers() == wanted.minWorkers()
        && job.checkpointEvery() == wanted.checkpointEvery()
        && Locations.areSame(job.checkpoints(), wanted.checkpoints())
        && !lacksStore(job, wanted)
        && job.partitions() == wanted.partitions()
        && job.priority() == wanted.priority()
        && job.memoryBytes() == wanted.memoryBytes();
  }

  /**
   * The first is the job that the cluster has. It may spell out what the other leaves to a default.
   *
   * @param hasRelativePaths what its admission found
   */
  static boolean isSameJob(JobSpec one, boolean hasRelativePaths, JobSpec other) {
    List<String> given = withJoinedDefaults(one.arguments(), other);
    given.removeIf(word -> hasDefault(other, word));
    return one.code().equals(other.code())
        && Arrays.equals(one.jar(), other.withJarDigest().jar())
        && (given.equals(other.arguments()) || given.equals(overwriting(other).arguments()))
        // Schedulers often start each attempt in a new working directory.
        && (one.directory().equals(other.directory()) || !hasRelativePaths);
  }
}
