package tessera.graph.names;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.core.input.BadRecords;
import tessera.core.input.Scan;
import tessera.core.input.SplitRead;
import tessera.core.stage.ScanStage;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.core.stage.Work;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.RuleCounts;
import tessera.formats.records.ChosenColumns;
import tessera.graph.input.NameForm;
import tessera.graph.load.FirstPass;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * The driver's side of the stage that reads names from files into {@link Runs}, in one epoch.
 *
 * <p>On a cluster, a <em>pilot</em> first reads the heads of some splits, and cuts their names into
 * <em>cells</em>. The runs then travel to the workers that will merge those cells while the scan
 * goes on. Heads may be a poor sample, which costs that overlap and nothing else: see {@link
 * Buckets#refine}. The pilot also finds the {@link Vocabulary} that the runs are coded with.
 */
final class NameScan implements Numbering.Source {
  /** What the first read settles. The ids follow from that. */
  record Recorded(
      Scan.Fingerprint splits, int savedNames, long badRecords, RuleCounts ruleCounts) {}

  /** Reads one split on a worker. Its report is empty, or an encoded {@link ReadSummary}. */
  interface Parser {
    SplitRead.Outcome read(SplitRead split, ChunkWriter writer, Task task) throws IOException;

    /** A hint that this split comes next. */
    default void expect(SplitRead next) {}
  }

  /**
   * @param saved the form of the saved names, if there are any
   */
  private record Command(Runs.Shape shape, boolean pilot, Optional<NameForm> saved) {}

  private static final String SAMPLE = "sampling before ";
  private static final int MIN_HEADS = 64;

  /** So cells differ by about a sixth. */
  private static final int SAMPLES_PER_CELL = 32;

  // Words are learnt from so much, while every worker waits.
  private static final int MIN_SAMPLED_BYTES = 1 << 20;
  private static final int MAX_SAMPLED_BYTES = 8 << 20;
  private static final int BYTES_PER_SAMPLED_BYTE = 512;

  private final Stages stages;
  private final String kind;
  private final Scan.Source files;
  private final String location;
  private final LinkRules.Reading rules;
  private final boolean ordered;
  private final RunSizes sizes;
  private final Optional<NameForm> form;
  private final Optional<Recorded> before;
  private final Runs.Survey survey;

  /** The scan's tasks, as if there were no cells. */
  private @Nullable ScanStage uncut;

  private @Nullable ScanStage scan;
  private @Nullable List<byte[]> summaries;

  final Recorded recorded;
  final Numbering numbering;

  /**
   * Reads and numbers the names, as far as no earlier epoch has.
   *
   * @param before what the load has recorded, if it is complete
   */
  NameScan(
      Stages stages,
      String kind,
      Scan.Source files,
      LinkRules.Reading rules,
      MergeBuckets.Command command,
      SavedNames saved,
      Optional<Recorded> before)
      throws IOException {
    this.stages = stages;
    this.kind = kind;
    this.files = files;
    this.rules = rules;
    location = command.location();
    ordered = command.numbered();
    this.before = before;
    sizes = RunSizes.decide(stages);
    form = Optional.of(saved.form()).filter(_ -> !saved.blocks().isEmpty());
    // The heads would say nothing of saved names, and a list of numbered ones is in order.
    survey =
        form.isPresent() || ordered || sizes.oneMachine()
            ? Runs.Survey.NONE
            : stages.decide(
                "cells of " + kind,
                Stage.hash(0, commandFor(Runs.Survey.NONE)),
                Runs.Survey.class,
                this::pilot);
    recorded = before.isPresent() ? before.get() : readFirst(saved);
    if (recorded.savedNames != saved.fingerprint()) {
      throw Scan.changed(location);
    }
    long key = Stage.hash(kind.hashCode(), Wire.encode(Recorded.class, recorded));
    numbering =
        new Numbering(stages, Stage.hash(key, commandFor(survey)), this, sizes, command, saved);
  }

  /**
   * On a worker: defines the stage.
   *
   * @param numbered whether the parser gives {@link SortKeys#numbered} keys
   * @param parsers is told the form of the saved names, if there are any
   */
  static void define(
      StageRunner runner,
      String kind,
      boolean weighted,
      boolean numbered,
      BiFunction<Placement.Machine, Optional<NameForm>, Parser> parsers) {
    IdleChunks idle = new IdleChunks(weighted);
    BiFunction<byte[], Placement.Machine, Work> work =
        (command, machine) -> {
          Command given = Wire.decode(Command.class, command);
          RunSizes sizes = given.shape.sizes();
          Parser parser = parsers.apply(machine, given.saved);
          Function<Task, ScanStage.Reader> readers =
              task -> {
                Chunk chunk = idle.take(sizes.chunkBytes());
                ChunkWriter writer =
                    new ChunkWriter(chunk, task, given.shape, numbered, given.pilot);
                return new ScanStage.Reader() {
                  @Override
                  public SplitRead.Outcome read(SplitRead split) throws IOException {
                    try {
                      return parser.read(split, writer, task);
                    } catch (ChunkWriter.Enough _) {
                      return new SplitRead.Outcome(0, BadRecords.NONE, new byte[0]);
                    }
                  }

                  @Override
                  public byte[] finish() {
                    byte[] summary = writer.finish();
                    idle.giveBack(chunk);
                    return summary;
                  }
                };
              };
          return ScanStage.work(readers, given.pilot ? _ -> {} : parser::expect)
              .atMost(sizes.chunksOn(machine));
        };
    runner.define(kind, work);
    runner.define(SAMPLE + kind, work);
  }

  @Override
  public Stage stage() throws IOException {
    return listed().stage();
  }

  @Override
  public List<byte[]> summaries() throws IOException {
    return summaries == null ? read(listed()).summaries() : summaries;
  }

  @Override
  public Runs.Survey survey() {
    return survey;
  }

  /** Deletes these workers' runs, if this epoch has had to do with them. */
  void dropOn(int[] workers) {
    if (scan != null) {
      stages.dropOn(workers, scan.stage());
    }
  }

  private Recorded readFirst(SavedNames saved) throws IOException {
    ScanStage first = uncut().commanded(commandFor(survey));
    long key = Stage.hash(first.stage().identity(), saved.fingerprint());
    Recorded settled =
        stages.decide(
            "names",
            key,
            Recorded.class,
            () -> {
              ScanStage.Found found = read(first);
              ReadSummary summary =
                  found.reports().stream()
                      .filter(report -> report.length > 0)
                      .map(report -> Wire.decode(ReadSummary.class, report))
                      .reduce(ReadSummary.EMPTY, ReadSummary::with);
              ChosenColumns.requireSameOrder(summary.byPosition());
              summary.notes().forEach(stages::note);
              summaries = found.summaries();
              return new Recorded(
                  found.fingerprint(),
                  saved.fingerprint(),
                  found.badRecords(),
                  summary.ruleCounts());
            });
    scan = first.verifiedBy(settled.splits);
    return settled;
  }

  private ScanStage listed() throws IOException {
    if (scan == null) {
      scan = uncut().commanded(commandFor(survey));
    }
    return scan;
  }

  private ScanStage uncut() throws IOException {
    if (uncut == null) {
      byte[] command = commandFor(Runs.Survey.NONE);
      ScanStage splits =
          before.isPresent()
              ? ScanStage.again(stages, kind, command, files, before.get().splits, location)
              : ScanStage.first(stages, kind, command, files);
      uncut = FirstPass.before(stages, ordered ? splits : splits.scattered(), kind, rules);
    }
    return uncut;
  }

  private ScanStage.Found read(ScanStage splits) throws IOException {
    int cells = survey.cells().count();
    return cells > 1 ? splits.read(cells) : splits.read();
  }

  private Runs.Survey pilot() throws IOException {
    int wanted = sizes.cells(uncut().bytes(), stages.placement().workers());
    if (wanted == 1) {
      return Runs.Survey.NONE;
    }
    int heads = Math.min(Math.max(MIN_HEADS, sizes.threads()), uncut().scan().splits().size());
    int sampledBytes =
        Math.clamp(uncut().bytes() / BYTES_PER_SAMPLED_BYTE, MIN_SAMPLED_BYTES, MAX_SAMPLED_BYTES);
    var shape =
        new Runs.Shape(
            sizes,
            Runs.Survey.NONE,
            Math.ceilDiv(SAMPLES_PER_CELL * wanted, heads),
            sampledBytes / heads);
    Stage pilot =
        uncut()
            .sampled(
                SAMPLE + kind, Wire.encode(Command.class, new Command(shape, true, form)), heads);
    List<Runs.Summary> found =
        ScanStage.summariesOf(stages, pilot).stream()
            .map(summary -> Wire.decode(Runs.Summary.class, summary))
            .toList();
    return new Runs.Survey(
        Buckets.even(found.stream().flatMap(each -> each.samples().stream()).toList(), wanted),
        RunCoder.learn(found.stream().flatMap(each -> each.blocks().stream()).toList()).list);
  }

  private byte[] commandFor(Runs.Survey found) {
    return Wire.encode(Command.class, new Command(Runs.Shape.of(sizes, found), false, form));
  }
}
