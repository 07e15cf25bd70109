package tessera.core.driver;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.driver.program.History;
import tessera.core.output.Publication;
import tessera.core.spi.Environment;
import tessera.core.step.InputTable;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage;
import tessera.protocol.Frames;
import tessera.protocol.Request;
import tessera.protocol.TableInfo;

/**
 * The leader as one epoch's {@link DriverEpoch} sees it from the driver: each call becomes a {@link
 * DriverMessage}, which {@link tessera.core.coordinator.job.DriverProxy} turns back into a call.
 * Runs on the driver's event loop, except for the methods of {@link DriverEpoch.StepRunner}.
 */
public final class LeaderProxy implements DriverEpoch.Progress, DriverEpoch.StepRunner {
  private static final int MAX_NOTE_CHARS = 16 << 10;

  private final Scope scope;
  private final Consumer<DriverMessage.ToLeader> leader;
  private @Nullable CompletableFuture<EpochMessage.Report> step;
  private @Nullable CompletableFuture<List<Request.Call>> calls;
  private @Nullable CompletableFuture<Optional<TableInfo>> table;
  private volatile boolean tablesChanged;
  private History sent = History.EMPTY;

  public LeaderProxy(Scope scope, Consumer<DriverMessage.ToLeader> leader) {
    this.scope = scope;
    this.leader = leader;
  }

  /** Starts the {@link DriverEpoch}, on a task of the scope. */
  public void start(Environment environment, DriverMessage.RunEpoch epoch) {
    DriverEpoch.Handles handles = new DriverEpoch.Handles(epoch.epoch(), epoch.plan(), scope, this);
    scope.start("program", () -> new DriverEpoch(environment, handles, this).run(epoch.start()));
  }

  public void received(DriverMessage.StepDone done) {
    Objects.requireNonNull(step).complete(done.report());
  }

  public void received(DriverMessage.Calls taken) {
    tablesChanged = taken.tablesChanged();
    Objects.requireNonNull(calls).complete(taken.calls());
  }

  public void received(DriverMessage.TableOpened opened) {
    Objects.requireNonNull(table).complete(opened.table());
  }

  @Override
  public Optional<TableInfo> openTable(String name, boolean latest) {
    return scope.call(
        opened -> {
          table = opened;
          leader.accept(new DriverMessage.OpenTable(name, latest));
        });
  }

  @Override
  public boolean haveTablesChanged() {
    return tablesChanged;
  }

  @Override
  public void writeTable(DriverMessage.WriteTable written) {
    await(written);
  }

  @Override
  public void begin() {
    await(new DriverMessage.Begin());
  }

  @Override
  public EpochMessage.Report run(
      String place,
      EpochMessage.StepKind kind,
      int input,
      byte[] common,
      Map<Integer, byte[]> own) {
    long bytes = common.length + own.values().stream().mapToLong(each -> each.length).sum();
    Frames.checkSize("a round's argument and shared values", bytes);
    return await(new DriverMessage.Step(place, kind, input, common, own));
  }

  private EpochMessage.Report await(DriverMessage.ToLeader request) {
    return scope.call(
        report -> {
          step = report;
          leader.accept(request);
        });
  }

  @Override
  public void loaded(List<InputTable.Loaded> inputs) {
    leader.accept(new DriverMessage.Loaded(inputs));
  }

  @Override
  public void restored(RestorePlan.Result result) {
    leader.accept(new DriverMessage.Restored(result));
  }

  @Override
  public void takeCalls(CompletableFuture<List<Request.Call>> next) {
    calls = next;
    leader.accept(new DriverMessage.TakeCalls());
  }

  @Override
  public void aboutToPass() {
    leader.accept(new DriverMessage.AboutToPass());
  }

  @Override
  public void reached(ConsistentCut cut, boolean numbered, LiveRounds.Results results) {
    History.Delta delta = cut.history().since(sent);
    sent = cut.history();
    leader.accept(new DriverMessage.Reached(cut.round(), numbered, delta, results));
  }

  @Override
  public void note(String message) {
    leader.accept(
        new DriverMessage.Note(message.substring(0, Math.min(message.length(), MAX_NOTE_CHARS))));
  }

  @Override
  public void finished(Optional<Publication> publication) {
    leader.accept(new DriverMessage.Finished(publication));
  }
}
