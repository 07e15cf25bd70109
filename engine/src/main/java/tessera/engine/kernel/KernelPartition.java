package tessera.engine.kernel;

import org.jspecify.annotations.Nullable;
import tessera.api.Aggregate;
import tessera.api.Derived;
import tessera.api.DoubleAggregate;
import tessera.api.DoubleTable;
import tessera.api.Links;
import tessera.api.LongAggregate;
import tessera.api.LongTable;
import tessera.api.ObjectTable;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Points;
import tessera.api.Shared;
import tessera.api.Values;
import tessera.api.VectorTable;
import tessera.engine.step.Lane;
import tessera.engine.table.HeldTables;

/** One partition, as one run of a kernel sees it. */
final class KernelPartition implements Partition {
  private final Workshop workshop;
  private final int index;
  private final Lane lane;
  private final Workbench bench;
  private final Tally tally;
  private final Part lines;

  // Made on first use, so that a kernel may ask for one in its innermost loop.
  private final @Nullable Object[] tableViews;
  private final Links.@Nullable View[] linkViews;

  private boolean ended;

  KernelPartition(Workshop workshop, int index, Lane lane, Tally tally, Part lines) {
    this.workshop = workshop;
    this.index = index;
    this.lane = lane;
    this.tally = tally;
    this.lines = lines;
    bench = workshop.bench(lane.index());
    bench.attach(lane);
    tableViews = new Object[workshop.tables().all().size()];
    linkViews = new Links.View[workshop.links().size()];
  }

  Lane lane() {
    return lane;
  }

  Workbench bench() {
    return bench;
  }

  HeldTables tables() {
    return workshop.tables();
  }

  void end() {
    ended = true;
  }

  /** A view that outlived its kernel would race with whichever now has the lane. */
  void checkRunning() {
    if (ended) {
      throw new IllegalStateException(
          "a partition and its views last only while their kernel runs");
    }
  }

  @Override
  public int index() {
    return index;
  }

  @Override
  public long nanoTime() {
    return lane.nowNanos();
  }

  @Override
  public int count() {
    return workshop.placement().partitions();
  }

  @Override
  public LongTable.View of(LongTable table) {
    return tableViews[table.index()] instanceof LongView view
        ? view
        : keep(table.index(), new LongView(this, table));
  }

  @Override
  public DoubleTable.View of(DoubleTable table) {
    return tableViews[table.index()] instanceof DoubleView view
        ? view
        : keep(table.index(), new DoubleView(this, table));
  }

  @Override
  public VectorTable.View of(VectorTable table) {
    return tableViews[table.index()] instanceof VectorView view
        ? view
        : keep(table.index(), new VectorView(this, table));
  }

  @Override
  @SuppressWarnings("unchecked") // It was made from this very handle.
  public <K, V> ObjectTable.View<K, V> of(ObjectTable<K, V> table) {
    return tableViews[table.index()] instanceof ObjectView<?, ?> view
        ? (ObjectView<K, V>) view
        : keep(table.index(), new ObjectView<>(this, table));
  }

  private <T> T keep(int table, T view) {
    checkRunning();
    tableViews[table] = view;
    return view;
  }

  @Override
  public Links.View of(Links links) {
    checkRunning();
    Links.View view = linkViews[links.index()];
    if (view == null) {
      view = workshop.links().get(links.index()).view(this);
      linkViews[links.index()] = view;
    }
    return view;
  }

  @Override
  public Points.View of(Points points) {
    checkRunning();
    return workshop.points(points).view(index, lane);
  }

  @Override
  public Values.View of(Values values) {
    checkRunning();
    return workshop.values(values).view(index, lane);
  }

  @Override
  public Output.Lines of(Output output) {
    checkRunning();
    return lines;
  }

  @Override
  public <T> T get(Shared<T> shared) {
    return workshop.get(shared);
  }

  @Override
  public <T> T get(Derived<T> derived) {
    checkRunning();
    return workshop.get(derived, this);
  }

  @Override
  public void update(LongAggregate aggregate, long value) {
    checkRunning();
    tally.update(aggregate, value);
  }

  @Override
  public void update(DoubleAggregate aggregate, double value) {
    checkRunning();
    tally.update(aggregate, value);
  }

  @Override
  public <T> void update(Aggregate<T> aggregate, T value) {
    checkRunning();
    tally.update(aggregate, value);
  }
}
