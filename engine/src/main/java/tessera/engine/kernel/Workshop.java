package tessera.engine.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import tessera.api.Derived;
import tessera.api.Links;
import tessera.api.Partition;
import tessera.api.Points;
import tessera.api.Shared;
import tessera.api.Values;
import tessera.engine.job.Declarations;
import tessera.engine.kernel.pages.LoadedLinks;
import tessera.engine.links.LinkTable;
import tessera.engine.links.bundle.Pages;
import tessera.engine.step.InputTable;
import tessera.engine.step.Placement;
import tessera.engine.table.HeldTables;
import tessera.engine.table.PageRanges;
import tessera.engine.table.access.Workbench;
import tessera.engine.values.ValueTable;
import tessera.engine.vectors.PointTable;

/** What a worker's kernels work with, kept from round to round: tables, inputs, a bench a lane. */
final class Workshop {
  private final Declarations job;
  private final Placement placement;
  private final int worker;
  private final int[] partitions;
  private final HeldTables tables;
  private final List<LoadedLinks> links = new ArrayList<>();
  private final List<PointTable> points = new ArrayList<>();
  private final List<ValueTable> values = new ArrayList<>();
  private final Map<Integer, Object> shared = new ConcurrentHashMap<>();
  private final Map<DerivedAt, Object> derived = new ConcurrentHashMap<>();
  private final Map<Integer, Workbench> benches = new ConcurrentHashMap<>();

  private record DerivedAt(int index, int partition) {}

  private record RangesOf(LinkTable links) implements PageRanges {
    @Override
    public int partitionOf(long id) {
      return links.partitionOf(id);
    }

    @Override
    public Pages pages(int partition) {
      return links.pages(partition);
    }
  }

  Workshop(Declarations job, Placement placement, int worker, List<InputTable> inputs) {
    this(job, placement, worker, each -> new RangesOf((LinkTable) inputs.get(each.index())));
    job.allPoints().forEach(each -> points.add((PointTable) inputs.get(job.inputOf(each))));
    job.allValues().forEach(each -> values.add((ValueTable) inputs.get(job.inputOf(each))));
    for (Links each : job.allLinks()) {
      links.add(new LoadedLinks((LinkTable) inputs.get(each.index()), tables, placement, worker));
    }
  }

  /** With pages, but no links between them. */
  Workshop(Declarations job, Placement placement, int worker, Function<Links, PageRanges> ranges) {
    this.job = job;
    this.placement = placement;
    this.worker = worker;
    partitions = placement.partitionsOf(worker);
    tables = new HeldTables(job.allTables(), placement, worker, ranges);
  }

  Declarations job() {
    return job;
  }

  Placement placement() {
    return placement;
  }

  /** The partitions that this worker owns, ascending. */
  int[] partitions() {
    return partitions;
  }

  HeldTables tables() {
    return tables;
  }

  List<LoadedLinks> links() {
    return links;
  }

  PointTable points(Points handle) {
    return points.get(handle.index());
  }

  ValueTable values(Values handle) {
    return values.get(handle.index());
  }

  Workbench bench(int lane) {
    return benches.computeIfAbsent(lane, _ -> new Workbench(tables, placement, worker, lane));
  }

  long bytesInLanes(int table) {
    return benches.values().stream().mapToLong(bench -> bench.bytes(table)).sum();
  }

  void setShared(int index, byte[] encoded) {
    shared.put(index, job.allShared().get(index).codec().decode(encoded));
  }

  @SuppressWarnings("unchecked") // It was decoded by this handle's codec.
  <T> T get(Shared<T> handle) {
    T value = (T) shared.get(handle.index());
    if (value == null) {
      throw new IllegalStateException("the program has not set \"" + handle.name() + "\" yet");
    }
    return value;
  }

  /** Building may wait for other workers, so it runs outside the map's locks. */
  @SuppressWarnings("unchecked") // It was built by this handle.
  <T> T get(Derived<T> handle, Partition partition) {
    DerivedAt key = new DerivedAt(handle.index(), partition.index());
    T value = (T) derived.get(key);
    if (value == null) {
      value =
          Objects.requireNonNull(
              handle.build().apply(partition),
              () -> "building \"" + handle.name() + "\" returned null");
      derived.put(key, value);
    }
    return value;
  }
}
