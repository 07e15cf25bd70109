package tessera.core.driver;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tessera.api.BadInputException;
import tessera.api.Input;
import tessera.api.Output;
import tessera.core.checkpoint.RestorePlan;
import tessera.core.driver.DriverMessage.Step;
import tessera.core.driver.program.Dispatch;
import tessera.core.driver.program.History;
import tessera.core.input.LocalFiles;
import tessera.core.job.Declarations;
import tessera.core.job.Origin;
import tessera.core.job.Outline;
import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;
import tessera.core.kernel.KernelInput;
import tessera.core.kernel.RoundResults;
import tessera.core.kernel.kept.KeepStep;
import tessera.core.listing.FirstListing;
import tessera.core.listing.InputListing;
import tessera.core.listing.ListedFiles;
import tessera.core.listing.Lister;
import tessera.core.metadata.JobMetadata;
import tessera.core.output.OutputDirectory;
import tessera.core.output.Publication;
import tessera.core.published.ParquetCopy;
import tessera.core.published.RowCollector;
import tessera.core.saved.InputSaving;
import tessera.core.spi.Environment;
import tessera.core.spi.FileStore;
import tessera.core.step.InputTable;
import tessera.core.step.KeptInput;
import tessera.core.step.SavedInput;
import tessera.core.step.Steps;
import tessera.core.store.DatasetDirectory;
import tessera.core.store.StoreLayout;
import tessera.protocol.EpochMessage.Report;
import tessera.protocol.EpochMessage.StepKind;
import tessera.protocol.EpochPlan;
import tessera.protocol.Event.Field;
import tessera.protocol.Failure;
import tessera.protocol.Frames;
import tessera.protocol.Placement;
import tessera.protocol.Reply;
import tessera.protocol.Request;
import tessera.protocol.Shortage;
import tessera.protocol.Volumes;
import tessera.protocol.Wire;

/**
 * The work of one epoch, as one task in the driver: have the workers join, load what they lack,
 * restore the checkpoint, run the program, and stage its output. If the epoch ends first, the task
 * unwinds at its next wait.
 */
public final class DriverEpoch {
  /** How much a step of a load tells single workers, all together. */
  private static final int MAX_OWN_BYTES = 8 << 20;

  /** A checkpoint costs a round or two, which is little beside so many. */
  private static final int MANY_ROUNDS = 20;

  private static final String LOADING = "loading: ";

  /**
   * What the epoch starts from, copied on the event loop.
   *
   * @param listing the pages of the recorded {@link InputListing}, if there is one
   * @param doubtsListing whether a worker has missed a file since the last load
   * @param inputIsSaved whether the checkpoint holds the input
   */
  public record Start(
      Optional<JobMetadata.Inputs> inputs,
      List<byte[]> listing,
      boolean doubtsListing,
      boolean hasCheckpoint,
      boolean inputIsSaved,
      int historyEntries) {}

  /**
   * A round's event fields, and its replies to outside calls.
   *
   * @param hasRows whether executors now hold rows to publish, which a checkpoint would leave out
   * @param last whether the program has run the rounds that it expects, and has an output to write
   * @param expectedRounds in all, or 0 if the program has not said
   */
  public record Results(
      List<Field> details,
      List<Reply> replies,
      boolean hasRows,
      boolean last,
      long expectedRounds) {}

  private final Environment environment;
  final LeaderProxy leader;
  final long number;
  final EpochPlan plan;
  private final ListedFiles.KnownBlocks blocks;
  final Placement placement;
  final Declarations job;
  final Optional<OutputDirectory> output;
  private final List<KernelInput> tables = new ArrayList<>();
  final List<InputTable.Loaded> inputs = new ArrayList<>();

  /** The kernels that sent no message when they last ran. */
  private final Set<Integer> quietKernels = new HashSet<>();

  private final Set<Integer> passKernels = new HashSet<>();

  /** Whether the last step was a round of an iteration. */
  private boolean iterating;

  private final List<CompletableFuture<Boolean>> besideLoad = new ArrayList<>();
  private CompletableFuture<Boolean> nextStep = new CompletableFuture<>();
  private boolean resumesLoad;

  /** What the last round of serving has found. */
  private Optional<Shortage> shortage = Optional.empty();

  private final Set<String> shownAdvice = new HashSet<>();
  private Results latest = new Results(List.of(), List.of(), false, false, 0);

  /** On the task. Each epoch declares the job afresh, so no state leaks from an aborted run. */
  DriverEpoch(
      Environment environment,
      LeaderProxy leader,
      long number,
      EpochPlan plan,
      ListedFiles.KnownBlocks blocks) {
    this.blocks = blocks;
    this.environment = environment;
    this.leader = leader;
    this.number = number;
    this.plan = plan;
    placement = plan.placement();
    job = Declarations.of(plan, environment.jobs());
    output =
        job.declaredOutput()
            .map(each -> new OutputDirectory(environment.files(), each.location(), plan.staging()));
  }

  void run(Start start) throws IOException {
    // Somebody else may have made the directory.
    DatasetDirectory.sharedLocation(plan.spec()).ifPresent(environment.files()::tryMakePrivate);
    // First, since workers that lack the mount too would take the output for one that is not
    // shared.
    if (output.isPresent()) {
      output.get().requireMounted(plan.spec().volumes());
    }
    var joined = (DriverMessage.StepDone) leader.ask(new DriverMessage.Begin());
    Outline.of(job).requireSameOnWorkers(joined.report().report());

    start
        .inputs
        .flatMap(JobMetadata.Inputs::origin)
        .ifPresent(earlier -> Outline.of(job).requireFits(earlier.outline()));

    RestorePlan.Result result =
        start.inputIsSaved ? restore(new DriverMessage.FetchInput()) : RestorePlan.Result.WHOLE;
    if (result.isWhole()) {
      leader.tell(load(start));
      result = result.plus(restore(new DriverMessage.Restore()));
    }
    leader.tell(new DriverMessage.Restored(result));
    if (!result.isWhole()) {
      return;
    }

    HistoryProxy recorded = new HistoryProxy(leader, start.historyEntries);
    History.Products products = new ProgramRun(this, recorded).run();
    job.published().ifPresent(table -> writeTable(table.name(), products));
    job.keeping().ifPresent(keeping -> writeKept(keeping.input()));

    Optional<Publication> publication =
        output.isEmpty() ? Optional.empty() : Optional.of(prepare(output.get(), products));
    leader.tell(new DriverMessage.Finished(publication));
  }

  private RestorePlan.Result restore(DriverMessage.ToLeader request) {
    return ((DriverMessage.RestoreDone) leader.ask(request)).result();
  }

  /** The store as it was when the input was listed, which the first epoch does here. */
  private FileStore asListed(FileStore store, Start start) throws IOException {
    Volumes volumes = plan.spec().volumes();
    List<Input<?>> declared = job.allInputs();
    if (start.inputIsSaved) {
      return store;
    } else if (!start.listing.isEmpty()) {
      var files =
          new ListedFiles(
              store, InputListing.decode(start.listing), volumes, start.inputs.isPresent(), blocks);
      start
          .inputs
          .flatMap(JobMetadata.Inputs::origin)
          .map(Origin::bindings)
          .ifPresent(files::recall);
      if (start.doubtsListing) {
        files.requireNoneGone(declared);
      }
      return files;
    } else if (start.inputs.isPresent() || !Lister.Source.anyIn(declared)) {
      // A backup holds no listing.
      return store;
    }
    String staging = OutputDirectory.stagingName(plan.staging());
    FirstListing.Taken taken =
        new FirstListing(store, volumes, staging, stepsOf(StepKind.COMPARE_VOLUMES, 0))
            .take(declared, job.declaredOutput().map(Output::location));
    leader.tell(new DriverMessage.Listed(taken.summary(), taken.pages(), taken.listing().bytes()));
    return new ListedFiles(store, taken.listing(), volumes, /* loaded= */ false, blocks);
  }

  /** Has workers read the input that they lack, and returns what is to be recorded. */
  private DriverMessage.Loaded load(Start start) throws IOException {

    resumesLoad = !start.listing.isEmpty() || start.inputs.isPresent();
    FileStore files = asListed(environment.files(), start);
    InputSaving saving = new InputSaving(job, plan, environment);
    Steps savingSteps = stepsOf(StepKind.SAVE_INPUT, 0);
    List<SavedInput> saved = savedInputs(saving, files, savingSteps, start);
    saving.open(saved, savingSteps);

    tables.addAll(saving.tables(files, new LocalFiles(environment.disk())));
    Map<Integer, InputTable.Loaded> loaded = new TreeMap<>();
    for (int index : orderOfLoads()) {
      InputTable table = tables.get(index);
      loaded.put(
          index,
          saving.saves(index) && !start.inputIsSaved
              ? saving.withCountsOfParsing(index, table.load(stepsOf(index), Optional.empty()))
              : table.load(stepsOf(index), start.inputs.map(all -> all.loaded().get(index))));
    }
    inputs.addAll(loaded.values());
    nextStep.complete(true);
    besideLoad.forEach(leader.scope::await);
    Map<String, String> bindings =
        files instanceof ListedFiles listed ? listed.bindings() : Map.of();
    return new DriverMessage.Loaded(
        inputs, new Origin(Outline.of(job), plan.argumentRules(), bindings), saved);
  }

  /**
   * As declared, except that a table which kernels read takes its checksums before another loads
   * the same local files. An edit between the two loads then fails the kernel's read.
   */
  private List<Integer> orderOfLoads() {
    List<Integer> first = new ArrayList<>();
    List<Integer> rest = new ArrayList<>();
    Set<String> earlier = new HashSet<>();
    for (int index = 0; index < tables.size(); index++) {
      List<String> local =
          job.allInputs().get(index).locations().stream()
              .filter(each -> each.startsWith("/"))
              .toList();
      boolean shared = local.stream().anyMatch(earlier::contains);
      (shared && tables.get(index).isReadByKernels() ? first : rest).add(index);
      earlier.addAll(local);
    }
    first.addAll(rest);
    return first;
  }

  /** Those that the checkpoint holds, or else those that workers are now made to write. */
  private List<SavedInput> savedInputs(
      InputSaving saving, FileStore files, Steps steps, Start start) throws IOException {
    byte[] earlier = start.inputs.map(JobMetadata.Inputs::earlier).orElse(new byte[0]);
    if (start.inputIsSaved) {
      return start.inputs.orElseThrow().saved();
    } else if (saving.savesAny() && start.hasCheckpoint) {
      if (earlier.length == 0) {
        throw new BadInputException(
            "the job's code reads files as an input, but its saved state was made without them");
      }
      return saving.convert(
          files, steps, earlier, next -> leader.tell(new DriverMessage.EarlierInputRevised(next)));
    }
    return saving.parse(files, steps);
  }

  KernelInput table(int input) {
    return tables.get(input);
  }

  /** Runs a round, with waiting outside requests if it is one of serving. */
  RoundReport runRound(RoundCommand command, long expectedRounds) {
    List<Request.Call> calls = command.kernel() == RoundCommand.SERVE ? takeCalls() : List.of();
    long startNanos = leader.scope.nowNanos();
    Dispatch dispatch = new Dispatch(job, placement, calls);
    Map<Integer, byte[]> own = dispatch.commands();

    if (!command.numbered() && output.isPresent()) {
      // A pass that runs between rounds again and again is not the last.
      leader.tell(new DriverMessage.AboutToPass(passKernels.add(command.kernel()) && iterating));
    }
    iterating = command.numbered() && (expectedRounds > 0 || command.round() >= MANY_ROUNDS);
    Report step =
        runOnWorkers(
            shortage
                .filter(each -> each.isFull() && command.kernel() == RoundCommand.SERVE)
                .map(each -> command.whileFull(each.describe(plan.members())))
                .orElse(command),
            own);
    RoundReport report = Wire.decode(RoundReport.class, step.report());
    try {
      RoundResults.check(job, report);
    } catch (RuntimeException e) {
      throw new Failure.At(command.label(), e);
    }
    output.ifPresent(directory -> recordChecksums(directory, command, report));
    report.advice().stream().filter(shownAdvice::add).forEach(leader::note);
    shortage = command.kernel() == RoundCommand.SERVE ? report.shortage() : shortage;
    List<Reply> replies = dispatch.replies(report);
    RoundCommand last = command.after(report.earlier().size());
    long nanos = leader.scope.nowNanos() - startNanos;
    boolean wroteRows =
        job.heldLines().anyMatch(count -> report.outcome().longs()[count.index()] > 0);
    latest =
        new Results(
            EventFields.ofRound(
                job,
                plan.members(),
                last,
                expectedRounds,
                nanos / (1 + report.earlier().size()),
                step,
                report),
            replies,
            latest.hasRows || wroteRows,
            expectedRounds > 0 && last.round() == expectedRounds && output.isPresent(),
            expectedRounds);
    return report;
  }

  /** Before the round is recorded, since a later epoch may commit its parts without running it. */
  private void recordChecksums(
      OutputDirectory directory, RoundCommand command, RoundReport report) {
    Map<String, Integer> checksums = new TreeMap<>();
    int[] parts = report.outcome().parts();
    for (int i = 0; i < parts.length; i++) {
      String name = ProgramRun.stagedName(parts[i], report.outcome(), command.partSuffix());
      checksums.put(name, report.checksums()[i]);
    }
    try {
      if (!checksums.isEmpty()) {
        directory.recordChecksums(checksums, number);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The round has reached its barrier, and this is where a checkpoint of it would stand. */
  void reached(long round, boolean numbered, History.Delta history) {
    leader.tell(new DriverMessage.Reached(round, numbered, history, latest));
  }

  private Report runOnWorkers(RoundCommand command, Map<Integer, byte[]> own) {
    StepKind kind = quietKernels.remove(command.kernel()) ? StepKind.QUIET_ROUND : StepKind.ROUND;
    boolean serving = command.kernel() == RoundCommand.SERVE;
    String work = serving ? "serving" : "kernel " + job.allKernels().get(command.kernel()).name();
    String place = command.label() + ", " + work;
    long ownBytes = own.values().stream().mapToLong(each -> each.length).sum();
    byte[] common = Wire.encode(RoundCommand.class, makeRoom(command, ownBytes, place));
    Report step = leader.run(new Step(place, kind, 0, common, own));
    // Whether a vote through the tree is cheaper than sending a count to every neighbour.
    boolean votingIsCheaper = 2 * (Math.sqrt(plan.members().size()) - 1) > plan.fanOut();
    if (votingIsCheaper && step.bytesSent() == 0) {
      quietKernels.add(command.kernel());
    }
    return step;
  }

  /**
   * Sends shared values ahead, one at a time, if they might not fit in the round's command. After a
   * recovery that has all of them, however many rounds first brought them.
   */
  private RoundCommand makeRoom(RoundCommand command, long ownBytes, String place) {
    long sharedBytes = command.shared().values().stream().mapToLong(each -> each.length).sum();
    if (sharedBytes + command.argument().length + ownBytes <= Frames.MAX_VALUE_BYTES / 2) {
      return command;
    }
    command
        .shared()
        .forEach(
            (index, value) -> leader.run(new Step(place, StepKind.SHARE, index, value, Map.of())));
    return command.withoutShared();
  }

  private List<Request.Call> takeCalls() {
    var taken = (DriverMessage.CallsTaken) leader.ask(new DriverMessage.TakeCalls());
    if (taken.tablesChanged()) {
      followLatest();
    }
    return taken.calls();
  }

  private void followLatest() {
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

  private void writeTable(String name, History.Products products) {
    Frames.checkSize(
        "the files of a published table",
        products.files().values().stream().mapToLong(file -> file.length).sum());
    Report step =
        leader.run(new Step("publishing", StepKind.FIND_SCHEMA, 0, new byte[0], Map.of()));
    RowCollector.Schema schema = Wire.decode(RowCollector.Schema.class, step.report());
    var declared = job.allOutputs().getFirst().columns();
    leader.ask(
        new DriverMessage.WriteTable(
            name,
            schema.columns(),
            declared,
            products.files(),
            ParquetCopy.pays(schema, declared, environment.output())));
  }

  private void writeKept(Input<?> input) {
    int index = input.index();
    Report step =
        leader.run(
            new Step("keeping", StepKind.KEEP, index, new KeepStep.Describe().encode(), Map.of()));
    KeepStep.Pieces pieces = Wire.decode(KeepStep.Pieces.class, step.report());
    if (pieces.types().isEmpty()) {
      throw new BadInputException("--into: the job wrote no line to its main output");
    }
    leader.ask(
        new DriverMessage.WriteKept(index, input.kept(), pieces, inputs.get(index).counts()));
  }

  /** What {@link Steps#doing} said of the step at a place, or else empty. */
  public static String stageOf(String place) {
    return place.startsWith(LOADING) ? place.substring(LOADING.length()) : "";
  }

  /** See {@link Steps#relayWindowBytes}. */
  int relayWindowBytes() {
    return plan.columns() > 1 ? plan.windowBytes() : 0;
  }

  private Steps stepsOf(int input) {
    return stepsOf(StepKind.LOAD, input);
  }

  private Steps stepsOf(StepKind kind, int input) {
    return new Steps() {
      private String place = "loading";

      @Override
      public void doing(String activity) {
        place = LOADING + activity;
      }

      @Override
      public void beside(Steps.Check work) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        besideLoad.add(done);
        CompletableFuture<Boolean> start = nextStep;
        leader.scope.start(
            "check",
            () -> {
              // A controller may have one core, which the plan of the first tasks needs first.
              leader.scope.await(start);
              work.run();
              done.complete(true);
            });
      }

      @Override
      public void onOwners(boolean preparable) {
        leader.tell(new DriverMessage.OnOwners(preparable));
      }

      @Override
      public Optional<StorePlace> store() {
        // A serving job's input is in its checkpoint.
        return StoreLayout.of(plan.spec())
            .filter(_ -> !plan.savesInput())

            // Another build may parse the same files otherwise.
            .map(layout -> "%s/%08x.%d".formatted(layout.results(), Frames.BUILD, input))
            .map(prefix -> new StorePlace(prefix, resumesLoad));
      }

      @Override
      public void delayed(long nanos) {
        leader.tell(new DriverMessage.LoadDelayed(nanos));
      }

      @Override
      public void progressed(long parts) {
        leader.tell(new DriverMessage.LoadProgressed(parts));
      }

      @Override
      public void beginning(Section section) {
        List<Long> parts = section.parts().stream().map(part -> part + input).toList();
        leader.tell(
            new DriverMessage.LoadReached(
                new Section(parts, section.keptNanos(), section.keptShare())));
      }

      @Override
      public OpenedTable openTable(String name, boolean latest) {
        var opened =
            (DriverMessage.TableOpened) leader.ask(new DriverMessage.OpenTable(name, latest));
        return opened.table();
      }

      @Override
      public KeptInput openKept(String name) {
        KeptInput.Need need =
            KeptInput.Need.of(job.allInputs()).stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .orElseThrow();
        return need.require(
            ((DriverMessage.KeptOpened) leader.ask(new DriverMessage.OpenKept(need))).input());
      }

      @Override
      public void isLight(long bytes) {
        if (job.hasOnlyNarrowTablesOnOneInput()) {
          leader.tell(new DriverMessage.LightInput(bytes));
        }
      }

      @Override
      public void note(String message) {
        leader.note(message);
      }

      @Override
      public void uneven(String activity, String message) {
        leader.tell(new DriverMessage.UnevenStage(activity, LeaderProxy.shortened(message)));
      }

      @Override
      public Placement placement() {
        return placement;
      }

      @Override
      public int relayWindowBytes() {
        return DriverEpoch.this.relayWindowBytes();
      }

      @Override
      public byte[] run(byte[] common, Map<Integer, byte[]> own) {
        nextStep.complete(true);
        nextStep = new CompletableFuture<>();
        return leader.run(new Step(place, kind, input, common, sendAhead(own))).report();
      }
    };
  }

  /**
   * What workers are told of an input grows with its files. This sends all but the last {@link
   * #MAX_OWN_BYTES} in steps of their own, and returns the rest.
   */
  private Map<Integer, byte[]> sendAhead(Map<Integer, byte[]> own) {
    Map<Integer, byte[]> parts = new TreeMap<>();
    int room = MAX_OWN_BYTES;
    for (var each : new TreeMap<>(own).entrySet()) {
      byte[] bytes = each.getValue();
      int from = 0;
      while (bytes.length - from > room) {
        parts.put(each.getKey(), Arrays.copyOfRange(bytes, from, from + room));
        leader.run(new Step("loading", StepKind.SEND_AHEAD, 0, new byte[0], parts));
        from += room;
        parts = new TreeMap<>();
        room = MAX_OWN_BYTES;
      }
      parts.put(each.getKey(), Arrays.copyOfRange(bytes, from, bytes.length));
      room -= bytes.length - from;
    }
    return parts;
  }

  private Publication prepare(OutputDirectory directory, History.Products products)
      throws IOException {
    Map<String, String> winners = new TreeMap<>(products.parts());
    for (Map.Entry<String, byte[]> file : products.files().entrySet()) {
      winners.put(file.getKey(), directory.stage(file.getKey(), file.getValue(), number));
    }
    return directory.prepare(winners, job.declaredOutput().orElseThrow().overwrite(), number);
  }
}
