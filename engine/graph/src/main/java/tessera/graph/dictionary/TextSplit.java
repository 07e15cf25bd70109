package tessera.graph.dictionary;

import tessera.core.input.Split;
import tessera.formats.edges.ReadSummary;
import tessera.graph.source.EdgeSource;
import tessera.protocol.Wire;

/**
 * A split of an input with text ids.
 *
 * @param index its position among all of the input's splits
 * @param verticesOnly whether it lists vertices, not edges
 */
record TextSplit(int index, Split split, boolean verticesOnly) {
  static TextSplit of(EdgeSource.Split split) {
    return new TextSplit(
        split.index(), Wire.decode(Split.class, split.address()), split.verticesOnly());
  }

  /** What was found in a split. */
  record Contents(int index, long records, ReadSummary summary) {}

  long bytes() {
    return Math.max(1, split.bytes());
  }
}
