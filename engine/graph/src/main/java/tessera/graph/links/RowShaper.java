package tessera.graph.links;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;
import tessera.core.stage.Task;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.RuleCounts;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;
import tessera.graph.rows.RowSink;
import tessera.graph.rows.RowWriter;
import tessera.graph.rows.VertexFunction;

/** Applies {@link LinkRules.Shaping} to the rows of one built partition. */
public final class RowShaper {
  private static final int BATCH_EDGES = 1 << 12;
  private static final int[] NO_HOSTS = {};

  private final LinkRules.Shaping rules;
  private final Optional<VertexFunction> hostOf;
  private final RowWriter writer;
  private final long[] sources = new long[BATCH_EDGES];
  private final long[] targets = new long[BATCH_EDGES];
  private final double[] weights = new double[BATCH_EDGES];
  private final long[] vertices = new long[BATCH_EDGES];
  private int edgeCount;
  private int vertexCount;

  /**
   * Vertices that were added lately, by their low bits. The pages of a site repeat their targets.
   */
  private final long[] recent = LongStream.range(1, (1 << 14) + 1).toArray();

  private boolean inRow;
  private long source;
  private boolean hasEdge;

  // The current row's distinct targets, and a hash table of their places plus one.
  private long[] distinct = new long[256];
  private double[] greatest = new double[distinct.length];
  private boolean[] sameHost = new boolean[distinct.length];
  private int[] slotOf = new int[distinct.length];
  private int[] slots = new int[4 * distinct.length];
  private int held;

  private long repeats;
  private long internal;

  /** The function is present if hosts matter, and is negative for a page without one. */
  public RowShaper(LinkRules.Shaping rules, Optional<VertexFunction> hostOf, RowWriter writer) {
    this.rules = rules;
    this.hostOf = hostOf;
    this.writer = writer;
  }

  /** Writes all the rows. Every vertex stays one. */
  public RuleCounts shape(Task task, RowCursor cursor) throws IOException {
    RowSink sink =
        hostOf.isPresent() ? hostOf.get().join(task, this::add) : rows -> add(rows, NO_HOSTS);
    while (cursor.next()) {
      sink.add(cursor.batch());
    }
    sink.finish();
    endRow();
    writer.addEdges(sources, targets, weights, edgeCount);
    writer.addVertices(vertices, vertexCount);
    writer.finish();
    return RuleCounts.NONE
        .with(RuleCounts.Count.REMOVED_BY_DISTINCT, repeats)
        .with(
            rules.reweighs()
                ? RuleCounts.Count.WEIGHED_AS_INTERNAL
                : RuleCounts.Count.REMOVED_AS_INTERNAL,
            internal);
  }

  private void add(RowBatch rows, int[] hosts) {
    for (int row = 0; row < rows.rows; row++) {
      add(rows, row, hosts);
    }
  }

  private void add(RowBatch rows, int row, int[] hosts) {
    if (!inRow || rows.sources[row] != source) {
      endRow();
      inRow = true;
      hasEdge = false;
      source = rows.sources[row];
    }
    int host = hostOf.isPresent() ? hosts[row] : -1;
    boolean weighted = rows.weighted && !rules.unitWeights();
    for (int edge = rows.starts[row]; edge < rows.starts[row + 1]; edge++) {
      double weight = weighted ? rows.weights[edge] : 1;
      boolean within = host >= 0 && hosts[rows.rows + edge] == host;
      if (rules.distinct()) {
        hold(rows.targets[edge], weight, within);
      } else {
        addEdge(rows.targets[edge], weight, within);
      }
    }
  }

  private void hold(long target, double weight, boolean within) {
    int slot = find(target);
    if (slots[slot] > 0) {
      greatest[slots[slot] - 1] = Math.max(greatest[slots[slot] - 1], weight);
      repeats++;
      return;
    }
    distinct[held] = target;
    greatest[held] = weight;
    sameHost[held] = within;
    slotOf[held] = slot;
    slots[slot] = ++held;
    if (held == distinct.length) {
      distinct = Arrays.copyOf(distinct, 2 * held);
      greatest = Arrays.copyOf(greatest, 2 * held);
      sameHost = Arrays.copyOf(sameHost, 2 * held);
      slotOf = new int[2 * held];
      slots = new int[4 * held];
      for (int i = 0; i < held; i++) {
        slotOf[i] = find(distinct[i]);
        slots[slotOf[i]] = i + 1;
      }
    }
  }

  private int find(long target) {
    int slot =
        (int) ((target * 0x9e3779b97f4a7c15L) >>> Long.numberOfLeadingZeros(slots.length - 1L));
    while (slots[slot] > 0 && distinct[slots[slot] - 1] != target) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void endRow() {
    for (int i = 0; i < held; i++) {
      slots[slotOf[i]] = 0;
      addEdge(distinct[i], greatest[i], sameHost[i]);
    }
    held = 0;
    if (inRow && !hasEdge) {
      addVertex(source);
    }
  }

  private void addEdge(long target, double weight, boolean within) {
    internal += within ? 1 : 0;
    if (within && rules.internalWeight() == 0) {
      addVertex(target);
      return;
    }
    hasEdge = true;
    sources[edgeCount] = rules.reverse() ? target : source;
    targets[edgeCount] = rules.reverse() ? source : target;
    weights[edgeCount] =
        within ? Math.min(Double.MAX_VALUE, weight * rules.internalWeight()) : weight;
    if (++edgeCount == BATCH_EDGES) {
      writer.addEdges(sources, targets, weights, edgeCount);
      edgeCount = 0;
    }
  }

  private void addVertex(long id) {
    int slot = (int) id & (recent.length - 1);
    if (recent[slot] != id) {
      recent[slot] = id;
      vertices[vertexCount] = id;
      if (++vertexCount == BATCH_EDGES) {
        writer.addVertices(vertices, vertexCount);
        vertexCount = 0;
      }
    }
  }
}
