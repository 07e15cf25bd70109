package tessera.formats.generate;

import static tessera.formats.generate.GraphRecipe.LINKS_A_HUB_LINK;

import java.util.Arrays;

/** A recipe's links, by number: its shape with the skew that it asks for. For one thread. */
final class GeneratedGraph {
  /** Links are made this many at a time, so that they stay in the processor's cache. */
  static final int BATCH_LINKS = 2048;

  /** A sparse id is the dense one followed by this many random bits. */
  private static final int SPARSE_BITS = 10;

  /** The links that {@link #fill} made last. */
  final long[] sources = new long[BATCH_LINKS];

  final long[] targets = new long[BATCH_LINKS];

  private final GraphRecipe recipe;
  private final GraphShape shape;
  private final CounterRandom ids;
  private final CounterRandom refetches;
  private final Permutation order;
  private final long[] hubs;
  private final long[] numbers = new long[BATCH_LINKS];

  GeneratedGraph(GraphRecipe recipe) {
    this.recipe = recipe;
    CounterRandom random = new CounterRandom(recipe.seed());
    shape =
        switch (recipe.shape()) {
          case "web" -> new Web(recipe.links(), recipe.traits().nonLocal(), random.fork(0));
          case "crawl" -> new Crawl(recipe.links(), recipe.traits(), random.fork(6));
          case "sites" -> new FetchLog(recipe.links(), recipe.visitPages(), random.fork(8));
          default -> new Rmat(recipe.links(), random.fork(1));
        };
    refetches = random.fork(7);
    ids = random.fork(2);
    order = new Permutation(recipe.links(), random.fork(3));
    hubs = new long[recipe.hubs()];
    // Low numbers are the shape's own busiest pages, which would get more than their fifth.
    Arrays.setAll(hubs, hub -> shape.page((1L << 20) - 1 - hub));
  }

  /** The URLs of this graph's vertices, by their dense numbers. */
  Urls urls() {
    CounterRandom random = new CounterRandom(recipe.seed()).fork(4);
    return new Urls(shape.sites(), shape instanceof FetchLog, random);
  }

  /**
   * Makes a batch of links, from line {@code first} and before {@code end}. Returns how many are
   * left if only refetched pages are wanted.
   */
  int fill(long first, long end) {
    int count = (int) Math.min(BATCH_LINKS, end - first);
    for (int i = 0; i < count; i++) {
      numbers[i] = recipe.shuffle() ? order.of(first + i) : first + i;
    }
    if (recipe.shuffle()) {
      shape.fill(numbers, count, sources, targets);
    } else {
      shape.fill(first, count, sources, targets);
    }
    if (recipe.fanOut() > 0 || hubs.length > 0) {
      addSkew(count);
    }
    int kept = recipe.refetched() < 1 ? refetch(count) : count;
    rename(sources, kept);
    rename(targets, kept);
    return kept;
  }

  /** Keeps the links of the pages that were fetched again, and gives one in eight a new target. */
  private int refetch(int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (CounterRandom.fraction(refetches.roll(sources[i])) < recipe.refetched()) {
        sources[kept] = sources[i];
        targets[kept++] = numbers[i] % 8 == 0 ? shape.page(numbers[i] / 8) : targets[i];
      }
    }
    return kept;
  }

  private void addSkew(int count) {
    for (int i = 0; i < count; i++) {
      if (numbers[i] < recipe.fanOut()) {
        // Page 0, so that a web graph stays sorted by source.
        sources[i] = 0;
        targets[i] = shape.page(numbers[i]);
      }
      int hub = (int) (numbers[i] % LINKS_A_HUB_LINK);
      if (hub < hubs.length) {
        targets[i] = hubs[hub];
      }
    }
  }

  private void rename(long[] vertices, int count) {
    if (recipe.ids() == GraphRecipe.Ids.HASHED) {
      for (int i = 0; i < count; i++) {
        vertices[i] = ids.roll(vertices[i]);
      }
    } else if (recipe.ids() == GraphRecipe.Ids.SPARSE) {
      for (int i = 0; i < count; i++) {
        vertices[i] =
            vertices[i] << SPARSE_BITS | ids.roll(vertices[i]) >>> (Long.SIZE - SPARSE_BITS);
      }
    }
  }
}
