package tessera.engine.links;

import java.util.ArrayList;
import java.util.List;

/** What a worker has read and not yet sent to its owners, and the memory that holds it. */
record Parsed(Blocks blocks, List<Pile> links, List<Pile> lonePages) {
  Parsed(Blocks blocks) {
    this(blocks, new ArrayList<>(), new ArrayList<>());
  }
}
