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
   * What the epoch starts from, copied on the event loop.
   *
   * @param addresses of all live workers by name, since any of them may hold a checkpoint file
   */
  public record Start(
      Optional<JobMetadata.Inputs> inputs,
      Optional<Manifest> checkpoint,
      Map<String, String> addresses) {}

  private final Environment environment;
  private final LeaderProxy leader;
  private final long epoch;
  private final EpochPlan plan;
  private final Placement placement;
  private final Declarations job;
  private final Optional<OutputDirectory> output;

  /** On the task. Each epoch declares the job afresh, so no state leaks from an aborted run. */
  DriverEpoch(Environment environment, LeaderProxy leader, long epoch, EpochPlan plan) {
    this.environment = environment;
    this.leader = leader;
    this.epoch = epoch;
    this.plan = plan;
    placement = plan.placement();
    job = Declarations.of(plan.spec(), environment.jobs());
    output =
        job.declaredOutput()
            .map(each -> new OutputDirectory(environment.files(), each.location(), plan.staging()));
  }

  void run(Start start) throws IOException {
    // An earlier release may have made the directory.
    DatasetDirectory.sharedLocation(plan.spec()).ifPresent(environment.files()::tryMakePrivate);
    leader.ask(new DriverMessage.Begin());

    List<KernelInput> tables =
        InputProvider.openAll(job, environment, new LocalFiles(environment.disk()));
    List<InputTable.Loaded> inputs = load(tables, start.inputs);
    leader.tell(new DriverMessage.Loaded(inputs));

    RestorePlan.Result result = restore(start);
    leader.tell(new DriverMessage.Restored(result));
    if (!result.isWhole()) {
      return;
    }

    String staging = output.map(OutputDirectory::staging).orElse("");
    ProgramRun program =
        new ProgramRun(
            job,
            new LiveRounds(leader, epoch, plan, job, inputs, staging, () -> followLatest(tables)),
            start.checkpoint.map(saved -> History.decode(saved.history())).orElse(History.EMPTY));
    program.run();
    job.published().ifPresent(table -> writeTable(table.name(), program));

    Optional<Publication> publication =
        output.isEmpty() ? Optional.empty() : Optional.of(prepare(output.get(), program));
    leader.tell(new DriverMessage.Finished(publication));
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
    Report step = leader.run("publishing", StepKind.FIND_SCHEMA, 0, new byte[0], Map.of());
    RowCollector.Schema schema = Wire.decode(RowCollector.Schema.class, step.report());
    leader.ask(new DriverMessage.WriteTable(name, schema.columns(), program.files()));
  }

  private Steps stepsOf(int input) {
    return new Steps() {
      @Override
      public Optional<TableInfo> openTable(String name, boolean latest) {
        var opened =
            (DriverMessage.TableOpened) leader.ask(new DriverMessage.OpenTable(name, latest));
        return opened.table();
      }

      @Override
      public void note(String message) {
        leader.note(message);
      }

      @Override
      public Placement placement() {
        return placement;
      }

      @Override
      public byte[] run(byte[] common, Map<Integer, byte[]> own) {
        return leader.run("loading", StepKind.LOAD, input, common, own).report();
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
    Report step = leader.run("restoring", StepKind.RESTORE, 0, new byte[0], commands);
    return Wire.decode(RestorePlan.Result.class, step.report());
  }

  private Publication prepare(OutputDirectory directory, ProgramRun program) throws IOException {
    Map<String, String> winners = new TreeMap<>(program.parts());
    for (Map.Entry<String, byte[]> file : program.files().entrySet()) {
      winners.put(file.getKey(), directory.stage(file.getKey(), file.getValue(), epoch));
    }
    return directory.prepare(winners, job.declaredOutput().orElseThrow().overwrite(), epoch);
  }
}
