package tessera.engine.links;

import java.io.IOException;
import java.util.Optional;
import tessera.api.Links;
import tessera.engine.port.LinkSource;
import tessera.engine.step.InputTable;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.step.Steps;

/** A job's links on one node. Loading is not written yet. */
public final class LinkTable implements InputTable {
  private final Links links;

  public LinkTable(Links links, LinkSource source) {
    this.links = links;
  }

  public Links links() {
    return links;
  }

  /** The partition where a page with this id is or would be. */
  public int partitionOf(long id) {
    throw new UnsupportedOperationException();
  }

  /** The pages of a partition that this worker owns. */
  public Pages pages(int partition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Loaded load(Steps steps, Optional<Loaded> recorded) throws IOException {
    throw new UnsupportedOperationException();
  }

  @Override
  public Step step(Placement placement, int worker, byte[] common, byte[] own) throws IOException {
    throw new UnsupportedOperationException();
  }

  @Override
  public long bytes() {
    return 0;
  }
}
