package tessera.core.driver;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.driver.program.History;
import tessera.core.driver.program.ProgramRun;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.kernel.InputProvider;
import tessera.core.kernel.KernelInput;
import tessera.core.metadata.JobMetadata;
import tessera.core.output.OutputDirectory;
import tessera.core.output.Publication;
import tessera.core.published.RowCollector;
import tessera.core.spi.Environment;
import tessera.core.step.InputTable;
import tessera.core.step.Steps;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.Manifest;
import tessera.core.task.Scope;
import tessera.protocol.EpochMessage.Report;
import tessera.protocol.EpochMessage.StepKind;
import tessera.protocol.EpochPlan;
import tessera.protocol.Frames;
import tessera.protocol.Placement;
import tessera.protocol.TableInfo;
import tessera.protocol.Wire;

/**
 * The work of one epoch, as one task in the driver: have the workers join, load what they lack,
 * restore the checkpoint, run the program, and stage its output. If the epoch ends first, the task
 * unwinds at its next wait.
 */
public final class DriverEpoch {
  /**
   * Reports how far the epoch has come. Called on the event loop, and never once the epoch has
   * ended.
   */
  public interface Progress extends LiveRounds.Listener {
    void loaded(List<InputTable.Loaded> inputs);

    /** The epoch continues only if the restore was complete. */
    void restored(RestorePlan.Result result);

    void finished(Optional<Publication> publication);
  }

  /** Runs steps on the executors. Each call waits until all of them have done their part. */
  interface StepRunner {
    /** Has them leave earlier epochs and join this one. */
    void begin();

    /** The place, such as a round and its kernel, is named if an executor ends during the step. */
    Report run(String place, StepKind kind, int input, byte[] common, Map<Integer, byte[]> own);

    /** See {@link Steps#openTable}. */
    Optional<TableInfo> openTable(String name, boolean latest);

    /** Whether a table that the job follows had changed when the last calls were taken. */
    boolean haveTablesChanged();

    void writeTable(DriverMessage.WriteTable table);
  }

  /** The parts of an epoch that its task may use. */
  record Handles(long epoch, EpochPlan plan, Scope scope, StepRunner steps) {}

  /**
   * What the epoch starts from, copied on the event loop.
   *
   * @param addresses of all live workers by name, since any of them may hold a checkpoint file
   */
  public record Start(
      Optional<JobMetadata.Inputs> inputs,
      Optional<Manifest> checkpoint,
      Map<String, String> addresses) {}

  private final Environment environment;
  private final Handles handles;
  private final Progress progress;
  private final Placement placement;
  private final Declarations job;
  private final Optional<OutputDirectory> output;

  /** On the task. Each epoch declares the job afresh, so no state leaks from an aborted run. */
  public DriverEpoch(Environment environment, Handles handles, Progress progress) {
    this.environment = environment;
    this.handles = handles;
    this.progress = progress;
    placement = handles.plan.placement();
    job = Declarations.of(handles.plan.spec(), environment.jobs());
    output =
        job.declaredOutput()
            .map(
                each ->
                    new OutputDirectory(
                        environment.files(), each.location(), handles.plan.staging()));
  }

  void run(Start start) throws IOException {
    // An earlier release may have made the directory.
    DatasetDirectory.sharedLocation(handles.plan.spec())
        .ifPresent(environment.files()::tryMakePrivate);
    handles.steps.begin();

    List<KernelInput> tables =
        InputProvider.openAll(job, environment, new LocalFiles(environment.disk()));
    List<InputTable.Loaded> inputs = load(tables, start.inputs);
    handles.scope.post(() -> progress.loaded(inputs));

    RestorePlan.Result result = restore(start);
    handles.scope.post(() -> progress.restored(result));
    if (!result.isWhole()) {
      return;
    }

    String staging = output.map(OutputDirectory::staging).orElse("");
    ProgramRun program =
        new ProgramRun(
            job,
            new LiveRounds(handles, job, inputs, staging, progress, () -> followLatest(tables)),
            start.checkpoint.map(saved -> History.decode(saved.history())).orElse(History.EMPTY));
    program.run();
    job.published().ifPresent(table -> writeTable(table.name(), program));

    Optional<Publication> publication =
        output.isEmpty() ? Optional.empty() : Optional.of(prepare(output.get(), program));
    handles.scope.post(() -> progress.finished(publication));
  }

  private List<InputTable.Loaded> load(
      List<KernelInput> tables, Optional<JobMetadata.Inputs> recorded) throws IOException {
    List<InputTable.Loaded> loaded = new ArrayList<>();
    for (InputTable input : tables) {
      int index = loaded.size();
      loaded.add(input.load(stepsOf(index), recorded.map(inputs -> inputs.loaded().get(index))));
    }
    return List.copyOf(loaded);
  }

  private void followLatest(List<KernelInput> tables) {
    try {
      for (int index = 0; index < tables.size(); index++) {
        if (tables.get(index).followsLatest()) {
          tables.get(index).load(stepsOf(index), Optional.empty());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeTable(String name, ProgramRun program) {
    Frames.checkSize(
        "the files of a published table",
        program.files().values().stream().mapToLong(file -> file.length).sum());
    Report step = handles.steps.run("publishing", StepKind.FIND_SCHEMA, 0, new byte[0], Map.of());
    RowCollector.Schema schema = Wire.decode(RowCollector.Schema.class, step.report());
    handles.steps.writeTable(new DriverMessage.WriteTable(name, schema.columns(), program.files()));
  }

  private Steps stepsOf(int input) {
    return new Steps() {
      @Override
      public Optional<byte[]> openTable(String name, boolean latest) {
        return handles
            .steps
            .openTable(name, latest)
            .map(table -> Wire.encode(TableInfo.class, table));
      }

      @Override
      public void note(String message) {
        handles.scope.post(() -> progress.note(message));
      }

      @Override
      public Placement placement() {
        return placement;
      }

      @Override
      public byte[] run(byte[] common, Map<Integer, byte[]> own) {
        return handles.steps.run("loading", StepKind.LOAD, input, common, own).report();
      }
    };
  }

  /** The step runs without a checkpoint too, and then leaves the tables empty. */
  private RestorePlan.Result restore(Start start) {
    Map<Integer, byte[]> commands =
        start
            .checkpoint
            .map(manifest -> RestorePlan.commands(manifest, placement, start.addresses))
            .orElse(Map.of());
    Report step = handles.steps.run("restoring", StepKind.RESTORE, 0, new byte[0], commands);
    return Wire.decode(RestorePlan.Result.class, step.report());
  }

  private Publication prepare(OutputDirectory directory, ProgramRun program) throws IOException {
    Map<String, String> winners = new TreeMap<>(program.parts());
    for (Map.Entry<String, byte[]> file : program.files().entrySet()) {
      winners.put(file.getKey(), directory.stage(file.getKey(), file.getValue(), handles.epoch));
    }
    return directory.prepare(
        winners, job.declaredOutput().orElseThrow().overwrite(), handles.epoch);
  }
}
