package tessera.graph.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Row;
import tessera.core.input.MemoryCheck;
import tessera.core.input.Scan;
import tessera.core.stage.Stage;
import tessera.core.stage.Stages;
import tessera.core.step.InputTable;
import tessera.core.step.Steps;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.ReadSummary;
import tessera.formats.edges.RuleCounts;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.build.Inventory;
import tessera.graph.build.KeyExchange;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.ranges.RangePartitioner;
import tessera.graph.ranges.RowSummary;
import tessera.graph.ranges.Shares;
import tessera.protocol.Placement;
import tessera.protocol.Since;
import tessera.protocol.Wire;

/**
 * Directs the loading of a graph. Every epoch runs this from the top, and finds done whatever the
 * workers still hold. A recovery is the same load with most of it present.
 *
 * <pre>
 * tasks, on any worker    the {@link RowSource}'s stages write rows
 *                         samples of them are summarised, and the ranges of ids are decided
 * tasks, on the owners    each partition gathers and merges its rows
 * steps, on the owners    the layout is drafted, keys are exchanged, and replies complete it
 * </pre>
 *
 * <p>A partition's rows stay on its owner, and go to the job's store. Any later owner starts from
 * them.
 *
 * <p>{@link PartitionStages} has the tasks, and {@link GraphTable#step} shows which class carries
 * out each {@link Command}.
 *
 * <p>An undirected graph's reverse edges are added while reading. But if it has changes, they must
 * be the reverses of what the changes leave, so its partitions are built twice. So are those of a
 * graph whose links are shaped, as by {@code --distinct}.
 */
final class Loader {
  /** What users are told of the steps that follow the tasks. */
  static final String LAYING_OUT = "laying out edges";

  // The sections of a load that are not tasks.
  private static final int DRAFTING = 0;
  private static final int EXCHANGING = 1;

  /** The name, among a load's counts, of the number of vertices. */
  private static final String VERTICES = "vertices";

  /** The name of the number of edges, which counts a line twice if the graph is undirected. */
  private static final String EDGES = "edges";

  /**
   * A worker's own vertices should take no more of its room, which it needs for others' as well.
   */
  private static final double OWN_ROOM = 0.75;

  /** With room for this many even shares of the vertices each, a rough count of them will do. */
  private static final double AMPLE_SHARES = 2.5;

  /** The count of vertices is from a sample, and includes those that changes remove. */
  private static final double ESTIMATE_ERROR = 0.1;

  /** A vertex's id, degree and entry in the directory, while its partition is numbered. */
  private static final int NUMBERING_BYTES = 20;

  /**
   * What is recorded of a load, so that it can be repeated. It is not the layout of the edges.
   *
   * @param hasWeights whether weights are wanted, and any is not 1
   * @param source what the {@link RowSource} recorded
   * @param beforeReversing the ranges under which changes were applied, if they are not the same
   */
  record Layout(
      Partitioning partitioning,
      boolean hasWeights,
      byte[] source,
      @Since(9) Optional<Partitioning> beforeReversing) {}

  /** {@code hasWeights} counts rows that changes replace. */
  private record Plan(RangePartitioner.Cut cut, boolean hasWeights) {}

  /** Gives the stages of rows, which may mean listing the input. */
  @FunctionalInterface
  private interface Rows {
    List<RowStage> get() throws IOException;
  }

  private final GraphInput input;
  private final RowSource source;
  private final Steps steps;
  private final Placement placement;
  private final Graph.Reservation reservation;
  private final long tableBytesPerVertex;
  private final Stages stages;

  /** Those that the last partitions are built from, if this epoch has needed to know. */
  private List<RowStage> finalRows = List.of();

  Loader(
      Graph.Reservation reservation,
      GraphInput input,
      RowSource source,
      Steps steps,
      Stages stages,
      long tableBytesPerVertex) {
    this.stages = stages;
    this.tableBytesPerVertex = tableBytesPerVertex;
    this.reservation = reservation;
    this.input = input;
    this.source = source;
    this.steps = steps;
    placement = steps.placement();
  }

  InputTable.Loaded load(Optional<Partitioning> fixedRanges) throws IOException {

    RowSource.Scanned scanned = source.scan(stages);
    double[] speeds = Shares.trusted(scanned.speeds());
    List<RowStage> rows = scanned.rows();
    Optional<Partitioning> beforeReversing = Optional.empty();
    RuleCounts shaped = RuleCounts.NONE;
    if (buildsTwice(input)) {
      beforeReversing = Optional.of(plan(rows, speeds, false).cut.partitioning());
      rows = shaped(rows, beforeReversing.get());
      shaped = countShaped(rows.getFirst().stage());
      if (input.changes().removed().isPresent()) {
        RowStage.noteUnmatchedRemovals(
            stages, unshaped(scanned.rows(), beforeReversing.get()), () -> {});
      }
    }
    Plan plan = plan(rows, speeds, true);
    RangePartitioner.Cut cut = fixedRanges.map(plan.cut::withRangesOf).orElse(plan.cut);
    Partitioning partitioning = cut.partitioning();
    finalRows = rows;
    Stage built = built(partitioning);
    stages.use(built);
    if (input.changes().removed().isPresent() && !buildsTwice(input)) {
      RowStage.noteUnmatchedRemovals(stages, built, () -> stages.place(built, placement::ownerOf));
    }
    // Weighted sums are rounded differently, so weights that changes have replaced must not count.
    boolean hasWeights =
        plan.hasWeights && (input.changes().locations().isEmpty() || hasWeights(built));
    Layout layout = new Layout(partitioning, hasWeights, scanned.recorded(), beforeReversing);

    Inventory complete = finish(layout, scanned.counts(), () -> finalRows);
    Map<String, Long> counts = countsOf(complete);
    stages.dropUnused();
    if (counts.getOrDefault(VERTICES, 0L) == 0) {
      throw noLinks();
    }
    counts.putAll(scanned.counts());
    counts.putAll(shaped.byName());
    return new InputTable.Loaded(counts, Wire.encode(Layout.class, layout), complete.sizes());
  }

  /** Brings back what was lost of a recorded load. The input is listed only if rows are lacking. */
  InputTable.Loaded reload(InputTable.Loaded recorded) throws IOException {
    Layout layout = Wire.decode(Layout.class, recorded.layout());
    return repeat(
        recorded,
        () -> {
          List<RowStage> rows = source.again(stages, layout.source);
          return buildsTwice(input)
              ? shaped(rows, layout.beforeReversing.orElse(layout.partitioning))
              : rows;
        });
  }

  /** The same for another job's load, whose files every worker can read. */
  InputTable.Loaded adopt(InputTable.Loaded built) throws IOException {
    return repeat(built, List::of);
  }

  private InputTable.Loaded repeat(InputTable.Loaded recorded, Rows rows) throws IOException {
    Inventory complete =
        finish(Wire.decode(Layout.class, recorded.layout()), recorded.counts(), rows);
    if (!recorded.counts().entrySet().containsAll(countsOf(complete).entrySet())) {
      throw Scan.changed(input.location());
    }
    return recorded;
  }

  /** Whether the layout holds no edges, so that kernels may read the rows. */
  static boolean keepsRows(GraphInput input) {
    return !input.use().sendsAlong() && !input.use().follows();
  }

  /** Whether built partitions are shaped, or given their reverse edges, and then built again. */
  static boolean buildsTwice(GraphInput input) {
    return (input.undirected() && !input.changes().locations().isEmpty())
        || !input.edgeOptions().links().shaping().equals(LinkRules.Shaping.NONE);
  }

  /**
   * Refuses a job whose tables on about so many vertices cannot fit, before anything is built. If
   * they might not fit in uneven shares, returns how many vertices each worker should have at most.
   *
   * <p>A reduced heap refuses nothing here. It is left to the executor's own check, since only its
   * worker can give the whole heap back.
   */
  private Optional<double[]> checkMemory(RowSummary rows) {
    long vertices = rows.vertices();
    // What a vertex's id takes beyond the one byte of a dense one, and what following edges adds.
    int gapBytes =
        Bits.toHold(Long.divideUnsigned(rows.most() - rows.least(), Math.max(1, vertices)))
            / Byte.SIZE;
    // A load numbers one partition's vertices at a time, before there are any tables.
    long numberingBytes =
        (long) NUMBERING_BYTES
            * Math.min(placement.workers(), placement.partitions())
            / placement.partitions();
    long bytesPerVertex =
        Math.max(tableBytesPerVertex + reservation.bytesPerVertex(), numberingBytes)
            + gapBytes
            + (input.use().follows() ? 2 * Integer.BYTES : 0)
            + (rows.hasWeights() ? Double.BYTES : 0);
    long bytes =
        MemoryCheck.bytesFor(vertices, bytesPerVertex) + reservation.bytesPerEdge() * rows.edges();
    int[] partitions = placement.partitionCounts();
    double[] maxVertices = new double[placement.workers()];
    boolean tight = false;
    Placement whole = placement.withWholeHeaps();
    for (int worker = 0; worker < maxVertices.length; worker++) {
      double share = (double) partitions[worker] / placement.partitions();
      MemoryCheck.require(whole, worker, (long) (share * bytes), ESTIMATE_ERROR);
      double room = roomOf(share * bytes > roomOf(placement, worker) ? whole : placement, worker);
      maxVertices[worker] = OWN_ROOM * room / MemoryCheck.bytesFor(1, bytesPerVertex);
      // Vertices without edges cost little work, so one worker could be given nearly all.
      tight |= placement.workers() > 1 && vertices > maxVertices[worker];
    }
    return tight ? Optional.of(maxVertices) : Optional.empty();
  }

  private static double roomOf(Placement heaps, int worker) {
    return MemoryCheck.room(heaps.machines().get(worker).heapBytes(), heaps.workers());
  }

  private RowSummary.Detail detailFor(long vertices, double[] maxVertices) {
    int[] partitions = placement.partitionCounts();
    double perPartition = (double) vertices / placement.partitions();
    boolean ample =
        IntStream.range(0, partitions.length)
            .allMatch(each -> AMPLE_SHARES * partitions[each] * perPartition <= maxVertices[each]);
    return ample
        ? RowSummary.Detail.toFindSkew(vertices)
        : RowSummary.Detail.toDivide(vertices, placement.workers());
  }

  /**
   * Cuts the ranges once for these rows and this number of partitions.
   *
   * @param last whether tables will be made on them
   */
  private Plan plan(List<RowStage> rows, double[] speeds, boolean last) throws IOException {
    long version = rows.stream().mapToLong(each -> each.stage().version()).reduce(0, Stage::hash);
    return stages.decide(
        "ranges",
        Stage.hash(version, placement.partitions()),
        Plan.class,
        () -> {
          List<int[]> writers = writersOf(rows, speeds);
          RowSummary summary = summarise(rows, writers, RowSummary.Detail.COUNT);
          Optional<double[]> maxVertices = last ? checkMemory(summary) : Optional.empty();
          if (maxVertices.isPresent()) {
            RowSummary.Detail detail = detailFor(summary.vertices(), maxVertices.get());
            summary =
                summary
                    .ifDense(placement.workers())
                    .orElseGet(() -> summarise(rows, writers, detail));
          }
          Optional<RowSource.Names> names = last ? source.names() : Optional.empty();
          if (names.isPresent()) {
            summary =
                summary.orElseNear(names.get().firstIds(), writersOf(names.get().stage(), speeds));
          }
          return new Plan(
              RangePartitioner.cut(summary, placement, speeds, version, maxVertices),
              summary.hasWeights());
        });
  }

  /**
   * For whom each task's rows count, so that few must move. Which tasks are stolen differs from run
   * to run. So it is for whoever was meant to write them, unless a slow worker or a fault has put
   * many elsewhere.
   */
  private List<int[]> writersOf(List<RowStage> rows, double[] speeds) {
    stages.require(rows.stream().map(RowStage::stage).toArray(Stage[]::new));
    return rows.stream().map(each -> writersOf(each.stage(), speeds)).toList();
  }

  private int[] writersOf(Stage stage, double[] speeds) {
    boolean asPlanned = !stages.isResumed() && Arrays.stream(speeds).allMatch(speed -> speed == 1);
    return asPlanned ? stages.plannedWorkers(stage) : stages.holders(stage);
  }

  private RowSummary summarise(List<RowStage> rows, List<int[]> writers, RowSummary.Detail detail) {
    Stage samples = PartitionStages.sample(rows, writers, placement, detail);
    // Tasks that wrote the same rows may have divided them otherwise in an earlier epoch.
    stages.drop(samples);
    List<RowSummary> parts = new ArrayList<>();
    long[] sampled = {0};
    stages.forEachSummary(
        samples,
        (bytes, _) -> {
          parts.add(Wire.decode(RowSummary.class, bytes));
          sampled[0] += parts.getLast().vertexSample().length;
          if (sampled[0] > 2L * detail.maxVertices()) {
            RowSummary joined = RowSummary.join(parts, detail);
            parts.clear();
            parts.add(joined);
            sampled[0] = 0;
          }
        });
    RowSummary all = RowSummary.join(parts, detail);
    if (all.isEmpty()) {
      throw noLinks();
    }
    return all;
  }

  private BadInputException noLinks() {
    return new BadInputException(input.location() + ": holds no links");
  }

  private List<RowStage> shaped(List<RowStage> rows, Partitioning partitioning) throws IOException {
    long hosts =
        input.edgeOptions().links().shaping().internalWeight() == 1
            ? 0
            : source.distributeHosts(stages);
    return List.of(PartitionStages.shape(unshaped(rows, partitioning), hosts, placement));
  }

  private Stage unshaped(List<RowStage> rows, Partitioning partitioning) {
    return PartitionStages.build(rows, partitioning, placement.partitions())
        .stored()
        .preferring(placement::ownerOf);
  }

  private RuleCounts countShaped(Stage shaped) throws IOException {
    return stages.decide(
        "shaped links",
        shaped.identity(),
        RuleCounts.class,
        () -> {
          RuleCounts counts =
              stages.summaries(shaped).stream()
                  .map(each -> Wire.decode(RuleCounts.class, each))
                  .reduce(RuleCounts.NONE, RuleCounts::with);
          counts.notes().forEach(stages::note);
          return counts;
        });
  }

  private boolean hasWeights(Stage built) throws IOException {
    return stages.decide(
        "weights",
        built.identity(),
        Boolean.class,
        () -> {
          stages.place(built, placement::ownerOf);
          return stages.summaries(PartitionStages.weigh(built)).stream()
              .anyMatch(found -> Wire.decode(Boolean.class, found));
        });
  }

  private Stage built(Partitioning partitioning) {
    return PartitionStages.build(finalRows, partitioning, placement.partitions()).stored();
  }

  /** Gives the owners all that they lack. */
  private Inventory finish(Layout layout, Map<String, Long> counts, Rows rows) throws IOException {
    Command survey =
        new Command.Survey(
            layout.partitioning,
            layout.hasWeights,
            ReadSummary.idTypeIn(counts),
            stageOfRows(layout));
    Inventory held = run(survey);
    steps.progressed(held.progress());
    double heldShare = 1 - (double) held.missing().length / placement.partitions();
    if (!held.isComplete()) {
      steps.onOwners(/* preparable= */ true);
      if (held.missing().length > 0) {
        finalRows = rows.get();
        fetch(held.missing(), layout.partitioning);
      }
      steps.doing(LAYING_OUT);
      beginning(DRAFTING, layout.partitioning, heldShare);
      held = run(new Command.Draft(stageOfRows(layout)));
    }
    if (!held.isComplete()) {
      steps.onOwners(/* preparable= */ false);
      // Every worker takes part in the next exchange, so an interrupted one counts as lost.
      beginning(EXCHANGING, layout.partitioning, 0);
      steps.run(encode(new Command.ExchangeKeys(held.exchange())), Map.of());
      held = run(new Command.ReplyToKeys());
    }
    if (held.shortOfDisk().length > 0 && !finalRows.isEmpty()) {
      makeRoom(survey, held.shortOfDisk(), built(layout.partitioning));
    }
    return held;
  }

  private Optional<Long> stageOfRows(Layout layout) {
    return finalRows.isEmpty()
        ? Optional.empty()
        : Optional.of(built(layout.partitioning).identity());
  }

  private void beginning(int section, Partitioning partitioning, double keptShare) {
    long part = Stage.hash(section, Wire.encode(Partitioning.class, partitioning));
    steps.beginning(new Steps.Section(List.of(part), Long.MAX_VALUE, keptShare));
  }

  /** Brings the rows of some partitions to their owners, unless they have files. */
  private void fetch(int[] partitions, Partitioning partitioning) {
    BitSet missing = new BitSet();
    Arrays.stream(partitions).forEach(missing::set);
    if (!finalRows.isEmpty()) {
      stages.place(
          built(partitioning), each -> missing.get(each) ? placement.ownerOf(each) : Stages.NOBODY);
    }
  }

  /** On the disks that are short. Partitions go first, since a death has lost rows read again. */
  private void makeRoom(Command survey, int[] full, Stage partitions) {
    // A graph is saved from its partitions' rows, so those are no spare.
    if (input.use() != GraphInput.Use.SAVE) {
      stages.dropOn(full, partitions);
    }
    int[] stillFull = run(survey).shortOfDisk();
    if (stillFull.length > 0) {
      steps.note(
          "a worker is short of disk, so it does not keep the input that it parsed; a recovery may read that again");
      stages.dropOn(stillFull, finalRows.stream().map(RowStage::stage).toArray(Stage[]::new));
    }
  }

  private static Map<String, Long> countsOf(Inventory held) {
    Map<String, Long> counts = new TreeMap<>();
    counts.put(VERTICES, held.vertices());
    counts.put(EDGES, held.edges());
    // The loaded event keeps its older names as well.
    counts.put("pages", held.vertices());
    counts.put("links", held.edges());
    return counts;
  }

  private Inventory run(Command command) {
    return Wire.decode(Inventory.class, steps.run(encode(command), Map.of()));
  }

  static byte[] encode(Command command) {
    return Wire.encode(Command.class, command);
  }

  /** What every worker is told about a step of loading. The last three report an inventory. */
  sealed interface Command {
    /** Do a step of the {@link Stages}. */
    record OfStages(byte[] command) implements Command {}

    /** Begin the {@link KeyExchange}: send your groups' keys to the partitions that lack them. */
    record ExchangeKeys(KeyExchange.Command command) implements Command {}

    /**
     * Keep what you own of what was built under this partitioning.
     *
     * @param hasWeights whether weights are wanted, and any is not 1
     * @param idType the type in which ids came, and are to be written
     * @param built the stage whose results are the partitions' rows, if it is known. Begin your
     *     draft as soon as your own tasks of it have ended
     */
    record Survey(
        Partitioning partitioning, boolean hasWeights, Row.Type idType, Optional<Long> built)
        implements Command {}

    /**
     * Go on with your drafts. Of the partitions that you lack, adopt those that have files, and
     * draft a group of the others.
     *
     * @param built the stage whose results are their rows, if this epoch has needed any
     */
    record Draft(Optional<Long> built) implements Command {}

    /** Reply to the keys, and complete your drafts. */
    record ReplyToKeys() implements Command {}
  }
}
