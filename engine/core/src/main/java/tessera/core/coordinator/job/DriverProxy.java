package tessera.core.coordinator.job;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.driver.ConsistentCut;
import tessera.core.driver.DriverMessage;
import tessera.core.driver.LiveRounds;
import tessera.core.driver.program.History;
import tessera.core.output.Publication;
import tessera.core.process.ProcessPool;
import tessera.core.spi.Launcher;
import tessera.core.step.InputTable;
import tessera.protocol.EpochMessage;
import tessera.protocol.Failure;
import tessera.protocol.ProcessExit;
import tessera.protocol.Request;
import tessera.protocol.Wire;
import tessera.protocol.spi.Scheduler;

/**
 * The leader's end of the pipe to one epoch's driver. It runs the steps that the driver requests,
 * reports the driver's progress to the {@link Epoch}, and tracks the current round and kernel for
 * error messages. Runs on the event loop.
 */
final class DriverProxy implements Launcher.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(DriverProxy.class);

  /** The leader holds the history, and writes it to the metadata store with every checkpoint. */
  private static final long MAX_HISTORY_BYTES = 256 << 20;

  private static final long WORTH_SHOWING_NANOS = 1_000_000_000;
  private static final long WORTH_LOGGING_NANOS = 100_000_000;

  /** Callbacks to the epoch. Never called after {@link #close}. */
  interface Listener {
    void loaded(List<InputTable.Loaded> inputs);

    void restored(RestorePlan.Result result);

    void takeCalls(CompletableFuture<List<Request.Call>> calls);

    /** The next step is a pass, which is where jobs write their output. */
    void aboutToPass();

    void reached(ConsistentCut cut, boolean numbered, LiveRounds.Results results);

    void note(String message);

    void finished(Optional<Publication> publication);

    /** A round is about to change the tables, and waits until it is allowed to. */
    void leavingBarrier(CompletableFuture<Boolean> allowed);

    void failed(Failure failure);

    void driverExited(String place, ProcessExit exit);
  }

  private final Scheduler scheduler;
  private final Barrier barrier;
  private final EpochPublishedTables tables;
  private final Listener listener;
  private final ProcessPool.Lease lease;
  private History history = History.EMPTY;
  private String driverPlace = "declare";
  private String stepPlace = "declare";
  private boolean driverWaits;
  private long busySinceNanos;
  private boolean nextIsPass;
  private boolean finished;

  DriverProxy(
      Scheduler scheduler,
      ProcessPool drivers,
      ProcessPool.Demand demand,
      Barrier barrier,
      EpochPublishedTables tables,
      Listener listener) {
    this.tables = tables;
    this.scheduler = scheduler;
    this.barrier = barrier;
    this.listener = listener;
    lease = drivers.acquire(demand, this);
  }

  void start(DriverMessage.RunEpoch epoch) {
    send(epoch);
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

  /** The driver is kept for another epoch or job, unless this job has failed or was cancelled. */
  void close(boolean jobIsOver) {
    lease.release(finished || !jobIsOver);
  }

  @Override
  public void received(byte[] message) {
    switch (Wire.decode(DriverMessage.ToLeader.class, message)) {
      case DriverMessage.Begin _ -> {
        driverWaits = true;
        driverPlace = "loading";
        barrier.begin(this::stepDone);
      }
      case DriverMessage.Step step -> run(step);
      case DriverMessage.Loaded loaded -> listener.loaded(loaded.inputs());
      case DriverMessage.Restored restored -> {
        driverPlace = "the program";
        listener.restored(restored.result());
      }
      case DriverMessage.OpenTable open ->
          send(new DriverMessage.TableOpened(tables.open(open.name(), open.latest())));
      case DriverMessage.WriteTable table -> {
        driverWaits = true;
        tables.write(table, barrier, this::stepDone);
      }

      case DriverMessage.TakeCalls _ -> takeCalls();
      case DriverMessage.AboutToPass _ -> nextIsPass = true;
      case DriverMessage.Reached reached -> reached(reached);
      case DriverMessage.Note note -> listener.note(note.message());
      case DriverMessage.Finished end -> {
        finished = true;
        listener.finished(end.publication());
      }
      case DriverMessage.Failed failed -> listener.failed(failed.failure());
      case DriverMessage.Admitted _ -> throw new IllegalStateException("an epoch admits no job");
    }
  }

  @Override
  public void exited(ProcessExit exit) {
    listener.driverExited(driverPlace, exit);
  }

  private void run(DriverMessage.Step step) {
    driverWaits = true;
    stepPlace = step.place();
    CompletableFuture<Boolean> allowed = new CompletableFuture<>();
    if (step.kind().isRound()) {
      driverPlace = "the program, after " + step.place();
      listener.leavingBarrier(allowed);
    } else {
      allowed.complete(true);
    }
    var _ = allowed.thenRun(() -> runStep(step));
  }

  private void runStep(DriverMessage.Step step) {
    if (nextIsPass) {
      nextIsPass = false;
      listener.aboutToPass();
    }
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

  private void stepDone(EpochMessage.Report report) {
    send(new DriverMessage.StepDone(report));
  }

  private void takeCalls() {
    driverWaits = true;
    CompletableFuture<List<Request.Call>> next = new CompletableFuture<>();
    var _ =
        next.thenAccept(
            calls -> send(new DriverMessage.Calls(calls, tables.isAnyFollowedOutdated())));
    listener.takeCalls(next);
  }

  private void reached(DriverMessage.Reached reached) {

    history = history.apply(reached.history());
    if (history.appliedBytes() > MAX_HISTORY_BYTES) {
      String message =
          "%s: the aggregates and files that it has seen take over %d MiB, and must be kept for a recovery; run its rounds in Controller.loop, which keeps only the last step's"
              .formatted(driverPlace, MAX_HISTORY_BYTES >> 20);
      listener.failed(new Failure(Failure.Kind.ERROR, message, ""));
    } else {
      listener.reached(
          new ConsistentCut(reached.round(), history), reached.numbered(), reached.results());
    }
  }

  private void send(DriverMessage.ToDriver message) {
    driverWaits = false;
    busySinceNanos = now();
    lease.send(Wire.encode(DriverMessage.ToDriver.class, message));
  }

  private long now() {
    return scheduler.nowNanos();
  }
}
