package tessera.core.coordinator.job;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.driver.DriverMessage;
import tessera.core.process.ProcessPool;
import tessera.protocol.EpochMessage;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * The leader's end of the pipe to one epoch's driver. It runs the steps that the {@link Epoch}
 * permits, and tracks the current round and kernel for error messages. Runs on the event loop.
 */
final class DriverProxy {
  private static final Logger LOG = LoggerFactory.getLogger(DriverProxy.class);

  private static final long WORTH_SHOWING_NANOS = 1_000_000_000;
  private static final long WORTH_LOGGING_NANOS = 100_000_000;

  private final Scheduler scheduler;
  private final Barrier barrier;

  private final ProcessPool.Lease lease;

  private String driverPlace = "declare";
  private String stepPlace = "declare";
  private boolean driverWaits;
  private long busySinceNanos;

  DriverProxy(Scheduler scheduler, Barrier barrier, ProcessPool.Lease lease) {
    this.scheduler = scheduler;
    this.barrier = barrier;
    this.lease = lease;
  }

  /** What the executors were last told to do. */
  String stepPlace() {
    return stepPlace;
  }

  /** Says so if the driver has long been busy with the job's own code; otherwise empty. */
  String activity() {
    long nanos = now() - busySinceNanos;
    return driverWaits || nanos < WORTH_SHOWING_NANOS
        ? ""
        : "its driver has been in %s for %d s".formatted(driverPlace, nanos / 1_000_000_000);
  }

  /** Where the driver is in the job's own code. */
  String driverPlace() {
    return driverPlace;
  }

  void close(boolean reusable) {
    lease.release(reusable);
  }

  /** Notes where the driver is, and whether it now waits for an answer. */
  DriverMessage.ToLeader received(byte[] bytes) {
    DriverMessage.ToLeader message = Wire.decode(DriverMessage.ToLeader.class, bytes);
    switch (message) {
      case DriverMessage.Begin _ -> {
        driverWaits = true;
        driverPlace = "loading";
      }
      case DriverMessage.Step step -> {
        driverWaits = true;
        stepPlace = step.place();
        driverPlace = step.kind().isRound() ? "the program, after " + stepPlace : driverPlace;
      }
      case DriverMessage.Restored _ -> driverPlace = "the program";
      case DriverMessage.WriteTable _, DriverMessage.TakeCalls _ -> driverWaits = true;
      default -> {}
    }
    return message;
  }

  void run(DriverMessage.Step step) {
    long orderedNanos = now();
    long plannedNanos = orderedNanos - busySinceNanos;
    barrier.run(
        step.kind(),
        step.input(),
        step.common(),
        step.own(),
        report -> {
          if (!step.kind().isRound()) {
            log(step, report, plannedNanos, now() - orderedNanos);
          }
          stepDone(report);
        });
  }

  /** Shows where the time of a load or a recovery goes. Rounds have events of their own. */
  private void log(
      DriverMessage.Step step, EpochMessage.Report report, long plannedNanos, long nanos) {
    if (plannedNanos + nanos >= WORTH_LOGGING_NANOS) {
      LOG.info(
          "step {} ({}) took {} ms after {} ms in the driver; {} computed longest, for {} ms",
          report.step(),
          step.place(),
          nanos / 1_000_000,
          plannedNanos / 1_000_000,
          barrier.nameOf(report.slowest()),
          report.computeMicros() / 1000);
    }
  }

  void stepDone(EpochMessage.Report report) {
    send(new DriverMessage.StepDone(report));
  }

  void send(DriverMessage.ToDriver message) {
    driverWaits = false;
    busySinceNanos = now();
    lease.send(Wire.encode(DriverMessage.ToDriver.class, message));
  }

  private long now() {
    return scheduler.nowNanos();
  }
}
