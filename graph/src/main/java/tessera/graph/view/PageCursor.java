package tessera.graph.view;

import org.jspecify.annotations.Nullable;
import tessera.api.DoubleTable;
import tessera.api.Keys;
import tessera.api.LongTable;
import tessera.api.Table;
import tessera.engine.kernel.view.KernelRun;
import tessera.graph.Graph;
import tessera.graph.links.bundle.LinkPartition;
import tessera.graph.links.bundle.Pages;

/** The page that a visit of one partition has reached. Closing it merges the visit's updates. */
final class PageCursor implements Graph.Vertex, AutoCloseable {
  private final Graph links;
  private final LinkPartition member;
  private final Pages pages;
  private final KernelRun run;
  private final @Nullable PageValues[] byTable;
  private int page;
  private boolean closed;

  PageCursor(Graph links, LinkPartition member, KernelRun run) {
    this.links = links;
    this.member = member;
    this.run = run;
    pages = member.pages();
    byTable = new PageValues[run.tables().all().size()];
  }

  PageCursor at(int number) {
    page = number;
    return this;
  }

  @Override
  public long id() {
    return pages.id(page);
  }

  @Override
  public long outDegree() {
    return pages.outDegree(page);
  }

  @Override
  public double outWeight() {
    return pages.outWeight(page);
  }

  @Override
  public long get(LongTable table) {
    return values(table, table.keys()).get(page);
  }

  @Override
  public double get(DoubleTable table) {
    PageValues values = values(table, table.keys());
    return values.fold().toDouble(values.get(page));
  }

  @Override
  public void update(LongTable table, long value) {
    values(table, table.keys()).update(page, value);
  }

  @Override
  public void update(DoubleTable table, double value) {
    PageValues values = values(table, table.keys());
    values.update(page, values.fold().toBits(value));
  }

  @Override
  public void forEachEdge(Graph.EdgeVisitor visitor) {
    member.forEachEdge(page, visitor);
  }

  PageValues values(Table table, Keys keys) {
    PageValues values = byTable[table.index()];
    return values != null ? values : open(table, keys);
  }

  static IllegalStateException usedLate(KernelRun run) {
    return run.misuse("a vertex can be used only while it is visited; keep its id instead");
  }

  private PageValues open(Table table, Keys keys) {
    run.checkRunning();
    if (closed) {
      throw usedLate(run);
    }
    if (!(keys instanceof Keys.Dense(Graph owner) && owner.index() == links.index())) {
      throw new IllegalArgumentException(
          "table \"%s\" is not keyed by the vertices of \"%s\""
              .formatted(table.name(), links.name()));
    }
    PageValues values = new PageValues(run.tables().numbers(table), run);
    byTable[table.index()] = values;
    return values;
  }

  @Override
  public void close() {
    closed = true;
    for (PageValues values : byTable) {
      if (values != null) {
        values.close();
      }
    }
  }
}
