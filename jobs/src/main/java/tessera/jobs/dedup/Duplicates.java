package tessera.jobs.dedup;

import tessera.api.Controller;
import tessera.api.Output;
import tessera.api.Partition;
import tessera.api.Partitioner;
import tessera.api.Tables;
import tessera.graph.BuiltGraph;
import tessera.graph.GraphInput;
import tessera.graph.components.WeakComponents;

/** A way to read documents and find the pairs of them that are alike. */
interface Duplicates {
  /** A document's number is the partition that read it, and then its place there. */
  int PLACE_BITS = 36;

  Partitioner BY_READER = (document, _) -> (int) (document >>> PLACE_BITS);

  /** Under each document's number, its id, as bytes whose unsigned order is that of the ids. */
  ByteMail ids();

  /** Of documents' numbers. */
  BuiltGraph pairs();

  /** Fills the ids, and builds the pairs. */
  void find(Controller controller);

  Output.Lines writeId(Partition partition, Output.Lines lines, byte[] id);

  static long firstNumberOf(Partition partition) {
    return (long) partition.index() << PLACE_BITS;
  }

  static BuiltGraph declarePairs(Tables tables) {
    return BuiltGraph.declare(
        tables,
        "pairs",
        BuiltGraph.Edges.of(GraphInput.Use.FOLLOW).bothWays(),
        WeakComponents.MEMORY);
  }
}
