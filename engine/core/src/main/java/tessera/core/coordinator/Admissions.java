package tessera.core.coordinator;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.core.driver.DriverMessage;
import tessera.core.health.Retries;
import tessera.core.metadata.JobMetadata;
import tessera.core.output.OutputDirectory;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Environment;
import tessera.core.spi.Launcher;
import tessera.core.task.Scope;
import tessera.protocol.Failure;
import tessera.protocol.JobSpec;
import tessera.protocol.JobState;
import tessera.protocol.ProcessExit;
import tessera.protocol.Status;
import tessera.protocol.Wire;

/**
 * Submitted jobs that are being validated and are not yet in the metadata store. Validation runs
 * the job's {@code declare}, so it happens in a driver. A job that hangs there shows in the status
 * and can be cancelled. Runs on the event loop.
 */
final class Admissions {
  private static final int MAX_ABORTED = 50;
  private static final Duration LAST_ANSWER = Duration.ofSeconds(2);

  /**
   * An admission that was cancelled or lost its driver. It is not stored, so a new leader forgets
   * it.
   */
  private record Aborted(long submission, Failure failure, Status.Job status) {}

  private final Environment environment;
  private final ProcessPool drivers;
  private final Map<String, Attempt> open = new LinkedHashMap<>();
  private final SequencedMap<String, Aborted> aborted = new LinkedHashMap<>();
  private boolean closed;

  Admissions(Environment environment, ProcessPool drivers) {
    this.environment = environment;
    this.drivers = drivers;
  }

  /** Calls back once, unless the term ends first. The request is made anew for each driver. */
  void admit(
      JobSpec spec,
      Supplier<DriverMessage.Admit> request,
      Consumer<JobMetadata.Submitted> onAdmitted,
      Consumer<Failure> onRefused) {
    aborted.remove(spec.name());
    open.put(spec.name(), new Attempt(spec, request, onAdmitted, onRefused));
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

  boolean wasAborted(String name) {
    return aborted.containsKey(name);
  }

  void cancel(String name, Predicate<JobSpec> isMeant) {
    Attempt attempt = open.get(name);
    if (attempt != null && isMeant.test(attempt.spec)) {
      attempt.abort(
          JobState.CANCELLED, new Failure(Failure.Kind.ERROR, name + " was cancelled", ""));
    }
  }

  /** Those that were aborted, and then those that are open. */
  List<Status.Job> status() {
    return Stream.concat(
            aborted.values().stream().map(Aborted::status),
            open.values().stream().map(Attempt::status))
        .toList();
  }

  /** A driver may be about to claim an output, so it gets a moment to say which claim is its. */
  void close() {
    closed = true;
    for (Attempt attempt : open.values()) {
      environment.scheduler().schedule(LAST_ANSWER, () -> attempt.driver.release(false));
    }
    open.clear();
  }

  /** Removes the staging directory of a new job that is sure never to be recorded. */
  void releaseClaim(JobMetadata.Submitted job) {
    if (job.output().isEmpty()) {
      return;
    }
    String staging =
        new OutputDirectory(environment.files(), job.output(), job.staging()).staging();
    // If this fails, the next job that publishes there removes it.
    new Scope(environment.scheduler(), _ -> {})
        .start("release-claim", () -> environment.files().delete(staging));
  }

  private final class Attempt implements Launcher.Listener {
    private final JobSpec spec;
    private final Supplier<DriverMessage.Admit> request;
    private final Consumer<JobMetadata.Submitted> onAdmitted;
    private final Consumer<Failure> onRefused;
    private final Retries retries = new Retries(false);
    private final long sinceNanos = environment.scheduler().nowNanos();
    private ProcessPool.Lease driver;
    private boolean claimsAnew;

    Attempt(
        JobSpec spec,
        Supplier<DriverMessage.Admit> request,
        Consumer<JobMetadata.Submitted> onAdmitted,
        Consumer<Failure> onRefused) {
      this.spec = spec;
      this.request = request;
      this.onAdmitted = onAdmitted;
      this.onRefused = onRefused;
      driver = startDriver();
    }

    private ProcessPool.Lease startDriver() {
      var lease = drivers.acquire(DriverMessage.demand(spec), this);

      DriverMessage.Admit admit = request.get();
      claimsAnew = admit.resumed().isEmpty();
      lease.send(Wire.encode(DriverMessage.ToDriver.class, admit));
      return lease;
    }

    @Override
    public void received(byte[] bytes) {
      DriverMessage.ToLeader message = Wire.decode(DriverMessage.ToLeader.class, bytes);
      open.remove(spec.name());
      if (closed) {
        driver.release(false);
        if (claimsAnew && message instanceof DriverMessage.Admitted admitted) {
          releaseClaim(admitted.job());
        }
      } else if (message instanceof DriverMessage.Failed(Failure failure)) {
        driver.release(failure.kind() == Failure.Kind.BAD_INPUT);
        onRefused.accept(failure);
      } else {
        driver.release(true);
        onAdmitted.accept(((DriverMessage.Admitted) message).job());
      }
    }

    @Override
    public void exited(ProcessExit exit) {
      if (closed) {
        return;
      }
      if (retries.mayRetry(exit.cause(), 0)) {
        driver = startDriver();
      } else {
        String description = Retries.describe("declare", "the driver", exit);
        abort(JobState.FAILED, Retries.failure(description, exit));
      }
    }

    void abort(JobState state, Failure failure) {
      driver.release(false);
      open.remove(spec.name());
      String detail = state == JobState.FAILED ? failure.message() : "";
      aborted.put(spec.name(), new Aborted(spec.submission(), failure, status(state, detail)));
      if (aborted.size() > MAX_ABORTED) {
        aborted.pollFirstEntry();
      }
      onRefused.accept(failure);
    }

    Status.Job status() {
      long seconds = (environment.scheduler().nowNanos() - sinceNanos) / 1_000_000_000;
      return status(JobState.WAITING, "its driver has been in declare for " + seconds + " s");
    }

    private Status.Job status(JobState state, String detail) {
      return new Status.Job(
          spec.name(),
          0,
          spec.code(),
          state,
          0,
          0,
          detail,
          0,
          Optional.empty(),
          List.of(),
          List.of());
    }
  }
}
