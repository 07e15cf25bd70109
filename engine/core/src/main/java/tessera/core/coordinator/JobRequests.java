package tessera.core.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.core.metadata.EventLog;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.rpc.Permissions;
import tessera.core.spi.RecordGate.Need;
import tessera.core.store.StoreLayout;
import tessera.protocol.Event;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.spi.Scheduler;

/**
 * Answers clients' requests that name a job. "Busy" means that the client is to ask again, which is
 * also how it waits for a cancel to finish. Runs on the event loop.
 */
record JobRequests(Scheduler scheduler, Jobs jobs, Submissions submissions) {
  /** Short enough to feel immediate, and long enough that fast rounds share an answer. */
  private static final Duration POLL = Duration.ofMillis(10);

  private static final int MAX_POLLS = 50;

  void withJob(String name, Consumer<Reply> client, Consumer<JobRun> action) {
    Optional<JobRun> job = jobs.named(name);
    if (submissions.isReserved(name)) {
      client.accept(new Reply.Busy());
    } else if (job.isEmpty()) {
      client.accept(noSuchJob(name));
    } else {
      action.accept(job.get());
    }
  }

  private static Reply noSuchJob(String name) {
    return Reply.badInput("there is no job named " + name + "; status lists them");
  }

  void submit(Request.Submit request, Requester who, Consumer<Reply> client) {
    JobSpec spec = request.spec();
    List<Long> named = submissionsNamed(spec.name());
    Optional<Reply> instead =
        switch (request.unless()) {
          case NAME_IS_KEPT, IT_IS_OVERTAKEN -> Optional.empty();
          case NAME_IS_USED ->
              named.stream().anyMatch(other -> other != spec.submission())
                  ? Optional.of(new Reply.NameTaken())
                  : Optional.empty();
          case IT_HAS_RUN ->
              named.contains(spec.submission()) || submissions.wasRecorded(spec)
                  ? Optional.empty()
                  : submissions.forgottenResults.check(spec);
        };
    Optional<JobRun> replaced =
        jobs.named(spec.name())
            .filter(
                job -> request.replaces().equals(Optional.of(job.metadata().spec().submission())))
            .filter(job -> !job.hasStopped());
    Optional<Reply> refusal = replaced.flatMap(job -> Submissions.checkOwner(job, who));
    if (instead.isPresent() || refusal.isPresent()) {
      client.accept(instead.orElseGet(refusal::orElseThrow));
    } else if (replaced.isEmpty()) {
      Optional<JobMetadata> restarted =
          jobs.named(spec.name())
              .map(JobRun::metadata)
              .filter(_ -> request.unless() == Request.Submit.Unless.IT_IS_OVERTAKEN);
      submissions.submit(spec, who, Optional.empty(), restarted, client);
    } else if (isCommitting(replaced.get())) {
      client.accept(new Reply.Busy());
    } else {
      submissions.cancelFor(spec, who, replaced.get(), client);
    }
  }

  /** That of the job with the name, and then of one that is being admitted under it. */
  private List<Long> submissionsNamed(String name) {
    return Stream.concat(
            jobs.named(name).map(job -> job.metadata().spec()).stream(),
            submissions.open().filter(spec -> spec.name().equals(name)))
        .map(JobSpec::submission)
        .toList();
  }

  /** Does not wait for an admission, since one that hangs must be identified to be cancelled. */
  Reply identify(Request.Identify request) {
    String name = request.job();
    List<Long> found = submissionsNamed(name);
    if (found.isEmpty()) {
      found = submissions.admissions.lastAborted(name).stream().toList();
    }
    // A cancel may have been meant for a submission of which nothing was recorded, or for none.
    boolean mayMeanAnother = request.toControl() || submissions.hasErasedJobNamed(name);
    long ageNanos = mayMeanAnother ? submissions.nanosSinceOpened(name) : Long.MAX_VALUE;
    return found.isEmpty() ? noSuchJob(name) : new Reply.Identified(found, ageNanos);
  }

  void resume(Request.Resume request, Requester who, Consumer<Reply> client) {
    withJob(
        request.job(),
        client,
        job -> {
          long submission = job.metadata().spec().submission();
          // A plain resume destroys nothing, so anybody's retry may do it.
          boolean discards =
              request.fromStore() || (request.replacesLater() && job.state() == JobState.FAILED);
          Optional<Reply> refusal = Submissions.checkOwner(job, who).filter(_ -> discards);
          if (request.submission().orElse(submission) == submission) {
            if (refusal.isPresent()) {
              client.accept(refusal.get());
            } else if (request.fromStore()) {
              var rest = new Request.Resume(job.name(), Optional.of(submission));
              job.storeFallback().order(job.state(), client, () -> resume(rest, who, client));
            } else {
              submissions.resume(job, request.replacesLater(), client);
            }
          } else {
            client.accept(
                Reply.error("a later job took the name " + job.name() + ", so this one is gone"));
          }
        });
  }

  void cancel(Request.Cancel request, Requester who, Consumer<Reply> client) {
    String name = request.job();
    Predicate<JobSpec> isMeant =
        spec -> request.submission().orElse(spec.submission()) == spec.submission();
    Optional<JobRun> meant = jobs.named(name).filter(job -> isMeant.test(job.metadata().spec()));
    Optional<Reply> refusal =
        meant
            .flatMap(job -> Submissions.checkOwner(job, who))
            .or(() -> submissions.checkOwnerOfOpen(name, isMeant, who));
    if (refusal.isPresent()) {
      client.accept(refusal.get());
      return;
    }
    Optional<JobRun> failedInCommit =
        meant
            .filter(job -> job.state() == JobState.FAILED)
            .filter(job -> job.metadata().publication.get().isPresent());
    if (failedInCommit.isPresent()) {
      submissions.cancelFailedCommit(failedInCommit.get(), who, client);
      return;
    }
    if (meant.filter(JobRequests::isCommitting).isPresent()) {
      client.accept(
          Reply.error(name + " has begun to commit its result, so it is too late to cancel it"));
      return;
    }
    // First, so that a resume which this interrupts finds the job cancelled.
    meant.ifPresent(job -> job.cancel(who.name()));
    boolean wasUnrecorded = submissions.cancelUnrecorded(name, request.submission(), who);
    submissions.admissions.cancel(name, isMeant);
    if (jobs.named(name).isEmpty()
        && (wasUnrecorded || submissions.admissions.lastAborted(name).isPresent())) {
      client.accept(new Reply.Accepted());
    } else {
      Predicate<JobRun> isDone = job -> job.hasStopped() || !isMeant.test(job.metadata().spec());
      withJob(
          name,
          client,
          job -> client.accept(isDone.test(job) ? new Reply.Accepted() : new Reply.Busy()));
    }
  }

  /** Whether the program has returned, and the job has yet to stop. */
  private static boolean isCommitting(JobRun job) {
    JobMetadata metadata = job.metadata();
    return !job.hasStopped()
        && metadata
            .ending
            .get()
            .map(end -> end.state() == JobState.DONE)
            .orElse(metadata.publication.get().isPresent());
  }

  /** Answers once the job has events after the client's last, or has had none for a while. */
  void watch(Request.Watch watch, Consumer<Reply> client) {
    withJob(
        watch.job(),
        client,
        job -> poll(job, watch.afterSerial(), reply -> report(job, reply, client), MAX_POLLS));
  }

  /** An output is confirmed by its own files, but a table or a graph only by its record. */
  private static void report(JobRun job, Reply progress, Consumer<Reply> client) {
    JobMetadata metadata = job.metadata();
    if (metadata.hasResult() && metadata.writes().savesInCluster()) {
      metadata.term.await(Need.STORED, () -> client.accept(progress));
    } else if (job.hasStopped()) {
      metadata.term.await(Need.STORED_UNLESS_AWAY, () -> client.accept(progress));
    } else {
      client.accept(progress);
    }
  }

  /** The replies of a job that has a copy in a store already wait for the record of that copy. */
  void call(Request.Call call, Consumer<Reply> client) {
    withJob(
        call.job(),
        client,
        job -> {
          Term term = job.metadata().term;
          boolean hasCopy = StoreLayout.checkpointOf(job.metadata().spec()).isPresent();
          boolean onlyReads = call.isQuery() || Permissions.onlyReads(call);
          job.call(
              call,
              reply -> {
                // The last replies of a job that ends do not wait for its copy.
                boolean isLast = job.metadata().hasResult();
                if ((reply instanceof Reply.Served || reply instanceof Reply.Oversized)
                    && (!hasCopy || isLast)) {
                  Need need = onlyReads && !isLast ? Need.STORED_UNLESS_AWAY : Need.STORED;
                  term.await(need, () -> client.accept(reply));
                } else {
                  client.accept(reply);
                }
              });
        });
  }

  private void poll(JobRun job, long afterSerial, Consumer<Reply> client, int left) {
    EventLog log = job.metadata().events;
    List<Event> events = job.isStopping() ? List.of() : log.after(afterSerial);
    boolean over =
        job.hasStopped() && (events.isEmpty() || log.after(events.getLast().serial()).isEmpty());
    if (over) {
      client.accept(new Reply.Progress(events, job.state(), job.failure(), Optional.empty()));
    } else if (!events.isEmpty() || left == 0) {
      // A final state would end the watch before the client has had the last events.
      JobState state = job.state().stopped() ? JobState.RUNNING : job.state();
      client.accept(new Reply.Progress(events, state, Optional.empty(), job.openStep()));
    } else {
      scheduler.schedule(POLL, () -> poll(job, afterSerial, client, left - 1));
    }
  }
}
