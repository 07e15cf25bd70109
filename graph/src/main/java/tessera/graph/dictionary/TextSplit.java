package tessera.graph.dictionary;

import java.util.List;
import tessera.formats.edges.ReadSummary;
import tessera.formats.records.Split;

/**
 * A split of an input with text ids.
 *
 * @param index its position among all of the input's splits
 * @param verticesOnly whether it lists vertices, not edges
 */
record TextSplit(int index, Split split, boolean verticesOnly) {
  /** What one worker is told to read, in input order. */
  record Assignment(List<TextSplit> splits) {}

  /** What was found in a split. */
  record Contents(int index, long records, ReadSummary summary) {}

  long bytes() {
    return Math.max(1, split.bytes());
  }
}
