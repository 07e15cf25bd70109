package tessera.storage.generate;

import static tessera.storage.generate.GraphRecipe.LINKS_A_HUB_LINK;

/** A recipe's links, by number: its shape with the skew that it asks for. For one thread. */
final class Graph {
  /** Links are made this many at a time, so that they stay in the processor's cache. */
  static final int BATCH_LINKS = 2048;

  private final GraphRecipe recipe;
  private final Shape shape;
  private final Dice ids;

  Graph(GraphRecipe recipe) {
    this.recipe = recipe;
    Dice dice = new Dice(recipe.seed());
    shape =
        recipe.shape().equals("web")
            ? new Web(recipe.links(), dice.fork(0))
            : new Rmat(recipe.links(), dice.fork(1));
    ids = dice.fork(2);
  }

  /** Makes {@code count} links from number {@code first}. */
  void fill(long first, int count, long[] sources, long[] targets) {
    shape.fill(first, count, sources, targets);
    // Page 0, so that a web graph stays sorted by source.
    for (int i = 0; i < Math.min(count, recipe.fanOut() - first); i++) {
      sources[i] = 0;
      targets[i] = shape.page(first + i);
    }
    for (int hub = 0; hub < recipe.hubs(); hub++) {
      // Low numbers are the shape's own busiest pages, which would get more than their fifth.
      long page = shape.page((1L << 20) - 1 - hub);
      for (int i = Math.floorMod(hub - first, LINKS_A_HUB_LINK); i < count; i += LINKS_A_HUB_LINK) {
        targets[i] = page;
      }
    }
    for (int i = 0; recipe.randomIds() && i < count; i++) {
      sources[i] = ids.roll(sources[i]);
      targets[i] = ids.roll(targets[i]);
    }
  }
}
