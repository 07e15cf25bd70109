package tessera.formats.generate;

/** A kind of graph, as a function from a link's number to its ends. For one thread at a time. */
sealed interface GraphShape permits Rmat, Web {
  /** Makes {@code count} links from number {@code first}. */
  void fill(long first, int count, long[] sources, long[] targets);

  /** Makes the links with these numbers, which may be in any order. */
  void fill(long[] numbers, int count, long[] sources, long[] targets);

  /** Some page. Consecutive numbers give different pages, far apart, while pages last. */
  long page(long number);

  /** Which pages share a host when they are written as URLs. */
  Sites sites();
}
