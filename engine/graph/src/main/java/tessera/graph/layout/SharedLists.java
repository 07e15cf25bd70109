package tessera.graph.layout;

import java.util.Arrays;
import tessera.core.input.LocalFile;
import tessera.core.table.primitive.Merger;

/**
 * The lists of targets that several sources of a block begin with, such as a site's menu. Each is a
 * virtual source, with a slot after those of the real ones: its value is the merge of its members'
 * values, and its edges are stored once. A list that continues another is a member of that one, so
 * they form a trie. Its root is the empty list, which has the first of their slots.
 *
 * @param parents by slot, the list that each source or list is a member of. A list's slot is higher
 *     than its parent's
 */
public record SharedLists(int sources, LocalFile.Block<char[]> parents) {
  /** Computes the values of the lists from those of the sources. */
  public void evaluate(long[] values, Merger merger, ReadBuffers buffers) {
    char[] lists = buffers.chars(parents);
    Arrays.fill(values, sources, parents.length(), merger.identity());
    if (merger.kind() == Merger.Kind.ADD) {
      for (int slot = 0; slot < sources; slot++) {
        values[lists[slot]] += values[slot];
      }
    } else {
      mergeIntoParents(0, sources, lists, values, merger);
    }
    mergeIntoParents(sources + 1, parents.length(), lists, values, merger);
  }

  /** It leaves out the root, since a job's own merge of all the values might overflow. */
  private void mergeIntoParents(int from, int to, char[] lists, long[] values, Merger merger) {
    for (int slot = to - 1; slot >= from; slot--) {
      if (lists[slot] != sources) {
        values[lists[slot]] = merger.apply(values[lists[slot]], values[slot]);
      }
    }
  }
}
