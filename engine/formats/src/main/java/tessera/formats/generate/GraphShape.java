package tessera.formats.generate;

import java.util.function.LongFunction;

/** A kind of graph, as a function from a link's number to its ends. For one thread at a time. */
sealed interface GraphShape permits Crawl, FetchLog, Rmat, Web {
  /** Pages that share a host when they are written as URLs. The end is exclusive. */
  record Site(long start, long end) {
    boolean holds(long page) {
      return page >= start && page < end;
    }
  }

  /** Makes {@code count} links from number {@code first}. */
  void fill(long first, int count, long[] sources, long[] targets);

  /** Makes the links with these numbers, which may be in any order. */
  default void fill(long[] numbers, int count, long[] sources, long[] targets) {
    // Backwards, since each is made in the first place of the arrays.
    for (int i = count - 1; i >= 0; i--) {
      fill(numbers[i], 1, sources, targets);
      sources[i] = sources[0];
      targets[i] = targets[0];
    }
  }

  /** Some page. Consecutive numbers give different pages, far apart, while pages last. */
  long page(long number);

  /** Finds a page's site. */
  LongFunction<Site> sites();
}
