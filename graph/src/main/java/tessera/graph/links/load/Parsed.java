package tessera.graph.links.load;

import java.util.ArrayList;
import java.util.List;
import tessera.graph.links.packed.Blocks;
import tessera.graph.links.packed.Pile;

/** What a worker has read and not yet sent to its owners, and the memory that holds it. */
record Parsed(Blocks blocks, List<Pile> links, List<Pile> lonePages) {
  Parsed(Blocks blocks) {
    this(blocks, new ArrayList<>(), new ArrayList<>());
  }
}
