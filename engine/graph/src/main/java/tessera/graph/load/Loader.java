package tessera.graph.load;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.api.BadInputException;
import tessera.api.Row;
import tessera.core.input.MemoryCheck;
import tessera.core.input.Scan;
import tessera.core.step.InputTable;
import tessera.core.step.Steps;
import tessera.formats.edges.ReadSummary;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.build.KeyExchange;
import tessera.graph.ids.Bits;
import tessera.graph.ids.Partitioning;
import tessera.graph.ids.Ranges;
import tessera.graph.layout.LocalGraph;
import tessera.graph.layout.PartitionGroup;
import tessera.graph.ranges.RangePartitioner;
import tessera.graph.ranges.RowSummary;
import tessera.protocol.Placement;
import tessera.protocol.Wire;

/**
 * Directs the loading of a graph in one epoch. Each line is a step, or several, on all workers.
 *
 * <pre>
 * the first time                        in later epochs
 *   read every split into rows            survey what the workers still hold
 *   summarise them, and choose ranges     read again the splits that fed lost partitions
 *   shuffle the rows, and build           shuffle their rows, and build
 *   exchange keys                         exchange the keys that are new
 * </pre>
 *
 * <p>Each step is a {@link Command}. {@link GraphTable#step} shows which class carries it out.
 *
 * <p>An undirected graph's reverse edges are added while reading. But if it has changes, they must
 * be the reverses of what the changes leave, so its rows are shuffled twice.
 */
final class Loader {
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
   */
  record Layout(Partitioning partitioning, boolean hasWeights, byte[] source) {}

  private final GraphInput input;
  private final RowSource source;
  private final Steps steps;
  private final Placement placement;
  private final Graph.Reservation reservation;
  private final long tableBytesPerVertex;
  private boolean begun;

  Loader(
      Graph.Reservation reservation,
      GraphInput input,
      RowSource source,
      Steps steps,
      long tableBytesPerVertex) {
    this.tableBytesPerVertex = tableBytesPerVertex;
    this.reservation = reservation;
    this.input = input;
    this.source = source;
    this.steps = steps;
    placement = steps.placement();
  }

  InputTable.Loaded load() throws IOException {
    RowSource.Scanned scanned = source.scan(steps.wrapping(this::readCommand));
    RowSummary rows = summarise(RowSummary.Detail.COUNT);
    if (reversesLast(input)) {
      Partitioning first =
          RangePartitioner.cut(rows, placement, scanned.speeds(), 0, Optional.empty())
              .partitioning();
      run(new Command.Reverse(first), long[].class);
      rows = summarise(RowSummary.Detail.COUNT);
    }
    Optional<double[]> maxVertices = checkMemory(rows);
    if (maxVertices.isPresent()) {
      rows = summarise(detailFor(rows.vertices(), maxVertices.get()));
    }
    RangePartitioner.Cut cut =
        RangePartitioner.cut(rows, placement, scanned.speeds(), scanned.fingerprint(), maxVertices);
    // Weighted sums are rounded differently, so weights that changes have replaced must not count.
    boolean hasWeights =
        rows.hasWeights()
            && (input.changes().locations().isEmpty()
                || run(new Command.FindWeights(cut.partitioning()), long[].class).length > 0);
    Layout layout = new Layout(cut.partitioning(), hasWeights, scanned.recorded());

    int[] all = IntStream.range(0, placement.partitions()).toArray();
    long[] groups = build(all, layout);
    Row.Type idType = ReadSummary.idTypeIn(scanned.counts());
    Map<String, Long> counts = exchangeKeys(new KeyExchange.Command(groups, groups, all), idType);
    if (counts.getOrDefault(VERTICES, 0L) == 0) {
      throw noLinks();
    }
    counts.putAll(scanned.counts());
    return new InputTable.Loaded(counts, Wire.encode(Layout.class, layout), cut.sizes());
  }

  /** Brings back what was lost of an earlier load. */
  InputTable.Loaded reload(InputTable.Loaded recorded) throws IOException {
    Layout layout = Wire.decode(Layout.class, recorded.layout());
    Inventory held = run(new Command.Survey(layout.partitioning()), Inventory.class);
    int[] missing = Arrays.stream(held.missing()).sorted().toArray();
    long[] rebuilt = missing.length == 0 ? new long[0] : rebuild(missing, layout);
    long[] groups = Arrays.stream(Bits.concatenate(held.groups(), rebuilt)).sorted().toArray();
    long[] newGroups = Arrays.stream(groups).filter(group -> !held.isKnown(group)).toArray();
    if (missing.length == 0 && newGroups.length == 0) {
      return recorded;
    }
    Map<String, Long> counts =
        exchangeKeys(
            new KeyExchange.Command(groups, newGroups, missing),
            ReadSummary.idTypeIn(recorded.counts()));
    if (!recorded.counts().entrySet().containsAll(counts.entrySet())) {
      throw Scan.changed(input.location());
    }
    return recorded;
  }

  /** Whether reverse edges are added in a step of their own. */
  static boolean reversesLast(GraphInput input) {
    return input.undirected() && !input.changes().locations().isEmpty();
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

  private RowSummary summarise(RowSummary.Detail detail) {
    RowSummary rows = run(new Command.Summarise(detail), RowSummary.class);
    if (rows.isEmpty()) {
      throw noLinks();
    }
    return rows;
  }

  private BadInputException noLinks() {
    return new BadInputException(input.location() + ": holds no links");
  }

  private byte[] readCommand(byte[] command) {
    boolean first = !begun;
    begun = true;
    return encode(new Command.Read(first, source.resumes(), command));
  }

  /** Has the rows of these partitions read again, and returns the groups that they are now in. */
  private long[] rebuild(int[] missing, Layout layout) throws IOException {
    int[] read =
        reversesLast(input) ? IntStream.range(0, placement.partitions()).toArray() : missing;
    Ranges ranges = layout.partitioning().ranges();
    BitSet wanted = ranges.rangesOf(read);
    source.rescan(
        steps.wrapping(command -> encode(new Command.Reread(read, command))),
        layout.source(),
        extent -> ranges.anyAmong(wanted, extent.first(), extent.last()));
    if (reversesLast(input)) {
      run(new Command.Reverse(layout.partitioning()), long[].class);
    }
    return build(missing, layout);
  }

  /** Brings ascending partitions their rows, and returns the new groups, ascending. */
  private long[] build(int[] partitions, Layout layout) {
    Command command = new Command.Shuffle(layout.partitioning(), partitions, layout.hasWeights());
    return Arrays.stream(run(command, long[].class)).sorted().toArray();
  }

  private Map<String, Long> exchangeKeys(KeyExchange.Command command, Row.Type idType) {
    steps.run(encode(new Command.ExchangeKeys(command, idType)), Map.of());
    KeyExchange.Report held = run(new Command.ReplyToKeys(), KeyExchange.Report.class);
    Map<String, Long> counts = new TreeMap<>();
    counts.put(VERTICES, held.vertices());
    counts.put(EDGES, held.edges());
    // The loaded event keeps its older names as well.
    counts.put("pages", held.vertices());
    counts.put("links", held.edges());
    return counts;
  }

  private <T> T run(Command command, Class<T> report) {
    return Wire.decode(report, steps.run(encode(command), Map.of()));
  }

  private static byte[] encode(Command command) {
    return Wire.encode(Command.class, command);
  }

  /** What every worker is told about a step of loading. {@link Loader} gives their sequence. */
  sealed interface Command {
    /**
     * Do a step of the {@link RowSource}.
     *
     * @param first whether it begins a first load, so that you must forget everything
     * @param resumes whether you may still keep the rows of an interrupted scan
     */
    record Read(boolean first, boolean resumes, byte[] command) implements Command {}

    /** Summarise the rows that you have read. */
    record Summarise(RowSummary.Detail detail) implements Command {}

    /** Keep what you own of what was loaded under this partitioning, and say what you lack. */
    record Survey(Partitioning partitioning) implements Command {}

    /** As {@link Read}, but keep only the rows of these ascending partitions. */
    record Reread(int[] wanted, byte[] command) implements Command {}

    /**
     * Send all rows to their owners, and replace your own by the changed ones and their reverses.
     */
    record Reverse(Partitioning partitioning) implements Command {}

    /**
     * Send all rows to their owners, and report the partitions in which changes leave any weights.
     */
    record FindWeights(Partitioning partitioning) implements Command {}

    /**
     * Send the wanted partitions' rows to their owners, and draft a group of those that you own.
     *
     * @param wanted ascending
     * @param hasWeights whether weights are wanted, and any is not 1
     */
    record Shuffle(Partitioning partitioning, int[] wanted, boolean hasWeights)
        implements Command {}

    /**
     * Begin the {@link KeyExchange}: send your groups' keys to the partitions that lack them.
     *
     * @param idType the type in which ids came, and are to be written
     */
    record ExchangeKeys(KeyExchange.Command command, Row.Type idType) implements Command {}

    /** End it: reply to the keys, and complete your drafts. */
    record ReplyToKeys() implements Command {}
  }

  /**
   * What some workers hold at the start of a later epoch.
   *
   * @param missing the partitions whose owners lack them
   * @param known the groups whose keys every other partition has, if there is such a partition
   */
  record Inventory(int[] missing, long[] groups, Optional<long[]> known) {
    static Inventory of(LocalGraph graph, int[] ownPartitions) {
      return new Inventory(
          Arrays.stream(ownPartitions).filter(partition -> !graph.holds(partition)).toArray(),
          graph.groups().stream().mapToLong(PartitionGroup::identity).toArray(),
          graph.groups().isEmpty() ? Optional.empty() : Optional.of(graph.knownGroups()));
    }

    Inventory with(Inventory other) {
      return new Inventory(
          IntStream.concat(Arrays.stream(missing), Arrays.stream(other.missing)).toArray(),
          Bits.concatenate(groups, other.groups),
          known.isEmpty()
              ? other.known
              : known.map(own -> Arrays.stream(own).filter(other::isKnown).toArray()));
    }

    boolean isKnown(long group) {
      return known.isEmpty() || Arrays.binarySearch(known.get(), group) >= 0;
    }
  }
}
