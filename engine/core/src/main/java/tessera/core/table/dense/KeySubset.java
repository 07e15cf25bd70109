package tessera.core.table.dense;

/**
 * Some of a partition's keys, such as a graph's sources: a bitmap with a rank directory (Jacobson,
 * FOCS 1989). Its members have the <em>positions</em> from 1, in order, and all other keys share
 * position 0. Never changes.
 */
public final class KeySubset {
  private final long[] words;

  /** By word, and after the last: how many members come before it. */
  private final int[] before;

  /** Shares a bitmap by key index. */
  public KeySubset(long[] words) {
    this.words = words;
    before = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      before[word + 1] = before[word] + Long.bitCount(words[word]);
    }
  }

  /** One more than it has members. */
  public int positions() {
    return before[words.length] + 1;
  }

  public int positionOf(int index) {
    long upToIt = words[index >>> 6] << ~index;
    return (before[index >>> 6] + Long.bitCount(upToIt)) & (int) (upToIt >> 63);
  }

  /** The position of the first member in or after a word of the bitmap. */
  int firstIn(int word) {
    return before[word] + 1;
  }

  /** Adds values by position to values by key index. */
  void addTo(long[] byIndex, long[] byPosition) {
    for (int word = 0, position = 1; word < words.length; word++) {
      for (long rest = words[word]; rest != 0; rest &= rest - 1) {
        byIndex[word * Long.SIZE + Long.numberOfTrailingZeros(rest)] += byPosition[position++];
      }
    }
  }

  /** The same, but it replaces them. */
  void copyTo(long[] byIndex, long[] byPosition) {
    for (int word = 0, position = 1; word < words.length; word++) {
      for (long rest = words[word]; rest != 0; rest &= rest - 1) {
        byIndex[word * Long.SIZE + Long.numberOfTrailingZeros(rest)] = byPosition[position++];
      }
    }
  }
}
