package tessera.core.coordinator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.catalog.Catalog;
import tessera.core.coordinator.job.JobRun;
import tessera.core.coordinator.job.Jobs;
import tessera.core.driver.Admission;
import tessera.core.driver.DriverMessage;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.Requester;
import tessera.core.metadata.Term;
import tessera.core.metadata.Writes;
import tessera.core.output.Claims;
import tessera.core.output.OutputDirectory;
import tessera.core.output.Publication;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Environment;
import tessera.core.spi.RecordGate.Need;
import tessera.core.store.Store;
import tessera.core.task.Scope;
import tessera.core.upgrade.EarlierInput;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.Reply;
import tessera.protocol.SubmissionSize;
import tessera.protocol.TableInfo;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * Takes in new jobs and resumes failed ones. Runs on the event loop.
 *
 * <pre>
 * asked --name reserved--> checking, in a driver --> recording --> listed, and the client is told
 *                              `--> refused
 * </pre>
 *
 * <p>The write that records a new job also erases any earlier job of the same name, and the jobs
 * that stopped longest ago.
 */
final class Submissions {
  private static final Logger LOG = LoggerFactory.getLogger(Submissions.class);

  /** Each has a driver. */
  private static final int MAX_OPEN = 32;

  private record Submitter(
      JobSpec spec, Requester who, Optional<byte[]> formerJar, Consumer<Reply> client) {}

  /**
   * The saved state of a job from a backup, which is durable already.
   *
   * @param id a staged dataset, which the submitter releases once it is answered
   * @param state adds that state to the write that records the job
   */
  record Restored(
      long id,
      DriverMessage.Restoring declared,
      DriverMessage.PastInput input,
      BiConsumer<JobMetadata, Term.Changes> state) {}

  /** The jobs whose {@code declare} is running, or never returned. */
  final Admissions admissions;

  final ForgottenResults forgottenResults;

  private final Environment environment;
  private final Term term;
  private final Store store;
  private final Catalog catalog;
  private final Jobs jobs;
  private final JarRetention jars;
  private final JobRetention retention;

  private final Runnable onStarted;
  private final Scope scope;
  private final Map<String, Submitter> submitters = new TreeMap<>();
  private final Set<String> reserved = new HashSet<>();

  /** The jobs that have been admitted, and are not listed yet. */
  private final Map<String, JobMetadata.Submitted> recording = new TreeMap<>();

  /** The metadata of those of them that are new. */
  private final List<JobMetadata> unlisted = new ArrayList<>();

  /**
   * The jobs that were erased last. A copy of a request can be delayed until another job has taken
   * its job's place, and must not run that job again.
   */
  private final PastSubmissions erased;

  /** The last jobs that were cancelled before they were recorded. Their clients may ask again. */
  private final PastSubmissions cancelled;

  /** The last restores of tables. One that is asked for again must not replace a later version. */
  private final PastSubmissions restoredTables;

  /** When the last submission of each name that is in use was opened, if in this term. */
  private final Map<String, Long> openedNanos = new HashMap<>();

  private final long termBeganNanos;

  Submissions(
      ProcessPool drivers,
      Environment environment,
      Term term,
      Store store,
      Catalog catalog,
      Jobs jobs,
      JarRetention jars,
      Runnable onStarted) {
    termBeganNanos = environment.scheduler().nowNanos();
    this.jars = jars;
    this.onStarted = onStarted;
    admissions = new Admissions(environment, term, drivers, jobs.storageCleanup);
    this.environment = environment;
    this.term = term;
    this.store = store;
    this.catalog = catalog;
    this.jobs = jobs;
    retention = new JobRetention(jobs, this::isReserved);
    forgottenResults = new ForgottenResults(term);
    erased = new PastSubmissions(term, "erased-jobs");
    cancelled = new PastSubmissions(term, "cancelled-submissions");
    restoredTables = new PastSubmissions(term, "restored-tables");
    scope = new Scope(environment.scheduler(), _ -> {});
  }

  /** Whether a job is about to be added, resumed or forgotten, and its name must be left alone. */
  boolean isReserved(String name) {
    return reserved.contains(name);
  }

  /** For at least so long, no new submission has had this name. */
  long nanosSinceOpened(String name) {
    return environment.scheduler().nowNanos() - openedNanos.getOrDefault(name, termBeganNanos);
  }

  boolean hasErasedJobNamed(String name) {
    return erased.hasAnyNamed(name);
  }

  /** The new jobs that are being checked or recorded. */
  Stream<JobSpec> open() {
    return submitters.values().stream().map(Submitter::spec);
  }

  /** Those of them that are compared with a backup's own jar, with that jar in place of theirs. */
  Stream<JobSpec> withFormerJars() {
    return submitters.values().stream()
        .flatMap(each -> each.formerJar.map(each.spec::withJar).stream());
  }

  /** The answer to a submission, if the job that now has its name decides it. */
  Optional<Reply> checkName(JobSpec spec) {
    Optional<JobRun> sameName = jobs.named(spec.name());
    if (wasRecorded(spec)) {
      // The client did not hear the first answer.
      return Optional.of(new Reply.Accepted());
    }
    String taken =
        "there is a job named %s already, running or with saved updates; resume it, cancel it, or choose another name";
    return checkCancelled(spec)
        .or(
            () ->
                sameName
                    .filter(job -> !JobRetention.isDisposable(job))
                    .map(_ -> Reply.badInput(taken.formatted(spec.name()))));
  }

  /** The refusal, if the job may run again and is not the requester's to end or to replace. */
  static Optional<Reply> checkOwner(JobRun job, Requester who) {
    return who.refusal("the job " + job.name(), job.metadata().submitter().name())
        .filter(_ -> job.mayRunAgain())
        .map(Reply::error);
  }

  /** The same for a job that is not listed yet. */
  Optional<Reply> checkOwnerOfOpen(String name, Predicate<JobSpec> isMeant, Requester who) {
    return Optional.ofNullable(submitters.get(name))
        .filter(open -> isMeant.test(open.spec))
        .flatMap(open -> who.refusal("the job " + name, open.who.name()))
        .map(Reply::error);
  }

  private Optional<Reply> checkCancelled(JobSpec spec) {
    return cancelled.has(spec.name(), spec.submission())
        ? Optional.of(new Reply.Refused(Admissions.cancellation(spec.name())))
        : Optional.empty();
  }

  /** The same for a restore, which does not take the place of a job that could be resumed. */
  Optional<Reply> checkNameToRestore(JobSpec spec) {
    String taken =
        "there is a job named %s already, which failed and can be resumed; resume it, cancel it, or choose another name";
    return checkName(spec)
        .or(
            () ->
                jobs.named(spec.name())
                    .map(JobRun::metadata)
                    .filter(
                        job ->
                            job.checkpoint.get().isPresent() || job.publication.get().isPresent())
                    .map(_ -> Reply.badInput(taken.formatted(spec.name()))));
  }

  /** A job that is recorded already is not refused, but its client can still supply a lost jar. */
  Optional<Reply> checkJar(JobSpec spec) {
    boolean recorded = wasRecorded(spec);
    return jars.check(spec).filter(reply -> !recorded || reply instanceof Reply.JarMissing);
  }

  boolean wasRecorded(JobSpec spec) {
    return wasRecorded(spec.name(), spec.submission());
  }

  private boolean wasRecorded(String name, long submission) {
    return erased.has(name, submission)
        || jobs.named(name)
            .filter(each -> each.metadata().spec().submission() == submission)
            .isPresent();
  }

  /**
   * Keeps a job from ever being recorded, if it is being checked here or was by an earlier leader.
   * Returns whether it is such a job. {@link LeadershipCheck} holds replies back until this write
   * is done.
   */
  boolean cancelUnrecorded(String name, Optional<Long> submission, Requester who) {
    Optional<Long> open =
        Optional.ofNullable(submitters.get(name)).map(each -> each.spec.submission());
    Optional<Long> meant =
        submission
            .or(() -> open)
            .filter(each -> !open.equals(Optional.of(each)) || admissions.isOpen(name))
            .filter(each -> !wasRecorded(name, each));
    if (meant.isPresent() && !cancelled.has(name, meant.get())) {
      Term.Changes changes = new Term.Changes();
      cancelled.add(name, meant.get(), changes);
      term.write(changes, () -> LOG.info("{}: cancelled before it began, by={}", name, who.name()));
    }
    return meant.isPresent();
  }

  void submit(JobSpec spec, Requester who, Optional<Restored> restored, Consumer<Reply> client) {
    submit(spec, who, restored, Optional.empty(), client);
  }

  /** {@code restarted} is the failed job that this one starts afresh. */
  void submit(
      JobSpec spec,
      Requester who,
      Optional<Restored> restored,
      Optional<JobMetadata> restarted,
      Consumer<Reply> client) {
    retention.trimEvents();
    Optional<Reply> notYet = checkSize(spec).or(() -> checkJar(spec));
    Optional<Reply> decided =
        (restored.isPresent() ? checkNameToRestore(spec) : checkName(spec))
            .or(() -> jobs.named(spec.name()).flatMap(job -> checkOwner(job, who)))
            .or(this::checkRoom);
    Optional<byte[]> formerJar = restored.flatMap(each -> each.declared.formerJar());
    if (notYet.isPresent()) {
      client.accept(notYet.get());
    } else if (admissions.isNameTaken(spec)) {
      client.accept(
          Reply.badInput(
              "a job named "
                  + spec.name()
                  + " is being submitted already; cancel it, or choose another --name"));
    } else if (submitters.containsKey(spec.name()) && admissions.isOpen(spec.name())) {
      // The outcome goes to the latest copy of the request: earlier connections may have closed.
      Objects.requireNonNull(
              submitters.put(spec.name(), new Submitter(spec, who, formerJar, client)))
          .client
          .accept(new Reply.Busy());
    } else if (isReserved(spec.name())) {
      client.accept(new Reply.Busy());
    } else if (admissions.abortOf(spec).isPresent()) {
      client.accept(new Reply.Refused(admissions.abortOf(spec).get()));
    } else if (decided.isPresent()) {
      client.accept(decided.get());
    } else {
      Consumer<Reply> latest = await(new Submitter(spec, who, formerJar, client));
      BiConsumer<DriverMessage.Admitted, Term.Changes> record =
          (job, changes) -> recordNew(job, who, changes, restored, restarted, latest);
      admit(
          spec,
          who,
          restored.isPresent(),
          restored.map(Restored::declared),
          Optional.empty(),
          Optional.empty(),
          restored.map(Restored::input).orElse(DriverMessage.PastInput.NONE),
          latest,
          record);
    }
  }

  /** Returns what answers the latest copy of its request. */
  private Consumer<Reply> await(Submitter submitter) {
    String name = submitter.spec.name();
    submitters.put(name, submitter);
    openedNanos
        .keySet()
        .removeIf(each -> !submitters.containsKey(each) && jobs.named(each).isEmpty());
    openedNanos.put(name, environment.scheduler().nowNanos());
    return reply -> Objects.requireNonNull(submitters.remove(name)).client.accept(reply);
  }

  private static Optional<Reply> checkSize(JobSpec spec) {
    if (spec.jar().length > 0 && spec.jarDigest().isEmpty()) {
      return Optional.of(Reply.badInput("a jar is named by its digest; use Client.submit"));
    }
    if (Wire.encode(Volumes.class, spec.volumes()).length > Volumes.MOST_SUBMITTED_BYTES) {
      return Optional.of(Reply.badInput("the job names too many file systems; use Client.submit"));
    }
    return SubmissionSize.whyTooLarge(spec).map(Reply::badInput);
  }

  private Optional<Reply> checkRoom() {
    Optional<Reply> busy =
        submitters.size() >= MAX_OPEN ? Optional.of(new Reply.Busy()) : Optional.empty();
    return retention.checkRoom(submitters.size()).or(() -> busy);
  }

  /**
   * Restarts a failed job. If the job has not failed, the client just attaches to it, unless it
   * would then report success for an output that is no longer there.
   *
   * @param replacesLater whether it may replace what later jobs have saved
   */
  void resume(JobRun job, boolean replacesLater, Consumer<Reply> client) {
    JobMetadata metadata = job.metadata();
    JobMetadata.Submitted submitted = metadata.job();
    Optional<String> overtaken =
        catalog.results.whyNotRetried(metadata).filter(_ -> !replacesLater);
    if (job.isStopping()) {
      client.accept(new Reply.Busy());
    } else if (job.state() == JobState.DONE && !submitted.output().isEmpty()) {
      requirePublished(submitted, client);
    } else if (job.failure().filter(why -> why.kind() != Failure.Kind.VIOLATION).isEmpty()) {
      client.accept(new Reply.Accepted());
    } else if (overtaken.isPresent()) {
      client.accept(Reply.error(overtaken.get()));
    } else {
      // A staging directory that was given up is never used again: its removal may come late.
      Optional<DriverMessage.Resumed> resumed =
          Optional.of(new DriverMessage.Resumed(submitted, metadata.publication.get()))
              .filter(_ -> job.needsStaging());
      // If a cancel overtakes the admission, the client asks again and attaches to a cancelled job.
      Consumer<Reply> refuse =
          why ->
              client.accept(
                  job.isStopping() || job.state() == JobState.CANCELLED ? new Reply.Busy() : why);
      BiConsumer<DriverMessage.Admitted, Term.Changes> record =
          (again, changes) -> {
            Writes writes = metadata.writes();
            if (!again.job().spec().inferred().equals(submitted.spec().inferred())) {
              metadata.schemas.set(again.schemas(), changes);
              writes = again.writes().restarting(metadata);
            }
            metadata.submitted.set(again.job(), changes);
            metadata.ending.clear(changes);
            metadata.setWrites(writes.yielding(!replacesLater), changes);
            metadata
                .inputs
                .get()
                .filter(old -> old.earlier().length > 0)
                .map(old -> old.withEarlier(EarlierInput.resumed(old.earlier())))
                .ifPresent(next -> metadata.inputs.set(next, changes));
            metadata.events.restartClock(changes);
            term.write(changes, () -> start(metadata, "it was resumed", client));
          };
      admit(
          metadata.spec(),
          metadata.submitter(),
          true,
          Optional.empty(),
          resumed,
          metadata.context.get(),
          new DriverMessage.PastInput(metadata.argumentRules(), metadata.hasSavedInput()),
          refuse,
          record);
    }
  }

  /**
   * Cancels a job for the one that is to take its place, unless that one is refused. The client
   * then asks again: its job can claim the output only once the other has stopped.
   */
  void cancelFor(JobSpec spec, Requester who, JobRun replaced, Consumer<Reply> client) {
    Optional<Reply> notYet =
        checkSize(spec).or(() -> checkJar(spec)).or(() -> checkCancelled(spec));
    if (notYet.isPresent() || isReserved(spec.name()) || replaced.isStopping()) {
      client.accept(notYet.orElseGet(Reply.Busy::new));
      return;
    }
    reserved.add(spec.name());
    Consumer<Reply> latest = await(new Submitter(spec, who, Optional.empty(), client));
    admissions.admit(
        spec,
        new Admissions.Applicant(
            who.name(),
            this::needOf,
            () -> DriverMessage.Admit.dryRun(spec),
            job -> catalog.ownership.refusal(who, job.writes()),
            (_, _) -> {
              replaced.cancel(who.name());
              answer(spec, new Reply.Busy(), latest);
            },
            why -> answer(spec, new Reply.Refused(why), latest)));
  }

  /**
   * Cancels a job that failed in its commit, unless that can still be finished. Its staged files
   * may then be all that is left of either output.
   */
  void cancelFailedCommit(JobRun job, Requester who, Consumer<Reply> client) {
    JobMetadata.Submitted submitted = job.metadata().job();
    Publication publication = job.metadata().publication.get().orElseThrow();
    var output = new OutputDirectory(environment.files(), submitted.output(), submitted.staging());
    String refusal =
        "%s has begun to commit its output, so it is too late to cancel it; resume it"
            .formatted(job.name());
    Runnable cancel =
        () -> {
          if (jobs.named(job.name()).equals(Optional.of(job)) && !isReserved(job.name())) {
            job.cancel(who.name());
          }
          client.accept(new Reply.Busy());
        };
    scope.start(
        "check-commit",
        () -> {
          try {
            output.requireMounted(submitted.spec().volumes());
            if (!output.isGivenUp(publication)) {
              scope.post(client, Reply.error(refusal));
            } else {
              scope.post(cancel);
            }
          } catch (IOException | RuntimeException e) {
            scope.post(client, Reply.error(refusal + " once its store works (" + e + ")"));
          }
        });
  }

  void close() {
    scope.abort();
    admissions.close();
  }

  private boolean hasCheckpoint(String name) {
    return jobs.named(name).flatMap(job -> job.metadata().checkpoint.get()).isPresent();
  }

  private void admit(
      JobSpec spec,
      Requester who,
      boolean hasRun,
      Optional<DriverMessage.Restoring> restored,
      Optional<DriverMessage.Resumed> resumed,
      Optional<JobMetadata.Context> context,
      DriverMessage.PastInput input,
      Consumer<Reply> client,
      BiConsumer<DriverMessage.Admitted, Term.Changes> then) {
    reserved.add(spec.name());
    Supplier<DriverMessage.Admit> request =
        () ->
            new DriverMessage.Admit(
                spec,
                term.nextStamp(),
                knownClaims(),
                hasRun,
                restored.isPresent() || (hasRun && hasCheckpoint(spec.name())),
                restored,
                resumed,
                context,
                input,
                /* isDryRun= */ false);
    Consumer<Failure> refuse = why -> answer(spec, new Reply.Refused(why), client);
    BiConsumer<DriverMessage.Admitted, Term.Changes> record =
        (admitted, changes) -> {
          Optional<Reply> taken = checkPort(admitted.job());
          if (taken.isPresent()) {
            answer(spec, taken.get(), client);
          } else {
            recording.put(spec.name(), admitted.job());
            then.accept(admitted, changes);
          }
        };
    admissions.admit(
        spec,
        new Admissions.Applicant(
            who.name(),
            this::needOf,
            request,
            job -> catalog.ownership.refusal(who, job.writes()),
            record,
            refuse));
  }

  /**
   * A job is resumed during an outage, and one that has another store is accepted. But a cluster
   * that may have been replaced must not give it an old version for the latest.
   */
  private Optional<Need> needOf(DriverMessage.Admitted job) {
    JobSpec spec = job.job().spec();
    if (wasRecorded(spec)) {
      return Optional.empty();
    }
    return !spec.store().isEmpty() && spec.store().equals(term.gate().store())
        ? Optional.of(Need.STORED)
        : Optional.of(Need.OWNED).filter(_ -> !job.tables().isEmpty() || !job.kept().isEmpty());
  }

  /**
   * Sidecars keep trying for their port, so a second job would one day take the first's clients.
   */
  private Optional<Reply> checkPort(JobMetadata.Submitted job) {
    Optional<Long> port = Sidecars.portOf(job);
    String taken = "the job %s serves port %d already; cancel it, or give another --port";
    return Stream.concat(
            jobs.underWay().map(other -> other.metadata().job()), recording.values().stream())
        .filter(other -> port.isPresent() && Sidecars.portOf(other).equals(port))
        .findFirst()
        .map(other -> Reply.badInput(taken.formatted(other.spec().name(), port.orElseThrow())));
  }

  private Claims.Known knownClaims() {
    Claims.Known known = new Claims.Known(new HashMap<>(), new ArrayList<>(), new ArrayList<>());
    for (JobRun job : jobs.all()) {
      if (job.state().stopped()) {
        if (!term.sharesClaim(job.metadata().job().staging())) {
          known.stopped().add(job.metadata().job().staging());
        }
        if (job.state() == JobState.FAILED && job.metadata().publication.get().isPresent()) {
          known.committing().add(job.metadata().job().staging());
        }
      } else {
        known.running().put(job.metadata().job().staging(), job.name());
      }
    }
    return known;
  }

  private void requirePublished(JobMetadata.Submitted job, Consumer<Reply> client) {
    reserved.add(job.spec().name());
    scope.start(
        "check-output",
        () -> {
          try {
            new Admission(environment).requirePublished(job);
            scope.post(() -> answer(job.spec(), new Reply.Accepted(), client));
          } catch (RuntimeException thrown) {
            scope.post(() -> answer(job.spec(), new Reply.Refused(Failure.of(thrown)), client));
          }
        });
  }

  private void answer(JobSpec spec, Reply reply, Consumer<Reply> client) {
    reserved.remove(spec.name());
    client.accept(reply);
  }

  private void recordNew(
      DriverMessage.Admitted admitted,
      Requester who,
      Term.Changes changes,
      Optional<Restored> restored,
      Optional<JobMetadata> restarted,
      Consumer<Reply> client) {
    long id = restored.map(Restored::id).orElseGet(() -> store.create().id());
    JobMetadata metadata = new JobMetadata(term, environment.scheduler(), id);
    JobMetadata.Submitted submitted = admitted.job();
    metadata.submitted.set(submitted, changes);
    metadata.setSubmitter(restored.isPresent() ? who.restoring() : who, changes);
    admitted.context().ifPresent(context -> metadata.context.set(context, changes));
    metadata.schemas.set(admitted.schemas(), changes);
    metadata.setWrites(
        restarted.map(admitted.writes()::restarting).orElse(admitted.writes()), changes);
    restored.ifPresent(saved -> saved.state.accept(metadata, changes));
    pinTables(admitted.tables(), metadata, changes);
    admitted.kept().forEach(need -> catalog.keptInputs.pin(need, metadata, changes));
    metadata.events.flush(changes);
    unlisted.add(metadata);
    List<JobRun> forgotten = retention.displacedBy(submitted.spec().name());

    for (JobRun job : forgotten) {
      reserved.add(job.name());
      if (job.mayRunAgain() && job.name().equals(submitted.spec().name())) {
        changes.then(
            () -> LOG.info("{}: the failed job was replaced, by={}", job.name(), who.name()));
      }
      forgottenResults.add(job.metadata(), changes);
      job.erase(changes);
      erased.add(job.name(), job.metadata().spec().submission(), changes);
      changes.then(
          () -> {
            jobs.forget(job);
            reserved.remove(job.name());
          });
    }
    // Only a restored job has run before.
    term.write(changes, () -> start(metadata, "it was restored from a backup", client));
  }

  /**
   * Fixes the versions that a job reads, however long it waits or loads. A required table that does
   * not exist yet is left open, so that the job can be resumed once it does.
   */
  private void pinTables(
      List<DriverMessage.FixedTable> tables, JobMetadata metadata, Term.Changes changes) {
    Map<String, Long> versions = new TreeMap<>();
    metadata.pins.get().ifPresent(ofBackup -> versions.putAll(ofBackup.versions()));
    for (DriverMessage.FixedTable table : tables) {
      long version = catalog.latest(table.name()).map(TableInfo::version).orElse(0L);
      if (version > 0 || table.optional()) {
        versions.putIfAbsent(JobMetadata.Pins.keyOf(table.name(), false), version);
      }
    }
    if (!tables.isEmpty()) {
      metadata.pins.set(
          metadata.pins.get().orElse(JobMetadata.Pins.NONE).withVersions(versions), changes);
    }
  }

  /** Whether a job that is being recorded needs this version of a published table. */
  boolean hasPinned(long version) {
    return unlisted.stream().anyMatch(job -> job.hasPinned(version));
  }

  boolean hasRestoredTable(String name, long restore) {
    return restoredTables.has(name, restore);
  }

  void recordRestoredTable(String name, long restore, Term.Changes changes) {
    restoredTables.add(name, restore, changes);
  }

  private void start(JobMetadata metadata, String cause, Consumer<Reply> client) {
    JobRun job = jobs.add(metadata, cause);
    recording.remove(job.name());
    unlisted.remove(metadata);
    reserved.remove(job.name());
    client.accept(new Reply.Accepted());
    job.tick();
    onStarted.run();
  }
}
