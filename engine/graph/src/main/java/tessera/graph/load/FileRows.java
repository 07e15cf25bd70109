package tessera.graph.load;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.api.BadInputException;
import tessera.api.Kept;
import tessera.core.input.Scan;
import tessera.core.input.SplitRead;
import tessera.core.stage.ScanStage;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.ReadSummary;
import tessera.graph.GraphInput;
import tessera.graph.rows.Extent;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowOutput;
import tessera.graph.rows.RowSink;
import tessera.graph.rows.RowWriter;
import tessera.graph.saved.SavedGraph;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/** The rows in files whose ids are numbers: one stage, whose tasks each read some splits. */
public final class FileRows implements RowSource {
  /** Enough to tell which tasks a lost partition came from, and that their splits are unchanged. */
  record Recorded(Scan.Fingerprint fingerprint, List<Extent> extents) {}

  /** What the first read of all splits settles. */
  private record Settled(Recorded recorded, Map<String, Long> counts) {}

  private static final String WHOLE_INPUT = "reading input";

  private final String kind;
  private final GraphInput input;
  private final GraphFiles files;
  private final long numbering;
  private final LinkRules.Reading rules;
  private final BiFunction<Task, Consumer<RowBatch>, RowSink> renumber;

  public FileRows(GraphInput input, GraphFiles files) {
    this(WHOLE_INPUT, input, files, 0, (_, output) -> output::accept);
  }

  /**
   * @param kind that of its stage For a graph whose saved rows get other ids.
   * @param numbering in the driver, a hash of how workers renumber
   * @param renumber passes a task's rows of a saved graph on, with other ids in the same order
   */
  public FileRows(
      String kind,
      GraphInput input,
      GraphFiles files,
      long numbering,
      BiFunction<Task, Consumer<RowBatch>, RowSink> renumber) {
    this.kind = kind;
    this.input = input;
    this.files = files;
    this.numbering = numbering;
    rules = input.edgeOptions().links().reading();
    this.renumber = renumber;
  }

  @Override
  public Scanned scan(Stages stages) throws IOException {
    files.subgraph().distribute(stages);
    ScanStage listed = ScanStage.first(stages, kind, command(), files);
    if (kind.equals(WHOLE_INPUT)
        && input.use() == GraphInput.Use.SEND_ALONG
        && input.kept().equals(Kept.NONE)) {
      stages.isLight(listed.bytes());
    }
    ScanStage scan = FirstPass.before(stages, listed, kind, rules);
    Settled settled =
        stages.decide("rows", scan.stage().identity(), Settled.class, () -> settle(scan, stages));
    Stage stage = scan.verifiedBy(settled.recorded.fingerprint).stage();
    return new Scanned(
        List.of(new RowStage(stage, settled.recorded.extents)),
        Wire.encode(Recorded.class, settled.recorded),
        settled.counts,
        stages.speeds(stage));
  }

  @Override
  public List<RowStage> again(Stages stages, byte[] recorded) throws IOException {
    files.subgraph().distribute(stages);
    Recorded first = Wire.decode(Recorded.class, recorded);
    Scan scan = Scan.listAgain(files, first.fingerprint, input.location());
    Stage stage =
        FirstPass.before(
                stages,
                ScanStage.again(stages, kind, command(), scan, first.fingerprint),
                kind,
                rules)
            .stage();
    return List.of(new RowStage(stage, first.extents));
  }

  @Override
  public void define(StageRunner runner, Function<Placement.Machine, RowOutput> outputs) {
    new FirstPass(input, files, /* textIds= */ false).define(runner, kind);
    runner.define(
        kind,
        (_, machine) -> {
          RowOutput output = outputs.apply(machine);
          FirstPass first = new FirstPass(input, files, /* textIds= */ false);
          return ScanStage.work(
                  task ->
                      readerInto(
                          task,
                          output.writer(task),
                          first,
                          split -> first.readerOf(task, split, machine)),
                  files::expect)
              .atMost(output.maxThreads());
        });
  }

  private byte[] command() {
    return Wire.encode(Long.class, numbering);
  }

  private Settled settle(ScanStage scan, Stages stages) throws IOException {
    ScanStage.Found found = scan.read();
    ReadSummary summary =
        found.reports().stream()
            .map(report -> Wire.decode(ReadSummary.class, report))
            .reduce(
                files.saved().map(SavedGraph::summary).orElse(ReadSummary.EMPTY),
                ReadSummary::with);
    summary.check();
    summary.notes().forEach(stages::note);
    Map<String, Long> counts = new TreeMap<>(summary.counts());
    counts.put("bad_records", found.badRecords());
    List<Extent> extents =
        found.summaries().stream().map(each -> Wire.decode(Extent.class, each)).toList();
    return new Settled(new Recorded(found.fingerprint(), extents), counts);
  }

  private ScanStage.Reader readerInto(
      Task task, RowWriter writer, FirstPass first, Function<SplitRead, EdgeReader> readers) {
    RowSink saved = files.subgraph().filter(renumber.apply(task, writer::addRows));
    return new ScanStage.Reader() {
      @Override
      public SplitRead.Outcome read(SplitRead split) throws IOException {
        writer.precedence(GraphFiles.precedenceOf(split.input()));
        ReadSummary summary =
            GraphFiles.isRedirects(split.input())
                ? first.checkRedirects(split.split())
                : FileRows.this.read(split, readers.apply(split), writer, saved);
        byte[] report = Wire.encode(ReadSummary.class, summary.withoutBadRecords());
        return new SplitRead.Outcome(summary.checksum(), summary.badRecords(), report);
      }

      @Override
      public byte[] finish() {
        saved.finish();
        return Wire.encode(Extent.class, writer.finish());
      }
    };
  }

  /** A graph is saved with every link that a job without weights would keep. */
  private void requireUsableWeights(RowBatch saved) {
    if (!input.weighted()
        || input.edgeOptions().savesWeights()
        || input.edgeOptions().links().shaping().unitWeights()) {
      return;
    }
    for (int edge = 0; edge < saved.edges(); edge++) {
      if (saved.weights[edge] < 0) {
        throw new BadInputException(
            input.location()
                + ": this saved graph has weights that are negative or are not numbers; run this job on the original files, where --max-bad-records can skip those");
      }
    }
  }

  private ReadSummary read(SplitRead task, EdgeReader reader, RowWriter rows, RowSink saved)
      throws IOException {
    if (GraphFiles.isSaved(task.input())) {
      // Its checksum is its version, which is part of the scan's fingerprint.
      Consumer<RowBatch> check = this::requireUsableWeights;
      SavedGraph.read(task.split(), files.store(), input.weighted(), check.andThen(saved::add));
      return ReadSummary.EMPTY;
    } else if (GraphFiles.listsIds(task.input())) {
      return reader.read(
          task.split(), Columns.IDS, (ids, _, _, count) -> rows.addVertices(ids, count));
    }
    return reader.read(
        task.split(),
        input.weighted() ? Columns.WEIGHTED_LINKS : Columns.LINKS,
        new EdgeReader.Sink() {
          @Override
          public void accept(long[] sources, long[] targets, double[] weights, int count) {
            rows.addEdges(sources, targets, weights, count);
          }

          @Override
          public void acceptVertices(long[] ids, int count) {
            rows.addVertices(ids, count);
          }
        });
  }
}
