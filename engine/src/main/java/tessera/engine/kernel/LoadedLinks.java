package tessera.engine.kernel;

import java.nio.ByteBuffer;
import tessera.api.Links;
import tessera.engine.links.LinkTable;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.table.HeldTables;

/** A loaded table of links, joined to the tables on its pages. Its view is not written yet. */
final class LoadedLinks implements LinkRounds {
  private final LinkTable links;

  LoadedLinks(LinkTable links, HeldTables tables, Placement placement, int worker) {
    this.links = links;
  }

  @Override
  public Links.View view(KernelPartition partition) {
    throw new UnsupportedOperationException(links.links().name());
  }

  @Override
  public void send(Lanes lanes) {}

  @Override
  public void receive(ByteBuffer parcel) {}
}
