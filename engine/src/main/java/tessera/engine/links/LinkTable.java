package tessera.engine.links;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.LongToDoubleFunction;
import tessera.api.Links;
import tessera.engine.links.bundle.HeldLinks;
import tessera.engine.links.bundle.LinkPartition;
import tessera.engine.links.bundle.Pages;
import tessera.engine.links.load.Loader;
import tessera.engine.links.load.WorkerLoad;
import tessera.engine.port.LinkSource;
import tessera.engine.step.HotKey;
import tessera.engine.step.InputTable;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.step.Steps;

/** A job's links on one node. The controller's instance only orders steps, and holds nothing. */
public final class LinkTable implements InputTable {
  private final Links links;
  private final LinkSource source;
  private final WorkerLoad load;

  /** The gauge is {@link tessera.engine.port.Scheduler#gauge}. */
  public LinkTable(Links links, LinkSource source, LongToDoubleFunction gauge) {
    this.links = links;
    this.source = source;
    load = new WorkerLoad(links.input(), source, gauge);
  }

  public Links links() {
    return links;
  }

  /** The partition where a page with this id is or would be. */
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
