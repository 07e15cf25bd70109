package tessera.graph.links.bundle;

import org.jspecify.annotations.Nullable;
import tessera.engine.table.dense.DenseKeys;
import tessera.graph.links.ids.IdIndex;

/** One partition's pages, numbered from 0 in the unsigned order of their ids. Never changes. */
public final class Pages implements DenseKeys {
  private final long[] ids;
  private final int[] outDegrees;
  private final double @Nullable [] outWeights;

  // Built on first use, as a job that only sends along its links never looks up an id. A race
  // builds it twice, and its fields are final.
  private @Nullable IdIndex index;

  /** Takes the arrays. Without weights, every link weighs 1. */
  public Pages(long[] ids, int[] outDegrees, double @Nullable [] outWeights) {
    this.ids = ids;
    this.outDegrees = outDegrees;
    this.outWeights = outWeights;
  }

  @Override
  public int count() {
    return ids.length;
  }

  @Override
  public long id(int page) {
    return ids[page];
  }

  @Override
  public int indexOf(long id) {
    return index().indexOf(id);
  }

  @Override
  public void indexesOf(long[] wanted, int count, int[] pages) {
    index().indexesOf(wanted, count, pages);
  }

  private IdIndex index() {
    IdIndex known = index;
    if (known == null) {
      known = newIndex();
      index = known;
    }
    return known;
  }

  public long outDegree(int page) {
    return outDegrees[page];
  }

  public double outWeight(int page) {
    return outWeights == null ? outDegrees[page] : outWeights[page];
  }

  IdIndex newIndex() {
    return new IdIndex(ids);
  }

  long bytes() {
    return (outWeights == null ? 12L : 20L) * ids.length;
  }
}
