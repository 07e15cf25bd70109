package tessera.graph.load;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.core.input.BadRecords;
import tessera.core.input.Split;
import tessera.core.input.SplitRead;
import tessera.core.stage.ScanStage;
import tessera.core.stage.Stage;
import tessera.core.stage.StageRunner;
import tessera.core.stage.Stages;
import tessera.core.stage.Task;
import tessera.formats.edges.EdgeFiles;
import tessera.formats.edges.EdgeOptions;
import tessera.formats.edges.EdgeReader;
import tessera.formats.edges.FirstPassResults;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.Redirects;
import tessera.formats.expressions.Expression;
import tessera.formats.records.Printable;
import tessera.formats.records.RecordFiles;
import tessera.graph.GraphInput;
import tessera.graph.links.LatestRecords;
import tessera.graph.links.Sections;
import tessera.graph.links.VersionTypes;
import tessera.graph.rows.StoredBlock;
import tessera.internal.ByteSink;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * The stages that precede a graph's scan, if a rule needs to know the whole input. So a record that
 * is not the latest never becomes rows, and a name that redirects is never numbered.
 *
 * <pre>
 * note      the scan's splits give their records' versions, and the table's give its redirects
 *           the driver then binds the type of the versions
 * compare   each bucket of sources finds its superseded records
 * scan      reads each split with that {@link FirstPassResults}
 * </pre>
 *
 * An instance serves the scan's tasks in one step on one worker.
 */
public final class FirstPass {
  private static final String NOTE = "preparing for ";
  private static final String COMPARE = "finding the latest records for ";
  private static final int REDIRECTS = 0;
  private static final int MOST_BUCKETS = 512;

  private final EdgeOptions options;
  private final LinkRules.Reading rules;
  private final GraphFiles files;
  private final boolean textIds;

  /** The same as in the scan, so that both take the same records for bad. */
  private final EdgeReader.Columns columns;

  private volatile @Nullable Redirects redirects;

  public FirstPass(GraphInput input, GraphFiles files, boolean textIds) {
    options = input.edgeOptions();
    rules = options.links().reading();
    this.files = files;
    this.textIds = textIds;
    columns = input.weighted() ? EdgeReader.Columns.WEIGHTED_LINKS : EdgeReader.Columns.LINKS;
  }

  /** In the driver: has the scan of this kind read the stages that the rules need. */
  public static ScanStage before(
      Stages stages, ScanStage scan, String kind, LinkRules.Reading rules) throws IOException {
    if (rules.latestBy().isEmpty() && rules.redirects().isEmpty()) {
      return scan;
    }
    int buckets = Math.clamp(scan.stage().tasks(), 1, MOST_BUCKETS);
    Stage noted = scan.alongside(NOTE + kind, Wire.encode(Integer.class, buckets));
    if (rules.latestBy().isEmpty()) {
      return scan.reading(noted);
    }
    String column = rules.latestBy().get().columns().findFirst().orElseThrow();
    VersionTypes.Bound types =
        stages.decide(
            "types of versions",
            noted.identity(),
            VersionTypes.Bound.class,
            () -> VersionTypes.bind(column, ScanStage.summariesOf(stages, noted), stages::note));
    byte[] command = Wire.encode(VersionTypes.Bound.class, types);
    return scan.reading(noted).reading(Stage.of(COMPARE + kind, command, buckets).reading(noted));
  }

  /** On a worker: defines the stages before the scan of this kind. */
  public void define(StageRunner runner, String kind) {
    runner.define(
        NOTE + kind,
        (buckets, _) -> ScanStage.work(task -> noting(task, Wire.decode(Integer.class, buckets))));
    runner.define(
        COMPARE + kind,
        (bound, _) -> {
          VersionTypes.Bound types = Wire.decode(VersionTypes.Bound.class, bound);
          return task -> LatestRecords.compare(task, types::isText);
        });
  }

  /** How a task of the scan reads one of its splits. */
  public EdgeReader readerOf(Task task, SplitRead split, Placement.Machine machine) {
    if ((rules.latestBy().isEmpty() && rules.redirects().isEmpty())
        || GraphFiles.precedenceOf(split.input()) == StoredBlock.REMOVAL) {
      return files.reader();
    }
    long[] superseded =
        rules.latestBy().isEmpty()
            ? new long[0]
            : LatestRecords.supersededIn(task, 1, split.index());
    return reader(
        options,
        new FirstPassResults(
            superseded, rules.redirects().map(_ -> redirects(task, machine)), Optional.empty()));
  }

  /** The scan reads the table too, which settles its checksums and counts its bad records. */
  public ReadSummary checkRedirects(Split split) throws IOException {
    return readRedirects(split, _ -> {});
  }

  /** A task may not wait while it holds a lock, so the first ones each build the table. */
  @SuppressWarnings("ByteBufferBackingArray") // Sections wraps whole arrays.
  private Redirects redirects(Task task, Placement.Machine machine) {
    Redirects known = redirects;
    if (known != null) {
      return known;
    }
    Redirects table =
        new Redirects(
            machine.heapBytes() / 4 / machine.threads(),
            id ->
                textIds
                    ? Printable.of(id.toString())
                    : Long.toString(ByteBuffer.wrap(id.array()).getLong(id.offset())));
    Sections.read(
        task,
        task.read(0, REDIRECTS),
        id -> {
          int length = id.getInt();
          table.add(id.array(), id.position(), length);
          id.position(id.position() + length);
        });
    redirects = table.resolve();
    return table;
  }

  private ScanStage.Reader noting(Task task, int buckets) {
    Sections output = new Sections(task);
    VersionTypes types = new VersionTypes(rules.latestBy().orElse(null) instanceof Expression.Call);
    LatestRecords versions = new LatestRecords(output, buckets, types);
    EdgeReader reader =
        reader(options, new FirstPassResults(new long[0], Optional.empty(), Optional.of(versions)));
    return new ScanStage.Reader() {
      @Override
      public SplitRead.Outcome read(SplitRead split) throws IOException {
        if (GraphFiles.isRedirects(split.input())) {
          readRedirects(split.split(), pair -> output.add(REDIRECTS, pair));
        } else if (rules.latestBy().isPresent()
            && !GraphFiles.isSaved(split.input())
            && !GraphFiles.listsIds(split.input())) {
          versions.begin(split.input(), split.index());
          var _ =
              textIds
                  ? reader.readText(split.split(), columns, _ -> {})
                  : reader.read(split.split(), columns, (_, _, _, _) -> {});
          versions.end();
        }
        return new SplitRead.Outcome(0, BadRecords.NONE, new byte[0]);
      }

      @Override
      public byte[] finish() {
        output.flush();
        return types.summary();
      }
    };
  }

  private ReadSummary readRedirects(Split split, Consumer<ByteSink> pairs) throws IOException {
    EdgeReader reader = reader(options.ofRedirects(), FirstPassResults.NONE);
    ByteSink pair = new ByteSink(64);
    EdgeReader.TextSink ofText =
        edges -> {
          for (int i = 0; i < edges.count(); i++) {
            if (edges.hasTarget(i)) {
              pair.clear();
              pair.writeInt(edges.sourceEnds[i] - edges.sourceStarts[i]);
              pair.write(
                  edges.bytes(),
                  edges.sourceStarts[i],
                  edges.sourceEnds[i] - edges.sourceStarts[i]);
              pair.writeInt(edges.targetEnds[i] - edges.targetStarts[i]);
              pair.write(
                  edges.bytes(),
                  edges.targetStarts[i],
                  edges.targetEnds[i] - edges.targetStarts[i]);
              pairs.accept(pair);
            }
          }
        };
    EdgeReader.Sink ofNumbers =
        (sources, targets, _, count) -> {
          for (int i = 0; i < count; i++) {
            pair.clear();
            pair.writeInt(Long.BYTES);
            pair.writeLong(sources[i]);
            pair.writeInt(Long.BYTES);
            pair.writeLong(targets[i]);
            pairs.accept(pair);
          }
        };
    return (textIds
            ? reader.readText(split, EdgeReader.Columns.LINKS, ofText)
            : reader.read(split, EdgeReader.Columns.LINKS, ofNumbers))
        .ofIdsAlone();
  }

  private EdgeReader reader(EdgeOptions how, FirstPassResults firstPass) {
    return new EdgeFiles(new RecordFiles(files.store()), how, firstPass);
  }
}
