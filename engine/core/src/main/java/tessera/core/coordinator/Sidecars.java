package tessera.core.coordinator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.job.Arguments;
import tessera.core.metadata.JobMetadata;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Launcher;
import tessera.core.task.Ticks;
import tessera.protocol.JobSpec;
import tessera.protocol.Message;
import tessera.protocol.ProcessExit;
import tessera.protocol.Wire;

/**
 * Runs a sidecar process beside this controller for each job that serves clients in its own
 * protocol, such as gRPC. The sidecar gets the job's {@link JobSpec}, and reaches the job as any
 * client does. The leader lists those jobs; while there is no leader, the sidecars keep running.
 * Runs on the event loop.
 */
final class Sidecars {
  private static final Logger LOG = LoggerFactory.getLogger(Sidecars.class);
  private static final Launcher.Options OPTIONS =
      new Launcher.Options(Launcher.Role.SIDECAR, 0, false);
  private static final int TICKS_BETWEEN_STARTS = 2 * Ticks.PER_SECOND;

  private final ProcessPool pool;
  private final Map<String, Sidecar> byJob = new LinkedHashMap<>();
  private long term;
  private long tick;

  Sidecars(Launcher launcher) {
    pool = new ProcessPool(launcher, Optional.empty(), 0);
  }

  /** Where a job's sidecars listen, if it has any. Every such job says that with --port. */
  static Optional<Long> portOf(JobMetadata.Submitted job) {
    JobSpec spec = job.spec();
    return job.needs().sidecar()
        ? Optional.of(
            new Arguments(spec.arguments(), spec.directory()).integer("--port", 1, 65_535))
        : Optional.empty();
  }

  void follow(Message.SidecarJobs wanted) {
    if (wanted.term() < term) {
      return;
    }
    term = wanted.term();
    List<String> keys = wanted.jobs().stream().map(Sidecars::keyOf).toList();
    Predicate<Sidecar> isUnwanted = sidecar -> !keys.contains(keyOf(sidecar.job));
    byJob.values().stream().filter(isUnwanted).forEach(Sidecar::stop);
    byJob.values().removeIf(isUnwanted);
    wanted.jobs().forEach(job -> byJob.putIfAbsent(keyOf(job), new Sidecar(job)));
  }

  /** A name can be used again, and clients choose the submission. */
  private static String keyOf(JobSpec job) {
    return job.name() + " " + job.submission();
  }

  void tick() {
    tick++;
    pool.tick();
    byJob.values().forEach(Sidecar::startIfDue);
  }

  List<Long> pids() {
    return pool.pids();
  }

  private final class Sidecar implements Launcher.Listener {
    private final JobSpec job;
    private ProcessPool.@Nullable Lease lease;
    private long notBeforeTick;

    Sidecar(JobSpec job) {
      this.job = job;
    }

    void startIfDue() {
      if (lease == null && tick >= notBeforeTick) {
        notBeforeTick = tick + TICKS_BETWEEN_STARTS;
        lease =
            pool.acquire(
                new ProcessPool.Demand(job.name(), OPTIONS, job.codeId(), Long.MAX_VALUE), this);
        lease.send(Wire.encode(JobSpec.class, job));
      }
    }

    void stop() {
      if (lease != null) {
        lease.release(false);
      }
    }

    @Override
    public void received(byte[] message) {}

    @Override
    public void exited(ProcessExit exit) {
      LOG.warn("{}: its sidecar {}\n{}", job.name(), exit.description(), exit.stack());
      lease = null;
    }
  }
}
