package tessera.graph.links;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongToDoubleFunction;
import tessera.engine.kernel.KernelInput;
import tessera.engine.step.HotKey;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.step.Steps;
import tessera.engine.table.HeldTables;
import tessera.engine.table.KeyRanges;
import tessera.graph.Graph;
import tessera.graph.links.bundle.HeldLinks;
import tessera.graph.links.bundle.LinkPartition;
import tessera.graph.links.bundle.Pages;
import tessera.graph.links.load.Loader;
import tessera.graph.links.load.WorkerLoad;
import tessera.graph.view.LoadedLinks;
import tessera.storage.links.IdType;
import tessera.storage.links.LinkSource;

/** A job's links on one node. The controller's instance only orders steps, and holds nothing. */
public final class LinkTable implements KernelInput, KeyRanges {
  private final Graph links;
  private final LinkSource source;
  private final WorkerLoad load;

  /** The gauge is {@link tessera.engine.port.Scheduler#gauge}. */
  public LinkTable(Graph links, LinkSource source, LongToDoubleFunction gauge) {
    this.links = links;
    this.source = source;
    load = new WorkerLoad(links.input(), source, gauge);
  }

  public Graph links() {
    return links;
  }

  @Override
  public Optional<KeyRanges> keys() {
    return Optional.of(this);
  }

  @Override
  public Views attach(HeldTables tables, Placement placement, int worker) {
    return new LoadedLinks(this, tables, placement, worker);
  }

  @Override
  public Pages keysOf(int partition) {
    return pages(partition);
  }

  @Override
  public int partitionOf(long id) {
    return heldLinks().ranges().partitionOf(id);
  }

  /** The pages of a partition that this worker owns. */
  public Pages pages(int partition) {
    return member(partition).pages();
  }

  /** A partition that this worker owns. */
  public LinkPartition member(int partition) {
    return heldLinks().member(partition);
  }

  public IdType idType() {
    return load.idType();
  }

  HeldLinks heldLinks() {
    return load.heldLinks();
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    Loader loader = new Loader(links.input(), source, steps);
    if (recorded.isEmpty()) {
      return loader.load();
    }
    loader.reload(recorded.get());
    return recorded.get();
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) {
    return load.step(placement, worker, common, own);
  }

  @Override
  public String name() {
    return links.name();
  }

  @Override
  public List<HotKey> hotKeys() {
    return load.popular().stream()
        .map(each -> new HotKey(name(), Long.toUnsignedString(each.id()), each.links()))
        .toList();
  }

  @Override
  public long bytes() {
    return load.bytes();
  }
}
