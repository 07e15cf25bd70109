package tessera.graph.links;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import tessera.formats.edges.LinkRules;
import tessera.formats.edges.RuleCounts;
import tessera.graph.rows.RowBatch;
import tessera.graph.rows.RowCursor;
import tessera.graph.rows.RowWriter;

/** Applies {@link LinkRules.Shaping} to the rows of one built partition. */
public final class RowShaper {
  private static final int BATCH_EDGES = 1 << 12;

  private final LinkRules.Shaping rules;
  private final LongToIntFunction hostOf;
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
  private int host;
  private boolean hasEdge;

  // The current row's distinct targets, and a hash table of their places plus one.
  private long[] distinct = new long[256];
  private double[] greatest = new double[distinct.length];
  private int[] slotOf = new int[distinct.length];
  private int[] slots = new int[4 * distinct.length];
  private int held;

  private long repeats;
  private long internal;

  /** The function gives a negative number for a page without a host. */
  public RowShaper(LinkRules.Shaping rules, LongToIntFunction hostOf, RowWriter writer) {
    this.rules = rules;
    this.hostOf = hostOf;
    this.writer = writer;
  }

  /** Writes all the rows. Every vertex stays one. */
  public RuleCounts shape(RowCursor cursor) throws IOException {
    while (cursor.next()) {
      for (int row = 0; row < cursor.batch().rows; row++) {
        add(cursor.batch(), row);
      }
    }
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

  private void add(RowBatch rows, int row) {
    if (!inRow || rows.sources[row] != source) {
      endRow();
      inRow = true;
      hasEdge = false;
      source = rows.sources[row];
      host = hostOf.applyAsInt(source);
    }
    boolean weighted = rows.weighted && !rules.unitWeights();
    for (int edge = rows.starts[row]; edge < rows.starts[row + 1]; edge++) {
      double weight = weighted ? rows.weights[edge] : 1;
      if (rules.distinct()) {
        hold(rows.targets[edge], weight);
      } else {
        addEdge(rows.targets[edge], weight);
      }
    }
  }

  private void hold(long target, double weight) {
    int slot = find(target);
    if (slots[slot] > 0) {
      greatest[slots[slot] - 1] = Math.max(greatest[slots[slot] - 1], weight);
      repeats++;
      return;
    }
    distinct[held] = target;
    greatest[held] = weight;
    slotOf[held] = slot;
    slots[slot] = ++held;
    if (held == distinct.length) {
      distinct = Arrays.copyOf(distinct, 2 * held);
      greatest = Arrays.copyOf(greatest, 2 * held);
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
      addEdge(distinct[i], greatest[i]);
    }
    held = 0;
    if (inRow && !hasEdge) {
      addVertex(source);
    }
  }

  private void addEdge(long target, double weight) {
    boolean within = host >= 0 && hostOf.applyAsInt(target) == host;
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
