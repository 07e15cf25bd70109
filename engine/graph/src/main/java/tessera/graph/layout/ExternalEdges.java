package tessera.graph.layout;

import java.util.List;
import java.util.function.Function;

/**
 * The edges of a group's partitions that leave their source's partition.
 *
 * @param tiles how many source blocks the group was built with
 * @param hubs how many sources are hubs
 * @param popularRoutes by row, for the targets that source blocks sum for themselves
 * @param keys all targets
 * @param popular the targets that most of the group's edges point at, for status reports
 */
public record ExternalEdges(
    int tiles,
    int hubs,
    List<TargetBlock> targetBlocks,
    List<List<Route>> popularRoutes,
    List<KeyBlock> keys,
    List<PopularTarget> popular) {
  /** All of its {@link #share}s together, in their order. */
  public static ExternalEdges of(List<ExternalEdges> shares) {
    return new ExternalEdges(
        shares.getFirst().tiles,
        shares.getFirst().hubs,
        all(shares, ExternalEdges::targetBlocks),
        all(shares, ExternalEdges::popularRoutes),
        all(shares, ExternalEdges::keys),
        all(shares, ExternalEdges::popular));
  }

  /** One of so many pieces of each of its lists. */
  public ExternalEdges share(int index, int shares) {
    return new ExternalEdges(
        tiles,
        hubs,
        piece(targetBlocks, index, shares),
        piece(popularRoutes, index, shares),
        piece(keys, index, shares),
        piece(popular, index, shares));
  }

  private static <T> List<T> piece(List<T> all, long index, int pieces) {
    return all.subList(
        (int) (index * all.size() / pieces), (int) ((index + 1) * all.size() / pieces));
  }

  private static <T> List<T> all(
      List<ExternalEdges> shares, Function<ExternalEdges, List<T>> list) {
    return shares.stream().map(list).flatMap(List::stream).toList();
  }
}
