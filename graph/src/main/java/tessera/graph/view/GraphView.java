package tessera.graph.view;

import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import tessera.api.DoubleTable;
import tessera.api.LongTable;
import tessera.api.Table;
import tessera.engine.kernel.view.KernelRun;
import tessera.engine.table.primitive.Fold;
import tessera.graph.Graph;
import tessera.graph.GraphInput;
import tessera.graph.VertexIds;
import tessera.graph.links.bundle.LinkPartition;
import tessera.graph.links.bundle.Pages;

/** One partition's pages and links, as one run of a kernel sees them. */
final class GraphView implements Graph.View {
  /** Pages between checks for the end of the epoch. */
  private static final int STRETCH = 2048;

  /** Visits some pages. Short calls let the compiler replace the loop early in the first round. */
  private interface Visit {
    void pages(int from, int to);
  }

  private final LoadedLinks loaded;
  private final Graph links;
  private final LinkPartition member;
  private final Pages pages;
  private final KernelRun run;
  private final int[] sendsByTable;
  private final VertexIds ids;

  GraphView(LoadedLinks loaded, Graph links, LinkPartition member, KernelRun run) {
    this.loaded = loaded;
    this.links = links;
    this.member = member;
    this.run = run;
    pages = member.pages();
    ids = new NumericIds(loaded.idType());
    sendsByTable = new int[run.tables().all().size()];
  }

  @Override
  public void forEachVertex(Consumer<Graph.Vertex> visitor) {
    try (PageCursor cursor = cursor()) {
      visitAll(
          (from, to) -> {
            for (int page = from; page < to; page++) {
              visitor.accept(cursor.at(page));
            }
          });
    }
  }

  @Override
  public VertexIds ids() {
    return ids;
  }

  @Override
  public int size() {
    return pages.count();
  }

  @Override
  public int indexOf(long id) {
    return pages.indexOf(id);
  }

  @Override
  public long idAt(int place) {
    return pages.id(place);
  }

  @Override
  public void forEachEdge(long id, Graph.EdgeVisitor visitor) {
    int page = pages.indexOf(id);
    if (page < 0) {
      throw new IllegalArgumentException(
          Long.toUnsignedString(id) + " is not a page of partition " + run.partition());
    }
    member.forEachEdge(page, visitor);
  }

  @Override
  public void sendAlong(LongTable table, ToLongFunction<Graph.Vertex> value) {
    try (PageCursor cursor = cursor()) {
      cursor.values(table, table.keys());
      long[] values = waveValues(table);
      int[] slots = member.slots();
      fillAll(
          (from, to) -> {
            for (int page = from; page < to; page++) {
              values[member.firstSlot() + slots[page]] = value.applyAsLong(cursor.at(page));
            }
          });
    }
  }

  @Override
  public void sendAlong(DoubleTable table, ToDoubleFunction<Graph.Vertex> value) {
    try (PageCursor cursor = cursor()) {
      PageValues target = cursor.values(table, table.keys());
      Fold fold = target.fold();
      long[] values = waveValues(table);
      fillAll(
          links.input().weighted()
              ? (from, to) ->
                  target.addMagnitude(fillWeighed(cursor, value, fold, values, from, to))
              : (from, to) -> target.addMagnitude(fill(cursor, value, fold, values, from, to)));
    }
  }

  /** Returns the summed magnitudes of what the pages' links will carry, for an exact sum. */
  private long fill(
      PageCursor cursor,
      ToDoubleFunction<Graph.Vertex> value,
      Fold fold,
      long[] values,
      int from,
      int to) {
    int[] slots = member.slots();
    int firstSlot = member.firstSlot();
    long magnitude = 0;
    for (int page = from; page < to; page++) {
      double sent = value.applyAsDouble(cursor.at(page));
      long degree = pages.outDegree(page);
      if (degree > 0) {
        long bits = fold.toBits(sent);
        values[firstSlot + slots[page]] = bits;
        magnitude = Fold.addMagnitudes(magnitude, times(Math.abs(bits), degree));
      }
    }
    return magnitude;
  }

  /**
   * As {@link #fill}, but values stay doubles until they have met their weights. It is a loop of
   * its own because {@link #fill} is most of a PageRank kernel, and a branch there seemed to cost
   * time.
   */
  private long fillWeighed(
      PageCursor cursor,
      ToDoubleFunction<Graph.Vertex> value,
      Fold fold,
      long[] values,
      int from,
      int to) {
    int[] slots = member.slots();
    int firstSlot = member.firstSlot();
    long magnitude = 0;
    for (int page = from; page < to; page++) {
      double sent = value.applyAsDouble(cursor.at(page));
      if (pages.outDegree(page) > 0) {
        values[firstSlot + slots[page]] = Double.doubleToLongBits(sent);
        long bits = fold.toBits(sent * pages.outWeight(page));
        magnitude = Fold.addMagnitudes(magnitude, Math.abs(bits));
      }
    }
    return magnitude;
  }

  /** Sticks at the greatest long, as sums of magnitudes do. */
  private static long times(long magnitude, long degree) {
    long product = magnitude * degree;
    return Math.multiplyHigh(magnitude, degree) != 0 || product < 0 ? Long.MAX_VALUE : product;
  }

  private long[] waveValues(Table table) {
    if (links.input().use() == GraphInput.Use.FOLLOW) {
      throw new IllegalStateException(
          "sending along links needs GraphInput.Use.SEND_ALONG or BOTH");
    }
    return loaded.wave(table, sendsByTable[table.index()]++).fill(member);
  }

  private PageCursor cursor() {
    run.checkRunning();
    return new PageCursor(links, member, run);
  }

  /** A wave is used again every round, so a slot that is not reached holds a stale value. */
  private void fillAll(Visit fill) {
    run.beginHandover();
    visitAll(fill);
    run.endHandover();
  }

  private void visitAll(Visit visit) {
    for (int from = 0; from < pages.count(); from += STRETCH) {
      run.lane().checkAborted();
      visit.pages(from, Math.min(pages.count(), from + STRETCH));
    }
  }
}
