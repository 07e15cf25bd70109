package tessera.engine.recovery;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.engine.checkpoint.Restoration;
import tessera.engine.output.Publication;
import tessera.engine.port.Ports;
import tessera.engine.program.History;
import tessera.engine.step.InputTable;
import tessera.engine.task.Scope;
import tessera.engine.wire.EpochMessage;
import tessera.engine.wire.Frames;
import tessera.engine.wire.Request;
import tessera.engine.wire.TableInfo;

/**
 * The leader as one epoch's {@link Script} sees it from the driver: each call becomes a {@link
 * DriverMessage}, which {@link DriverProxy} turns back into a call. Lives on the driver's loop, but
 * for the methods of {@link Script.StepRunner}.
 */
public final class LeaderProxy implements Script.Progress, Script.StepRunner {
  private static final int MOST_NOTE_CHARS = 16 << 10;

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

  /** Starts the script, on a task of the scope. */
  public void start(Ports ports, DriverMessage.RunEpoch epoch) {
    Script.Handles handles = new Script.Handles(epoch.epoch(), epoch.plan(), scope, this);
    scope.start("program", () -> new Script(ports, handles, this).run(epoch.start()));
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
      String place, EpochMessage.Work work, int input, byte[] common, Map<Integer, byte[]> own) {
    long bytes = common.length + own.values().stream().mapToLong(each -> each.length).sum();
    Frames.checkSize("a round's argument and shared values", bytes);
    return await(new DriverMessage.Step(place, work, input, common, own));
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
  public void restored(Restoration.Result result) {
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
  public void reached(Cut cut, boolean numbered, LiveRounds.Results results) {
    History.Delta delta = cut.history().since(sent);
    sent = cut.history();
    leader.accept(new DriverMessage.Reached(cut.round(), numbered, delta, results));
  }

  @Override
  public void note(String message) {
    leader.accept(
        new DriverMessage.Note(message.substring(0, Math.min(message.length(), MOST_NOTE_CHARS))));
  }

  @Override
  public void finished(Optional<Publication> publication) {
    leader.accept(new DriverMessage.Finished(publication));
  }
}
