package tessera.engine.recovery;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tessera.engine.job.Declarations;
import tessera.engine.job.RoundOrder;
import tessera.engine.job.RoundReport;
import tessera.engine.kernel.Outcomes;
import tessera.engine.program.Dispatch;
import tessera.engine.program.History;
import tessera.engine.program.Rounds;
import tessera.engine.step.InputTable;
import tessera.engine.step.Placement;
import tessera.engine.task.Scope;
import tessera.engine.wire.EpochMessage.Report;
import tessera.engine.wire.EpochMessage.Work;
import tessera.engine.wire.Event.Field;
import tessera.engine.wire.Failure;
import tessera.engine.wire.Plan;
import tessera.engine.wire.Reply;
import tessera.engine.wire.Request;
import tessera.engine.wire.Wire;

/**
 * Runs a program's rounds on an epoch's workers, once it has caught up with its history. Used on
 * the {@link Script}'s task.
 */
final class LiveRounds implements Rounds {
  /** What the rounds tell and ask the loop. Never called once the epoch has ended. */
  interface Listener {
    void takeCalls(CompletableFuture<List<Request.Call>> calls);

    /** The next step is a pass, which is where jobs write their output. */
    void aboutToPass();

    void reached(Cut cut, boolean numbered, Results results);

    void note(String message);
  }

  /**
   * What a round has for its watchers, and for the clients whose calls it took.
   *
   * @param hasRows whether executors now hold rows to publish, which a checkpoint would leave out
   */
  record Results(List<Field> details, List<Reply> replies, boolean hasRows) {}

  private final Script.Handles handles;
  private final Declarations job;
  private final List<InputTable.Loaded> inputs;
  private final String staging;
  private final Listener listener;
  private final Runnable onTablesChanged;
  private final Scope scope;
  private final Placement placement;

  /** Whether a worker has so many neighbours that a trip through the tree beats telling each. */
  private final boolean pollsPay;

  /** Those that sent no parcel when they last ran. */
  private final Set<Integer> quietKernels = new HashSet<>();

  private Results latest = new Results(List.of(), List.of(), false);
  private long partSuffixes;

  /** The staging directory is empty if the job has no output. */
  LiveRounds(
      Script.Handles handles,
      Declarations job,
      List<InputTable.Loaded> inputs,
      String staging,
      Listener listener,
      Runnable onTablesChanged) {
    this.onTablesChanged = onTablesChanged;
    this.handles = handles;
    this.job = job;
    this.inputs = inputs;
    this.staging = staging;
    this.listener = listener;
    scope = handles.scope();
    Plan plan = handles.plan();
    placement = plan.placement();
    pollsPay = 2 * (Math.sqrt(plan.members().size()) - 1) > plan.fanOut();
  }

  @Override
  public RoundReport.Outcome run(RoundOrder order, boolean numbered) {
    List<Request.Call> calls =
        order.kernel() == RoundOrder.SERVE ? scope.call(listener::takeCalls) : List.of();
    if (order.kernel() == RoundOrder.SERVE && handles.steps().haveTablesChanged()) {
      onTablesChanged.run();
    }
    long startNanos = scope.nowNanos();
    Dispatch dispatch = new Dispatch(job, placement, calls);
    Map<Integer, byte[]> own = dispatch.orders();

    if (!numbered && !staging.isEmpty()) {
      scope.post(listener::aboutToPass);
    }
    Report step = runOnWorkers(order, own);
    RoundReport report = Wire.decode(RoundReport.class, step.report());
    try {
      Outcomes.check(job, report);
    } catch (RuntimeException e) {
      throw new Failure.At("round " + order.round(), e);
    }
    List<Reply> replies = dispatch.replies(report);
    long nanos = scope.nowNanos() - startNanos;
    boolean wroteRows =
        job.published()
            .filter(table -> report.outcome().longs()[table.rows().index()] > 0)
            .isPresent();
    latest =
        new Results(
            EventFields.ofRound(job, order.round(), nanos, step, report.outcome()),
            replies,
            latest.hasRows || wroteRows);
    return report.outcome();
  }

  @Override
  public void reached(long round, boolean numbered, History history) {
    Results results = latest;
    scope.post(() -> listener.reached(new Cut(round, history), numbered, results));
  }

  @Override
  public void note(String message) {
    scope.post(() -> listener.note(message));
  }

  @Override
  public int partitions() {
    return placement.partitions();
  }

  @Override
  public long count(int input, String name) {
    return Objects.requireNonNull(inputs.get(input).counts().get(name), name);
  }

  @Override
  public String nextPartSuffix() {
    return "-" + Long.toHexString(handles.epoch()) + "-" + ++partSuffixes;
  }

  @Override
  public String staging() {
    return staging;
  }

  private Report runOnWorkers(RoundOrder order, Map<Integer, byte[]> own) {
    Work work = quietKernels.remove(order.kernel()) ? Work.QUIET_ROUND : Work.ROUND;
    String place =
        "round "
            + order.round()
            + (order.kernel() == RoundOrder.SERVE
                ? ", serving"
                : ", kernel " + job.allKernels().get(order.kernel()).name());
    Report step = handles.steps().run(place, work, 0, Wire.encode(RoundOrder.class, order), own);
    if (pollsPay && step.bytesSent() == 0) {
      quietKernels.add(order.kernel());
    }
    return step;
  }
}
