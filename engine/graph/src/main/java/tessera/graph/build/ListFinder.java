package tessera.graph.build;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.core.input.LocalFile;
import tessera.graph.ids.Bits;
import tessera.graph.layout.SharedLists;

/**
 * Finds the {@link SharedLists} of one source block after another, in one pass over the rows.
 *
 * <p>A row follows the trie as far as it can. A hash table, which forgets on a collision, leads
 * from a list and the row's next few targets to the list that continues it. Where there is none,
 * the rest of the row is remembered as a <em>candidate</em>. The next row to reach a candidate
 * makes a list of what the two have in common. Rows are compared with lists in full, so what is
 * forgotten or mistaken costs only room.
 */
final class ListFinder {
  /** Takes the edges of a new list. */
  @FunctionalInterface
  interface Output {
    void add(int slot, int from, int to);
  }

  private static final int MIN_TARGETS = 3;
  private static final int MAX_TARGETS = 128;
  private static final int HASH_BITS = 14;

  /** For lists, and as many for candidates. */
  private static final int MAX_REMEMBERED_TARGETS = 1 << 16;

  /** After so many rows in which none has a list, the next ones are passed over. */
  private static final int ROWS_TRIED = 128;

  private static final int ROWS_PASSED_OVER = 4096;

  // By hash: a list's slot or 0, and where a candidate begins.
  private final char[] listByHash = new char[1 << HASH_BITS];
  private final char[] candidateByHash = new char[1 << HASH_BITS];

  // By slot.
  private final char[] parents;
  private final char[] starts;
  private final char[] lengths;

  private final long[] listTargets;
  private int listTargetCount;

  /** A ring. */
  private final long[] candidates;

  private int candidatesEnd;
  private int root;
  private int slots;
  private int rowsWithoutList;

  /** For blocks of so many slots, in partitions of so many edges at most. */
  ListFinder(int maxSlots, long edges) {
    parents = new char[maxSlots];
    starts = new char[maxSlots];
    lengths = new char[maxSlots];
    listTargets = new long[Math.clamp(edges, MAX_TARGETS, MAX_REMEMBERED_TARGETS)];
    candidates = new long[listTargets.length];
  }

  /** Turns to a block of so many sources. */
  void begin(int sources) {
    root = sources;
    slots = sources + 1;
    Arrays.fill(parents, (char) root);
    forget();
  }

  /** Takes the first targets of a source, and returns the first that is in none of its lists. */
  int share(int source, long[] targets, int from, int to, Output output) {
    if (++rowsWithoutList > ROWS_TRIED) {
      rowsWithoutList %= ROWS_TRIED + ROWS_PASSED_OVER;
      return from;
    }
    int list = root;
    int at = from;
    while (to - at >= MIN_TARGETS) {
      int next = follow(list, targets, at, Math.min(to - at, MAX_TARGETS), output);
      if (next == list) {
        break;
      }
      list = next;
      at += lengths[list];
      rowsWithoutList = 0;
    }
    parents[source] = (char) list;
    return at;
  }

  /** The block's lists, if it has any. */
  @Nullable SharedLists finish(LocalFile file) {
    return slots == root + 1 ? null : new SharedLists(root, file.append(parents, 0, slots));
  }

  /** Returns the list that continues one with the first of these targets, or else that one. */
  private int follow(int list, long[] targets, int at, int count, Output output) {
    int cell = hash(list, targets, at);
    int known = listByHash[cell];
    int common = 0;
    if (known > 0 && parents[known] == list) {
      common = common(listTargets, starts[known], targets, at, Math.min(count, lengths[known]));
      if (common == lengths[known]) {
        return known;
      } else if (common == count) {
        // A row that ends within a list is no reason to shorten it.
        return list;
      }
    }
    if (common < MIN_TARGETS) {
      common = common(candidates, candidateByHash[cell], targets, at, count);
    }
    if (common >= MIN_TARGETS && slots < parents.length) {
      int added = addList(list, targets, at, common);
      listByHash[cell] = (char) added;
      output.add(added, at, at + common);
      return added;
    }
    candidatesEnd = candidatesEnd + MAX_TARGETS > candidates.length ? 0 : candidatesEnd;
    System.arraycopy(targets, at, candidates, candidatesEnd, count);
    candidateByHash[cell] = (char) candidatesEnd;
    candidatesEnd += count;
    return list;
  }

  private int addList(int parent, long[] targets, int from, int count) {
    if (listTargetCount + count > listTargets.length) {
      forget();
    }
    parents[slots] = (char) parent;
    starts[slots] = (char) listTargetCount;
    lengths[slots] = (char) count;
    System.arraycopy(targets, from, listTargets, listTargetCount, count);
    listTargetCount += count;
    return slots++;
  }

  private void forget() {
    Arrays.fill(listByHash, (char) 0);
    listTargetCount = 0;
  }

  private static int hash(int list, long[] targets, int at) {
    long hash = list;
    for (int i = 0; i < MIN_TARGETS; i++) {
      hash = (Long.rotateLeft(hash, 29) + targets[at + i]) * Bits.GOLDEN;
    }
    return (int) (hash >>> (Long.SIZE - HASH_BITS));
  }

  private static int common(long[] known, int start, long[] targets, int at, int most) {
    int mismatch = Arrays.mismatch(known, start, start + most, targets, at, at + most);
    return mismatch < 0 ? most : mismatch;
  }
}
