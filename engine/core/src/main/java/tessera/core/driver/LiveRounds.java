package tessera.core.driver;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tessera.core.driver.program.Dispatch;
import tessera.core.driver.program.History;
import tessera.core.driver.program.Rounds;
import tessera.core.job.Declarations;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;
import tessera.core.kernel.RoundResults;
import tessera.core.step.InputTable;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage.Report;
import tessera.protocol.EpochMessage.StepKind;
import tessera.protocol.EpochPlan;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.Placement;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Wire;

/**
 * Runs a program's rounds on an epoch's workers, once it has caught up with its history. Used on
 * the {@link DriverEpoch}'s task.
 */
public final class LiveRounds implements Rounds {
  /** What the rounds tell and ask the loop. Never called once the epoch has ended. */
  interface Listener {
    void takeCalls(CompletableFuture<List<Request.Call>> calls);

    /** The next step is a pass, which is where jobs write their output. */
    void aboutToPass();

    void reached(ConsistentCut cut, boolean numbered, Results results);

    void note(String message);
  }

  /**
   * A round's event fields, and its replies to outside calls.
   *
   * @param hasRows whether executors now hold rows to publish, which a checkpoint would leave out
   * @param last whether the program has run the rounds that it expects, and has an output to write
   */
  public record Results(List<Field> details, List<Reply> replies, boolean hasRows, boolean last) {}

  private final DriverEpoch.Handles handles;
  private final Declarations job;
  private final List<InputTable.Loaded> inputs;
  private final String staging;
  private final Listener listener;
  private final Runnable onTablesChanged;
  private final Scope scope;
  private final Placement placement;

  /** Whether a vote through the tree is cheaper than sending a count to every neighbour. */
  private final boolean votingIsCheaper;

  /** The kernels that sent no message when they last ran. */
  private final Set<Integer> quietKernels = new HashSet<>();

  private final Set<String> shownAdvice = new HashSet<>();
  private Results latest = new Results(List.of(), List.of(), false, false);
  private long partSuffixes;
  private long expectedRounds;

  /** The staging directory is empty if the job has no output. */
  public LiveRounds(
      DriverEpoch.Handles handles,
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
    EpochPlan plan = handles.plan();
    placement = plan.placement();
    votingIsCheaper = 2 * (Math.sqrt(plan.members().size()) - 1) > plan.fanOut();
  }

  @Override
  public RoundReport.Outcome run(RoundCommand command) {
    List<Request.Call> calls =
        command.kernel() == RoundCommand.SERVE ? scope.call(listener::takeCalls) : List.of();
    if (command.kernel() == RoundCommand.SERVE && handles.steps().haveTablesChanged()) {
      onTablesChanged.run();
    }
    long startNanos = scope.nowNanos();
    Dispatch dispatch = new Dispatch(job, placement, calls);
    Map<Integer, byte[]> own = dispatch.commands();

    if (!command.numbered() && !staging.isEmpty()) {
      scope.post(listener::aboutToPass);
    }
    Report step = runOnWorkers(command, own);
    RoundReport report = Wire.decode(RoundReport.class, step.report());
    try {
      RoundResults.check(job, report);
    } catch (RuntimeException e) {
      throw new Failure.At(command.label(), e);
    }
    report.advice().stream().filter(shownAdvice::add).forEach(this::note);
    List<Reply> replies = dispatch.replies(report);
    long nanos = scope.nowNanos() - startNanos;
    boolean wroteRows =
        job.published()
            .filter(table -> report.outcome().longs()[table.rows().index()] > 0)
            .isPresent();
    latest =
        new Results(
            EventFields.ofRound(job, command, expectedRounds, nanos, step, report),
            replies,
            latest.hasRows || wroteRows,
            expectedRounds > 0 && command.round() == expectedRounds && !staging.isEmpty());
    return report.outcome();
  }

  @Override
  public void reached(long round, boolean numbered, History history) {
    Results results = latest;
    scope.post(() -> listener.reached(new ConsistentCut(round, history), numbered, results));
  }

  @Override
  public void note(String message) {
    scope.post(() -> listener.note(message));
  }

  @Override
  public void expectRounds(long rounds) {
    expectedRounds = rounds;
  }

  @Override
  public int partitions() {
    return placement.partitions();
  }

  @Override
  public long count(int input, String name) {
    return Objects.requireNonNull(
        inputs.get(input).counts().get(name), "the input has no count of " + name);
  }

  @Override
  public String nextPartSuffix() {
    return "-" + Long.toHexString(handles.epoch()) + "-" + ++partSuffixes;
  }

  @Override
  public String staging() {
    return staging;
  }

  private Report runOnWorkers(RoundCommand command, Map<Integer, byte[]> own) {
    StepKind kind = quietKernels.remove(command.kernel()) ? StepKind.QUIET_ROUND : StepKind.ROUND;
    String place =
        command.label()
            + (command.kernel() == RoundCommand.SERVE
                ? ", serving"
                : ", kernel " + job.allKernels().get(command.kernel()).name());
    Report step =
        handles.steps().run(place, kind, 0, Wire.encode(RoundCommand.class, command), own);
    if (votingIsCheaper && step.bytesSent() == 0) {
      quietKernels.add(command.kernel());
    }
    return step;
  }
}
