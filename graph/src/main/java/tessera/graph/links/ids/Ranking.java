package tessera.graph.links.ids;

import java.util.Arrays;

/** Numbers the distinct ids of some lists from 0, in unsigned order. */
public sealed interface Ranking {
  /** A word of a bitmap is far cheaper than sorting an id. */
  int WORDS_AN_ID = 4;

  int distinct();

  /** The numbers of ids that were in the lists. */
  int[] ranksOf(long[] ids);

  static Ranking of(long[][] lists) {
    long least = -1;
    long most = 0;
    long count = 0;
    for (long[] ids : lists) {
      count += ids.length;
      for (long id : ids) {
        least = Bits.minUnsigned(least, id);
        most = Bits.maxUnsigned(most, id);
      }
    }
    long words = ((most - least) >>> 6) + 1;
    return words <= WORDS_AN_ID * count
        ? Dense.of(lists, least, Math.toIntExact(words))
        : Sparse.of(lists);
  }

  /** A bit for each id from the least, and how many are set before each word. */
  record Dense(long least, long[] bits, int[] before) implements Ranking {
    static Dense of(long[][] lists, long least, int words) {
      long[] bits = new long[words];
      for (long[] ids : lists) {
        mark(ids, least, bits);
      }
      int[] before = new int[words + 1];
      for (int word = 0; word < words; word++) {
        before[word + 1] = before[word] + Long.bitCount(bits[word]);
      }
      return new Dense(least, bits, before);
    }

    private static void mark(long[] ids, long least, long[] bits) {
      for (long id : ids) {
        bits[(int) ((id - least) >>> 6)] |= 1L << (id - least);
      }
    }

    @Override
    public int distinct() {
      return before[bits.length];
    }

    @Override
    public int[] ranksOf(long[] ids) {
      int[] ranks = new int[ids.length];
      for (int i = 0; i < ids.length; i++) {
        long offset = ids[i] - least;
        int word = (int) (offset >>> 6);
        ranks[i] = before[word] + Long.bitCount(bits[word] & ((1L << offset) - 1));
      }
      return ranks;
    }
  }

  /** The distinct ids, sorted. */
  record Sparse(int distinct, IdIndex index) implements Ranking {
    static Sparse of(long[][] lists) {
      IdCounts counts = new IdCounts();
      Arrays.stream(lists).forEach(ids -> counts.mention(ids, ids.length));
      long[] ascending = counts.ascending();
      return new Sparse(ascending.length, new IdIndex(ascending));
    }

    @Override
    public int[] ranksOf(long[] ids) {
      int[] ranks = new int[ids.length];
      index.indexesOf(ids, ids.length, ranks);
      return ranks;
    }
  }
}
