package tessera.core.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.core.coordinator.job.StorageCleanup;
import tessera.core.driver.DriverMessage;
import tessera.core.driver.RestoreCheck;
import tessera.core.health.Fate;
import tessera.core.metadata.Phases;
import tessera.core.metadata.Term;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.spi.RecordGate;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.Status;
import tessera.protocol.Wire;

/**
 * Submitted jobs that are being validated and are not yet in the metadata store. Validation runs
 * the job's {@code declare}, so it happens in a driver. A job that hangs there shows in the status
 * and can be cancelled. Its claim on an output is recorded before it is made, so that it is
 * released if the job is never recorded. Runs on the event loop.
 */
final class Admissions {
  private static final int MAX_ABORTED = 50;

  /** As long as a driver waits for a store that is away. */
  static final Duration STORE_PATIENCE = Duration.ofSeconds(150);

  /**
   * An admission that was cancelled or lost its driver. A new leader knows only of a cancel, from
   * {@link Submissions}.
   */
  private record Aborted(long submission, Failure failure, Status.Job status) {}

  /**
   * Who wants a job admitted.
   *
   * @param need what the job must have of the cluster's store before it is accepted
   * @param request is made anew for each driver
   * @param objection says why a job that has passed its checks is refused all the same
   * @param onAdmitted must record the job with the changes that come with it
   */
  record Applicant(
      String owner,
      Function<DriverMessage.Admitted, Optional<RecordGate.Need>> need,
      Supplier<DriverMessage.Admit> request,
      Function<DriverMessage.Admitted, Optional<String>> objection,
      BiConsumer<DriverMessage.Admitted, Term.Changes> onAdmitted,
      Consumer<Failure> onRefused) {}

  private final Environment environment;
  private final Term term;
  private final ProcessPool drivers;
  private final StorageCleanup cleanup;
  private final Map<String, Attempt> open = new LinkedHashMap<>();
  private final SequencedMap<String, Aborted> aborted = new LinkedHashMap<>();

  Admissions(Environment environment, Term term, ProcessPool drivers, StorageCleanup cleanup) {
    this.term = term;
    this.cleanup = cleanup;
    this.environment = environment;
    this.drivers = drivers;
  }

  /** Calls back once, unless the term ends first. */
  void admit(JobSpec spec, Applicant applicant) {
    aborted.remove(spec.name());
    open.put(spec.name(), new Attempt(spec, applicant));
  }

  /** Why this submission was aborted, for a client that has sent it again. */
  Optional<Failure> abortOf(JobSpec spec) {
    return Optional.ofNullable(aborted.get(spec.name()))
        .filter(each -> each.submission == spec.submission())
        .map(Aborted::failure);
  }

  /** Whether another submission of that name is being checked. */
  boolean isNameTaken(JobSpec spec) {
    Attempt attempt = open.get(spec.name());
    return attempt != null && attempt.spec.submission() != spec.submission();
  }

  boolean isOpen(String name) {
    return open.containsKey(name);
  }

  /** The submission of that name that was aborted, unless another has come since. */
  Optional<Long> lastAborted(String name) {
    return Optional.ofNullable(aborted.get(name)).map(Aborted::submission);
  }

  void cancel(String name, Predicate<JobSpec> isMeant) {
    Attempt attempt = open.get(name);
    if (attempt != null && isMeant.test(attempt.spec)) {
      attempt.abort(JobState.CANCELLED, cancellation(name));
    }
  }

  /** Refuses a submission whose driver has waited for an outage for longer than this. */
  void refuseIfWaiting(JobSpec spec, long millis) {
    Attempt attempt = open.get(spec.name());
    if (attempt == null
        || attempt.spec.submission() != spec.submission()
        || attempt.waitingFor.isEmpty()) {
      return;
    }
    var waited = Duration.ofNanos(environment.scheduler().nowNanos() - attempt.waitingSinceNanos);
    if (waited.toMillis() > millis) {
      String why =
          "gave up after %d s without progress: %s"
              .formatted(waited.toSeconds(), attempt.waitingFor);
      attempt.refuse(new Failure(Failure.Kind.ERROR, why, ""));
    }
  }

  static Failure cancellation(String name) {
    return new Failure(Failure.Kind.ERROR, name + " was cancelled", "");
  }

  /** Those that were aborted, and then those that are open. */
  List<Status.Job> status() {
    return Stream.concat(
            aborted.values().stream().map(Aborted::status),
            open.values().stream().map(Attempt::status))
        .toList();
  }

  void close() {
    open.values().forEach(attempt -> attempt.driver.release(false));
    open.clear();
  }

  private final class Attempt implements Launcher.Listener {
    private final JobSpec spec;
    private final Applicant applicant;
    private final List<ProcessExit> exits = new ArrayList<>();
    private final long sinceNanos = environment.scheduler().nowNanos();
    private ProcessPool.Lease driver;
    private Optional<StorageCleanup.PendingClaim> claim = Optional.empty();

    /** The driver's last note: the outage that it waits for, or empty. */
    private String waitingFor = "";

    private long waitingSinceNanos;

    /** Whether the driver is done with the new jar of a restore, and runs the backup's own. */
    private boolean inFormerJar;

    Attempt(JobSpec spec, Applicant applicant) {
      this.spec = spec;
      this.applicant = applicant;
      driver = startDriver();
    }

    private ProcessPool.Lease startDriver() {
      inFormerJar = false;
      var lease = drivers.acquire(DriverMessage.demand(spec), this);
      lease.send(Wire.encode(DriverMessage.ToDriver.class, applicant.request.get()));
      return lease;
    }

    @Override
    public void received(byte[] bytes) {
      switch (Wire.decode(DriverMessage.ToLeader.class, bytes)) {
        case DriverMessage.Note(String message) -> {
          if (waitingFor.isEmpty()) {
            waitingSinceNanos = environment.scheduler().nowNanos();
          }
          waitingFor = message;
        }
        case DriverMessage.MayRunFormerJar _ -> {
          inFormerJar = true;
          driver.send(
              Wire.encode(DriverMessage.ToDriver.class, new DriverMessage.FormerJarNoted()));
        }
        case DriverMessage.Claiming(String staging) -> {
          releaseClaim();
          ProcessPool.Lease asker = driver;
          byte[] answer =
              Wire.encode(DriverMessage.ToDriver.class, new DriverMessage.ClaimRecorded());
          claim = Optional.of(cleanup.listClaim(staging, () -> asker.send(answer)));
        }
        case DriverMessage.Admitted job ->
            applicant
                .need
                .apply(job)
                .ifPresentOrElse(need -> admitOnce(need, job), () -> admit(job));
        case DriverMessage.Failed(Failure failure) -> refuse(failure);
        case DriverMessage.ToLeader other ->
            throw new IllegalStateException("not in an admission: " + other);
      }
    }

    /** A job that has been recorded runs, and can no longer be refused. */
    private void admitOnce(RecordGate.Need need, DriverMessage.Admitted job) {
      ProcessPool.Lease checker = driver;
      BooleanSupplier waits = () -> equals(open.get(spec.name())) && checker.equals(driver);
      waitingFor = "waiting for the store to have the cluster's records";
      waitingSinceNanos = environment.scheduler().nowNanos();
      Runnable giveUp =
          () -> {
            if (waits.getAsBoolean()) {
              String why = waitingFor + ": " + term.gate().problem();
              refuse(new Failure(Failure.Kind.ERROR, "gave up " + why, ""));
            }
          };
      environment.scheduler().schedule(STORE_PATIENCE, giveUp);
      term.await(
          need,
          () -> {
            if (waits.getAsBoolean()) {
              admit(job);
            }
          });
    }

    private void admit(DriverMessage.Admitted job) {
      Optional<String> objection = applicant.objection.apply(job);
      if (objection.isPresent()) {
        refuse(new Failure(Failure.Kind.ERROR, objection.get(), ""));
        return;
      }
      open.remove(spec.name());
      driver.release(true);
      Term.Changes changes = new Term.Changes();
      claim.ifPresent(pending -> pending.keep(changes));
      applicant.onAdmitted.accept(job, changes);
    }

    void refuse(Failure failure) {
      open.remove(spec.name());
      driver.release(failure.kind() == Failure.Kind.BAD_INPUT);
      releaseClaim();
      applicant.onRefused.accept(failure);
    }

    private void releaseClaim() {
      claim.ifPresent(StorageCleanup.PendingClaim::release);
      claim = Optional.empty();
    }

    @Override
    public void exited(ProcessExit exit) {
      releaseClaim();
      exits.add(exit);
      if (Fate.mayRestartDriver(exits.stream().map(ProcessExit::cause).toList())) {
        driver = startDriver();
      } else if (inFormerJar) {
        abort(
            JobState.FAILED,
            Failure.of(
                RestoreCheck.unknown("the driver that ran its own jar " + exit.description())));
      } else {
        abort(JobState.FAILED, exit.toFailure(exit.describe("declare", "the driver")));
      }
    }

    void abort(JobState state, Failure failure) {
      driver.release(false);
      releaseClaim();
      open.remove(spec.name());
      String detail = state == JobState.FAILED ? failure.message() : "";
      aborted.put(spec.name(), new Aborted(spec.submission(), failure, status(state, detail)));
      if (aborted.size() > MAX_ABORTED) {
        aborted.pollFirstEntry();
      }
      applicant.onRefused.accept(failure);
    }

    Status.Job status() {
      long seconds = (environment.scheduler().nowNanos() - sinceNanos) / 1_000_000_000;
      return status(
          JobState.WAITING,
          waitingFor.isEmpty()
              ? "its driver has been in declare for " + seconds + " s"
              : waitingFor);
    }

    private Status.Job status(JobState state, String detail) {
      return new Status.Job(
          spec.name(),
          0,
          spec.code(),
          applicant.owner,
          spec.priority(),
          state,
          0,
          0,
          detail,
          0,
          Optional.empty(),
          List.of(),
          List.of(),
          Phases.Phase.WAITING.label(),
          List.of());
    }
  }
}
