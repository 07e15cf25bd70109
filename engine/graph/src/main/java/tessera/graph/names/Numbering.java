package tessera.graph.names;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import tessera.core.stage.Stage;
import tessera.core.stage.Stages;
import tessera.graph.input.NameForm;
import tessera.graph.names.MergeBuckets.Batch;
import tessera.graph.names.MergeBuckets.Run;
import tessera.protocol.Wire;

/**
 * The driver's plan for numbering one set of names, in one epoch. An id is a key's position among
 * all keys, however the runs and the buckets were cut. So a plan that is lost with all its workers
 * is simply made anew.
 */
final class Numbering {
  /**
   * A stage whose results are {@link Runs}. The stage and its summaries are not asked for unless
   * work is to be done.
   */
  interface Source {
    Stage stage() throws IOException;

    /** Each task's, as it was encoded. */
    List<byte[]> summaries() throws IOException;

    /** What its runs were written with. */
    default Runs.Survey survey() {
      return Runs.Survey.NONE;
    }

    /** Whether the batches of {@link #forEachRun} must have the runs in their order. */
    default boolean isOrdered() {
      return false;
    }
  }

  /** A batch asks every worker for its ids, so there are only enough to even the threads out. */
  private static final int BATCHES_PER_THREAD = 4;

  private record Cut(long source, List<Batch> batches, Buckets buckets, long[] costs) {}

  private final Stages stages;
  private final Source source;
  private final MergeBuckets.Command command;
  private final SavedNames saved;
  private final RunSizes sizes;
  private final Cut cut;

  /** How many keys lie before each bucket, and then how many there are. */
  private final long[] keysBefore;

  /**
   * Numbers the names, unless an earlier epoch has.
   *
   * @param key a hash of all that the source's results depend on
   * @param saved further keys, which are sorted already
   */
  Numbering(
      Stages stages,
      long key,
      Source source,
      RunSizes sizes,
      MergeBuckets.Command command,
      SavedNames saved)
      throws IOException {
    this.stages = stages;
    this.source = source;
    this.command = command;
    this.saved = saved;
    this.sizes = sizes;
    long all = Stage.hash(Stage.hash(key, saved.fingerprint()), Wire.encode(RunSizes.class, sizes));
    cut = stages.decide("buckets", all, Cut.class, this::cut);
    keysBefore = stages.decide("sizes of buckets", all, long[].class, this::countKeys);
    stages.foresee(withoutInput().identifiedBy(cut.source).stored());
  }

  long keys() {
    return keysBefore[cut.buckets.count()];
  }

  /** No id in each bucket is less. */
  long[] firstIds() {
    return command.numbered()
        ? cut.buckets.lowers().stream().map(ByteString::of).mapToLong(SortKeys::numberOf).toArray()
        : Arrays.copyOf(keysBefore, cut.buckets.count());
  }

  /** That of {@link MergeBuckets}. */
  Stage buckets() throws IOException {
    return withoutInput()
        .withArguments(this::argumentOf)
        .withCosts(bucket -> cut.costs[bucket])
        .preferringCells(this::cellOf)
        .reading(source.stage())
        .stored();
  }

  /**
   * A stage whose tasks call {@link MergeBuckets#forEachRun}. Its inputs are the runs' uses and the
   * buckets. The batches depend on who held the runs, so another plan's results must not count.
   *
   * @param withUses gives the stage that has the uses, from that of the runs
   */
  Stage forEachRun(String kind, UnaryOperator<Stage> withUses) throws IOException {
    return Stage.of(kind, Wire.encode(long[].class, firstIds()), cut.batches.size())
        .identifiedBy(Stage.hash(0, Wire.encode(Cut.class, cut)))
        .withArguments(task -> Wire.encode(Batch.class, cut.batches.get(task)))
        .withCosts(task -> cut.batches.get(task).keys())
        .reading(withUses.apply(source.stage()), task -> cut.batches.get(task).tasks())
        .reading(buckets());
  }

  /** Has lost buckets merged again, and says where all are. If none is lost, no file is listed. */
  Dictionary.Layout locate(NameForm form) throws IOException {
    Stage buckets = withoutInput().identifiedBy(cut.source);
    if (Arrays.stream(stages.holders(buckets)).anyMatch(holder -> holder == Stages.NOBODY)) {
      stages.require(buckets());
    }

    return new Dictionary.Layout(
        buckets.identity(),
        cut.buckets,
        firstIds(),
        stages.holders(buckets),
        command.numbered(),
        form);
  }

  private Cut cut() throws IOException {
    List<Run> runs = new ArrayList<>();
    List<Buckets.Sample> samples = new ArrayList<>(saved.samples());
    List<byte[]> summaries = source.summaries();
    for (int task = 0; task < summaries.size(); task++) {
      Runs.Summary summary = Wire.decode(Runs.Summary.class, summaries.get(task));
      for (int run = 0; run < summary.keys().size(); run++) {
        runs.add(new Run(task, run, summary.keys().get(run)));
      }
      samples.addAll(summary.samples());
    }
    int wanted = sizes.buckets(new Batch(runs).keys() / Math.max(1, runs.size()));
    Buckets.Weighed cut =
        source.survey().cells().count() > 1
            ? source.survey().cells().refine(samples)
            : Buckets.cut(samples, wanted, runs.size());
    return new Cut(source.stage().version(), inBatches(runs), cut.buckets(), cut.keys());
  }

  /** The runs of a batch have one holder, whose batches are about equal. */
  private List<Batch> inBatches(List<Run> runs) throws IOException {
    int[] holders = stages.holders(source.stage());
    List<List<Run>> groups = new ArrayList<>();
    Map<Integer, List<Run>> open = new HashMap<>();
    for (Run run : runs) {
      if (!open.containsKey(holders[run.task()])) {
        if (source.isOrdered()) {
          open.clear();
        }
        groups.add(new ArrayList<>());
      }
      open.computeIfAbsent(holders[run.task()], _ -> groups.getLast()).add(run);
    }
    double keysEach = (new Batch(runs).keys() + 1.0) / BATCHES_PER_THREAD / sizes.threads();
    List<Batch> batches = new ArrayList<>();
    for (List<Run> group : groups) {
      long all = new Batch(group).keys() + 1;
      long count = Math.max(1, Math.round(all / keysEach));
      Map<Long, List<Run>> parts = new TreeMap<>();
      long before = 0;
      for (Run run : group) {
        parts
            .computeIfAbsent((before + run.keys() / 2) * count / all, _ -> new ArrayList<>())
            .add(run);
        before += run.keys();
      }
      parts.values().forEach(part -> batches.add(new Batch(part)));
    }
    return batches;
  }

  private long[] countKeys() throws IOException {
    long[] before = new long[cut.buckets.count() + 1];
    stages.forEachSummary(
        buckets(),
        (keys, bucket) -> before[bucket + 1] = before[bucket] + Wire.decode(Long.class, keys));
    return before;
  }

  private Stage withoutInput() {
    var plan =
        new MergeBuckets.Plan(command, cut.batches, sizes.oneMachine(), source.survey().words());
    return Stage.of(
            MergeBuckets.KIND, Wire.encode(MergeBuckets.Plan.class, plan), cut.buckets.count())
        .identifiedBy(Stage.hash(saved.fingerprint(), Wire.encode(Buckets.class, cut.buckets)));
  }

  private byte[] argumentOf(int bucket) {
    KeyRange range = cut.buckets.range(bucket);
    Optional<Integer> whole =
        Optional.of(cellOf(bucket))
            .filter(
                cell ->
                    source.survey().cells().count() > 1
                        && source.survey().cells().range(cell).isSameAs(range));
    return Wire.encode(
        MergeBuckets.Argument.class,
        new MergeBuckets.Argument(range, whole, saved.overlapping(range)));
  }

  private int cellOf(int bucket) {
    return source.survey().cells().of(cut.buckets.lowers().get(bucket));
  }
}
