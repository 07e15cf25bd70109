package tessera.graph.layout;

import java.util.List;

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
    List<PopularTarget> popular) {}
