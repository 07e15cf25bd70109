package tessera.graph.names;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.core.input.Scan;
import tessera.core.input.SplitRead;
import tessera.core.stage.ScanStage;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.RuleCounts;
import tessera.formats.records.ChosenColumns;
import tessera.graph.input.NameForm;
import tessera.graph.load.FirstPass;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** The driver's side of the stage that reads names from files into {@link Runs}, in one epoch. */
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
  private record Command(RunSizes sizes, Optional<NameForm> saved) {}

  private final Stages stages;
  private final String kind;
  private final Scan.Source files;
  private final String location;
  private final LinkRules.Reading rules;
  private final byte[] scanCommand;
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
    RunSizes sizes = RunSizes.decide(stages);
    Optional<NameForm> form = Optional.of(saved.form()).filter(_ -> !saved.blocks().isEmpty());
    scanCommand = Wire.encode(Command.class, new Command(sizes, form));
    recorded = before.isPresent() ? before.get() : readFirst(saved);
    if (recorded.savedNames != saved.fingerprint()) {
      throw Scan.changed(location);
    }
    long key = Stage.hash(kind.hashCode(), Wire.encode(Recorded.class, recorded));
    numbering = new Numbering(stages, key, this, sizes, command, saved);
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
    runner.define(
        kind,
        (command, machine) -> {
          Command given = Wire.decode(Command.class, command);
          RunSizes sizes = given.sizes;
          Parser parser = parsers.apply(machine, given.saved);
          Queue<Chunk> idle = new ConcurrentLinkedQueue<>();
          Function<Task, ScanStage.Reader> readers =
              task -> {
                Chunk chunk =
                    Objects.requireNonNullElseGet(
                        idle.poll(), () -> new Chunk(sizes.chunkBytes(), weighted));
                ChunkWriter writer = new ChunkWriter(chunk, task, sizes, numbered);
                return new ScanStage.Reader() {
                  @Override
                  public SplitRead.Outcome read(SplitRead split) throws IOException {
                    return parser.read(split, writer, task);
                  }

                  @Override
                  public byte[] finish() {
                    byte[] summary = writer.finish();
                    idle.add(chunk);
                    return summary;
                  }
                };
              };
          return ScanStage.work(readers, parser::expect).atMost(sizes.chunksOn(machine));
        });
  }

  @Override
  public Stage stage() throws IOException {
    return listed().stage();
  }

  @Override
  public List<byte[]> summaries() throws IOException {
    return summaries == null ? listed().read().summaries() : summaries;
  }

  /** Deletes these workers' runs, if this epoch has had to do with them. */
  void dropOn(int[] workers) {
    if (scan != null) {
      stages.dropOn(workers, scan.stage());
    }
  }

  private Recorded readFirst(SavedNames saved) throws IOException {
    ScanStage first =
        FirstPass.before(stages, ScanStage.first(stages, kind, scanCommand, files), kind, rules);
    long key = Stage.hash(first.stage().identity(), saved.fingerprint());
    Recorded settled =
        stages.decide(
            "names",
            key,
            Recorded.class,
            () -> {
              ScanStage.Found found = first.read();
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
      scan = ScanStage.again(stages, kind, scanCommand, files, recorded.splits, location);
      scan = FirstPass.before(stages, scan, kind, rules);
    }
    return scan;
  }
}
