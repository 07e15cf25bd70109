package tessera.graph.names;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.api.Keys;
import tessera.core.input.LocalFiles;
import tessera.core.input.Scan;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.core.stage.Work;
import tessera.core.step.TaskThread;
import tessera.formats.Storage;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.ReadSummary;
import tessera.graph.GraphInput;
import tessera.graph.input.ListedIds;
import tessera.graph.input.NameForm;
import tessera.graph.load.FileRows;
import tessera.graph.load.FirstPass;
import tessera.graph.load.GraphFiles;
import tessera.graph.load.RowSource;
import tessera.graph.load.RowStage;
import tessera.graph.ranges.Shares;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowOutput;
import tessera.graph.rows.RowWriter;
import tessera.graph.rows.RunMerger;
import tessera.graph.rows.StoredBlock;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * The stages that take files with text ids to rows of numbers.
 *
 * <pre>
 * read        each task turns some splits into sorted {@link Runs} of names, and rows of their positions
 * number      {@link MergeBuckets} gives every name its id
 * translate   the rows of several runs get those ids, and are merged. A run stays sorted, as the ids ascend
 * renumber    the same for a saved graph's rows, by what has shifted among its names
 * </pre>
 */
final class NamedRows {
  /** The ids of the runs that all threads are merging may take this fraction of the heap. */
  private static final int ID_HEAP_FRACTION = 8;

  private final GraphInput input;
  private final GraphFiles files;
  private final SharedFunction shifts;
  private final String read;
  private final String translate;
  private final String renumber;

  /**
   * @param whose ends the names of its stages, to tell them from another's in the same table
   */
  NamedRows(GraphInput input, GraphFiles files, LocalFiles localFiles, String whose) {
    this.input = input;
    this.files = files;
    shifts = new SharedFunction("matching saved names" + whose, localFiles);
    read = "reading names" + whose;
    translate = "numbering rows" + whose;
    renumber = "reading saved rows" + whose;
  }

  /** In the driver: numbers the names. */
  Numbered number(Stages stages, SavedNames saved, Optional<NameScan.Recorded> before)
      throws IOException {
    var command = new MergeBuckets.Command(input.location(), false);
    return new Numbered(
        new NameScan(
            stages,
            read,
            Scan.Source.watched(files.store(), this::splitText),
            input.edgeOptions().links().reading(),
            command,
            saved,
            before),
        saved);
  }

  /** On a worker. */
  void define(StageRunner runner, Function<Placement.Machine, RowOutput> outputs) {
    new FirstPass(input, files, /* textIds= */ true).define(runner, read);
    NameScan.define(
        runner,
        read,
        input.weighted(),
        false,
        (machine, saved) -> {
          boolean normal = saved.equals(Optional.of(NameForm.NORMAL));
          // Its pages are then spelt as they were written, and those of its changes in normal form.
          boolean mixed =
              saved.equals(Optional.of(NameForm.AS_WRITTEN))
                  && input.edgeOptions().links().reading().normalize();
          FirstPass first =
              normal ? normalizingPass() : new FirstPass(input, files, /* textIds= */ true);
          return new NameScan.Parser() {
            @Override
            public SplitRead.Outcome read(SplitRead split, ChunkWriter writer, Task task)
                throws IOException {
              ReadSummary summary =
                  GraphFiles.isRedirects(split.input())
                      ? first.checkRedirects(split.split())
                      : parse(split, first.readerOf(task, split, machine), writer, task.thread());
              if (mixed && GraphFiles.precedenceOf(split.input()) == StoredBlock.REMOVAL) {
                ReadSummary asWritten =
                    parse(split, files.reader().ofLists(), writer, task.thread());
                if (asWritten.checksum() != summary.checksum()) {
                  throw Scan.changed(split.split().location());
                }
              }
              return outcomeOf(summary);
            }

            @Override
            public void expect(SplitRead next) {
              files.expect(next);
            }
          };
        });
    runner.define(
        translate,
        (command, machine) ->
            translating(Wire.decode(long[].class, command), outputs.apply(machine), machine));
    shifts.define(runner);
    savedRows(0).define(runner, outputs);
  }

  private FirstPass normalizingPass() {
    GraphInput normal = input.normalizingIf(true);
    EdgeReader reader = Storage.links(files.store(), normal.edgeOptions());
    return new FirstPass(normal, GraphFiles.of(normal, reader, files.store()), /* textIds= */ true);
  }

  /** On a worker, until it is released: the id of each of a saved graph's numbers. */
  Optional<LongUnaryOperator> renumbering() {
    return shifts.find().map(shift -> number -> number + shift.at(number));
  }

  /** On a worker: frees what only a load needs. */
  void release() {
    shifts.release();
  }

  /** The rows of numbered names, in the driver. */
  final class Numbered implements RowSource {
    final NameScan names;
    private final SavedNames saved;

    private Numbered(NameScan names, SavedNames saved) {
      this.names = names;
      this.saved = saved;
    }

    @Override
    public Scanned scan(Stages stages) throws IOException {
      translateOnce(stages);
      Map<String, Long> counts = new TreeMap<>(names.recorded.ruleCounts().byName());
      counts.put("bad_records", names.recorded.badRecords());
      if (saved.blocks().isEmpty()) {
        RowStage rows = translated();
        List<double[]> speeds =
            Stream.of(names.stage(), names.numbering.buckets(), rows.stage())
                .map(stages::speeds)
                .toList();
        return new Scanned(List.of(rows), new byte[0], counts, Shares.mean(speeds));
      }
      Scanned old = renumbered(stages).scan(stages);
      return new Scanned(withTranslated(old.rows()), old.recorded(), counts, old.speeds());
    }

    @Override
    public List<RowStage> again(Stages stages, byte[] recorded) throws IOException {
      return withTranslated(
          saved.blocks().isEmpty() ? List.of() : renumbered(stages).again(stages, recorded));
    }

    /**
     * A run's rows are translated where they are, unless the task is stolen. So a death takes both
     * forms or neither, and the first is not worth its room.
     */
    private void translateOnce(Stages stages) throws IOException {
      Stage rows = translated().stage();
      stages.decide(
          "numbered rows",
          rows.identity(),
          Boolean.class,
          () -> {
            stages.require(rows);
            stages.drop(names.stage().side());
            return true;
          });
    }

    private List<RowStage> withTranslated(List<RowStage> others) throws IOException {
      return Stream.concat(Stream.of(translated()), others.stream()).toList();
    }

    /** A run's sites lie all over the order of the ids, so any run may feed any partition. */
    private RowStage translated() throws IOException {
      return new RowStage(names.numbering.forEachRun(translate, Stage::side), List.of());
    }

    private FileRows renumbered(Stages stages) throws IOException {
      distributeShifts(stages);
      return savedRows(names.numbering.buckets().version());
    }

    void distributeShifts(Stages stages) throws IOException {
      shifts.distribute(
          stages,
          names.numbering.buckets(),
          MergeBuckets.SHIFTS,
          names.numbering.firstIds(),
          saved.endOfNumbers());
    }
  }

  private FileRows savedRows(long numbering) {
    return new FileRows(
        renumber,
        input.alreadyRead(),
        files.edgesAlone(),
        numbering,
        (task, output) -> shifts.join(task, (rows, values) -> output.accept(shift(rows, values))));
  }

  private static RowBatch shift(RowBatch rows, int[] shifts) {
    for (int row = 0; row < rows.rows; row++) {
      rows.sources[row] += shifts[row];
    }
    for (int edge = 0, edges = rows.edges(); edge < edges; edge++) {
      rows.targets[edge] += shifts[rows.rows + edge];
    }
    return rows;
  }

  /** All files but a saved graph's, whose rows are read once its names have their ids. */
  private List<List<Split>> splitText(long splitBytes) throws IOException {
    List<List<Split>> inputs = files.split(splitBytes);
    return IntStream.range(0, inputs.size())
        .mapToObj(each -> GraphFiles.isSaved(each) ? List.<Split>of() : inputs.get(each))
        .toList();
  }

  private ReadSummary parse(
      SplitRead task, EdgeReader reader, ChunkWriter writer, TaskThread thread) throws IOException {
    Columns ofEdges = input.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS;
    Columns columns = GraphFiles.columnsOf(task.input(), ofEdges);
    int precedence = GraphFiles.precedenceOf(task.input());
    return reader.readText(
        columns == Columns.IDS
            ? new ListedIds(input, files.store()).withSyntax(task.split())
            : task.split(),
        columns,
        edges -> {
          thread.checkAborted();
          writer.add(edges, precedence);
        });
  }

  private static SplitRead.Outcome outcomeOf(ReadSummary summary) {
    return new SplitRead.Outcome(
        summary.checksum(),
        summary.badRecords(),
        Wire.encode(ReadSummary.class, summary.withoutBadRecords()));
  }

  private static Work translating(long[] firstIds, RowOutput output, Placement.Machine machine) {
    long maxIds = machine.heapBytes() / ID_HEAP_FRACTION / output.maxThreads() / Long.BYTES;
    Work work =
        new Work() {
          @Override
          public Optional<Keys> keysOf(int task, byte[] argument) {
            return Optional.of(MergeBuckets.numbersOf(task));
          }

          @Override
          public byte[] run(Task task) {
            RowWriter writer = output.writer(task);
            RunMerger merger = new RunMerger(output, writer, maxIds, task.thread());
            MergeBuckets.forEachRun(
                task, firstIds, (uses, ids) -> merger.add(StoredBlock.of(uses), ids));
            merger.flush();
            // Ranges then go to the workers in order, as the buckets did, so most names are spelt
            // locally.
            writer.finishScattered();
            return new byte[0];
          }
        };
    return work.atMost(output.maxThreads());
  }
}
