package tessera.engine.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tessera.engine.checkpoint.Manifest;
import tessera.engine.checkpoint.Restoration;
import tessera.engine.job.Declarations;
import tessera.engine.job.RoundOrder;
import tessera.engine.job.RoundReport;
import tessera.engine.kernel.Outcomes;
import tessera.engine.output.OutputDirectory;
import tessera.engine.output.Publication;
import tessera.engine.port.Ports;
import tessera.engine.program.Calls;
import tessera.engine.program.Dispatch;
import tessera.engine.program.History;
import tessera.engine.program.ProgramRun;
import tessera.engine.program.Rounds;
import tessera.engine.record.JobRecord;
import tessera.engine.round.Barrier;
import tessera.engine.round.InputTables;
import tessera.engine.step.InputTable;
import tessera.engine.step.Placement;
import tessera.engine.step.Steps;
import tessera.engine.task.Scope;
import tessera.engine.wire.EpochMessage.Report;
import tessera.engine.wire.EpochMessage.Work;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Plan;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Wire;

/**
 * What an epoch does if nothing goes wrong, as one task on the controller: gather the workers, load
 * what they lack, restore the checkpoint, run the program, and stage its output.
 */
final class Script implements Rounds {
  /** How far the script has come. Called on the loop, and never once the epoch has ended. */
  interface Progress {
    void loaded(List<InputTable.Loaded> inputs);

    /** The script goes on only if the result is whole. */
    void restored(Restoration.Result result);

    void takeCalls(CompletableFuture<List<Calls.Call>> calls);

    /** The next step is a pass, which is where jobs write their output. */
    void aboutToPass();

    /** A round is about to change the tables. */
    void leavingBarrier(CompletableFuture<Boolean> allowed);

    void reached(Cut cut, boolean numbered, List<Field> details, List<Reply> replies);

    void note(String message);

    void finished(Optional<Publication> publication);
  }

  /** A moment between rounds, at which a checkpoint can be taken. */
  record Cut(long round, History history) {}

  /** What the epoch starts from. */
  record Start(
      Optional<JobRecord.Inputs> inputs,
      Optional<Manifest> checkpoint,
      Map<String, String> addresses) {}

  private final Ports ports;
  private final Scope scope;
  private final Barrier barrier;
  private final long epoch;
  private final Progress progress;
  private final Placement placement;
  private final Declarations job;
  private final Optional<OutputDirectory> output;
  private final List<InputTable.Loaded> loaded = new ArrayList<>();

  /** Whether a worker has so many neighbours that a trip through the tree beats telling each. */
  private final boolean pollsPay;

  /** Those that sent no parcel when they last ran. */
  private final Set<Integer> quietKernels = new HashSet<>();

  private List<Field> details = List.of();
  private List<Reply> replies = List.of();
  private long rounds;

  /** On the task. Each epoch declares the job afresh, so no state leaks from an aborted run. */
  Script(Ports ports, Scope scope, Barrier barrier, Plan plan, long epoch, Progress progress) {
    this.ports = ports;
    this.scope = scope;
    this.barrier = barrier;
    this.epoch = epoch;
    this.progress = progress;
    placement = plan.placement();
    pollsPay = 2 * (Math.sqrt(plan.members().size()) - 1) > plan.fanOut();
    job = Declarations.of(plan.spec(), ports.jobs());
    output =
        job.declaredOutput()
            .map(each -> new OutputDirectory(ports.files(), each.location(), plan.staging()));
  }

  void run(Start start) throws IOException {
    barrier.begin();
    load(start.inputs);
    Map<Integer, byte[]> orders =
        start
            .checkpoint
            .map(manifest -> Restoration.orders(manifest, placement, start.addresses))
            .orElse(Map.of());
    Restoration.Result result =
        Wire.decode(
            Restoration.Result.class, barrier.run(Work.RESTORE, 0, new byte[0], orders).report());
    scope.post(() -> progress.restored(result));
    if (!result.isWhole()) {
      return;
    }
    ProgramRun program =
        new ProgramRun(
            job,
            this,
            start
                .checkpoint
                .map(manifest -> History.decode(manifest.history()))
                .orElse(History.EMPTY));
    program.run();
    Optional<Publication> publication =
        output.isEmpty() ? Optional.empty() : Optional.of(stage(output.get(), program));
    scope.post(() -> progress.finished(publication));
  }

  @Override
  public int partitions() {
    return placement.partitions();
  }

  @Override
  public long count(int input, String name) {
    return Objects.requireNonNull(loaded.get(input).counts().get(name), name);
  }

  @Override
  public String nextPartSuffix() {
    return "-" + Long.toHexString(epoch) + "-" + ++rounds;
  }

  @Override
  public String staging() {
    return output.map(OutputDirectory::staging).orElse("");
  }

  @Override
  public RoundReport.Outcome run(RoundOrder order, boolean numbered) {
    List<Calls.Call> calls =
        order.kernel() == RoundOrder.SERVE ? scope.call(progress::takeCalls) : List.of();
    long startNanos = scope.nowNanos();
    Dispatch dispatch = new Dispatch(job, placement, calls);
    Map<Integer, byte[]> own = dispatch.orders();
    scope.call(progress::leavingBarrier);
    if (!numbered && output.isPresent()) {
      scope.post(progress::aboutToPass);
    }
    Work work = quietKernels.remove(order.kernel()) ? Work.QUIET_ROUND : Work.ROUND;
    Report step = barrier.run(work, 0, Wire.encode(RoundOrder.class, order), own);
    if (pollsPay && step.bytesSent() == 0) {
      quietKernels.add(order.kernel());
    }
    RoundReport report = Wire.decode(RoundReport.class, step.report());
    try {
      Outcomes.check(job, report);
    } catch (RuntimeException e) {
      throw new Failure.At("round " + order.round(), e);
    }
    replies = dispatch.replies(report);
    details =
        RoundEvent.fields(
            job, order.round(), scope.nowNanos() - startNanos, step, report.outcome());
    return report.outcome();
  }

  @Override
  public void reached(long round, boolean numbered, History history) {
    List<Field> roundDetails = details;
    List<Reply> roundReplies = replies;
    scope.post(
        () -> progress.reached(new Cut(round, history), numbered, roundDetails, roundReplies));
  }

  @Override
  public void note(String message) {
    scope.post(() -> progress.note(message));
  }

  private void load(Optional<JobRecord.Inputs> recorded) throws IOException {
    for (InputTable input : InputTables.of(job, ports)) {
      int index = loaded.size();
      Steps steps =
          new Steps() {
            @Override
            public Placement placement() {
              return placement;
            }

            @Override
            public byte[] run(byte[] common, Map<Integer, byte[]> own) {
              return barrier.run(Work.LOAD, index, common, own).report();
            }
          };
      loaded.add(input.load(steps, recorded.map(inputs -> inputs.loaded().get(index))));
    }
    scope.post(() -> progress.loaded(List.copyOf(loaded)));
  }

  private Publication stage(OutputDirectory directory, ProgramRun program) throws IOException {
    Map<String, String> winners = new TreeMap<>(program.parts());
    for (Map.Entry<String, byte[]> file : program.files().entrySet()) {
      winners.put(file.getKey(), directory.stage(file.getKey(), file.getValue(), epoch));
    }
    return directory.prepare(winners, job.declaredOutput().orElseThrow().overwrite(), epoch);
  }
}
