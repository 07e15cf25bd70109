package tessera.graph.layout;

import java.util.List;

/**
 * A source with so many edges that a value for each target would hold up the round. All of its
 * targets get the same value, so it sends that once to each partition, whose owner has the targets
 * (vertex mirroring: Yan et al., WWW 2015). Weighted graphs have none, as their values differ.
 */
public record Mirror(int slot, List<Route> routes) {}
