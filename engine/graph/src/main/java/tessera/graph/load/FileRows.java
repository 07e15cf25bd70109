package tessera.graph.load;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.core.input.Scan;
import tessera.core.input.ScanProgress;
import tessera.core.input.ScanStep;
import tessera.core.step.Step;
import tessera.core.step.Steps;
import tessera.core.step.TaskThread;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.EdgeReader.Columns;
import tessera.formats.edges.ReadSummary;
import tessera.graph.GraphInput;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowStore;
import tessera.graph.saved.SavedGraph;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * The rows in files whose ids are numbers: one scan, in which each split has a writer of its own.
 */
public final class FileRows implements RowSource {
  /** What was in a split. */
  private record Found(RowStore.Extent extent, ReadSummary summary) {}

  /** Enough to tell which splits a lost partition came from, and that they are unchanged. */
  record Recorded(Scan.Fingerprint fingerprint, List<RowStore.Extent> extents) {}

  // A step's command is one of these, or else the attempt of a scan that resumes.
  private static final byte[] READ = {};
  private static final byte[] SURVEY = {0};

  private static final Consumer<RowBatch> SAME_IDS = _ -> {};

  private final GraphInput input;
  private final GraphFiles files;
  private final Consumer<RowBatch> renumber;

  public FileRows(GraphInput input, GraphFiles files) {
    this(input, files, SAME_IDS);
  }

  /** {@code renumber} may change each batch of a saved graph's rows, but must keep their order. */
  public FileRows(GraphInput input, GraphFiles files, Consumer<RowBatch> renumber) {
    this.renumber = renumber;
    this.input = input;
    this.files = files;
  }

  /** Other ids may differ from one attempt to the next. */
  @Override
  public boolean resumes() {
    return renumber == SAME_IDS;
  }

  @Override
  public Scanned scan(Steps steps) throws IOException {
    Scan scan = resumes() ? Scan.resume(files, steps, SURVEY) : Scan.list(files, steps.placement());
    Scan.Result read = scan.read(steps, resumes() ? scan.attempt() : READ);
    List<Found> found =
        read.splits().stream().map(split -> Wire.decode(Found.class, split.report())).toList();
    ReadSummary ofSaved = files.saved().map(SavedGraph::summary).orElse(ReadSummary.EMPTY);
    ReadSummary summary = found.stream().map(Found::summary).reduce(ofSaved, ReadSummary::with);
    summary.check();
    summary.notes().forEach(steps::note);
    Recorded recorded =
        new Recorded(scan.fingerprint(), found.stream().map(Found::extent).toList());
    Map<String, Long> counts = new TreeMap<>(summary.counts());
    counts.put("bad_records", scan.badRecords().count());
    return new Scanned(
        Wire.encode(Recorded.class, recorded), recorded.fingerprint.files(), counts, read.speeds());
  }

  @Override
  public void rescan(Steps steps, byte[] recorded, Predicate<RowStore.Extent> wanted)
      throws IOException {
    Recorded first = Wire.decode(Recorded.class, recorded);
    Scan scan =
        Scan.listAgain(files, first.fingerprint, input.location(), files.store().goesByChecksums());
    int[] splits =
        IntStream.range(0, first.extents.size())
            .filter(split -> scan.mustReadAll() || wanted.test(first.extents.get(split)))
            .toArray();
    scan.read(steps, READ, splits);
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own, RowStore store) {
    if (Arrays.equals(common, SURVEY)) {
      return store.progress().survey(worker);
    }
    boolean resumed = !Arrays.equals(common, READ);
    if (resumed && !store.progress().continueWith(common, worker)) {
      store.clear();
    }
    return new ScanStep(worker, own, resumed ? store.progress() : new ScanProgress()) {
      @Override
      protected int maxThreads() {
        return store.maxThreads();
      }

      @Override
      protected Outcome read(Task task, TaskThread thread) throws IOException {
        RowStore.Writer writer = store.writer(GraphFiles.precedenceOf(task.input()), thread);
        ReadSummary summary = FileRows.this.read(task, writer);
        byte[] report =
            Wire.encode(Found.class, new Found(writer.finish(), summary.withoutBadRecords()));
        return new Outcome(summary.checksum(), summary.badRecords(), report);
      }
    };
  }

  /** A graph is saved with every link that a job without weights would keep. */
  private void requireUsableWeights(RowBatch saved) {
    if (!input.weighted() || input.edgeOptions().savesWeights()) {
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

  private ReadSummary read(ScanStep.Task task, RowStore.Writer rows) throws IOException {
    if (GraphFiles.isSaved(task.input())) {
      // Its checksum is its version, which is part of the scan's fingerprint.
      Consumer<RowBatch> check = this::requireUsableWeights;
      SavedGraph.read(
          task.split(),
          files.store(),
          input.weighted(),
          check.andThen(renumber).andThen(rows::addRows));
      return ReadSummary.EMPTY;
    } else if (GraphFiles.listsIds(task.input())) {
      return files
          .reader()
          .read(task.split(), Columns.IDS, (ids, _, _, count) -> rows.addVertices(ids, count));
    }
    return files
        .reader()
        .read(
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
