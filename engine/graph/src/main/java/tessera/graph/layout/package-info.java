/**
 * How a worker holds edges, and the loops that a round runs over them.
 *
 * <p>A {@code LocalGraph} has the {@code PartitionGroup}s that a worker loaded. Whatever grows with
 * the number of edges is in blocks of a group's {@code GroupFiles}, which stay on the heap as far
 * as the {@code MemoryBudget} allows, and are otherwise read from the disk one at a time.
 *
 * <p>A <em>source</em> is a vertex that has edges, and a <em>sink</em> is one that has none. The
 * sources of an {@code EdgePartition} are cut into {@code SourceBlock}s, whose values fit a core's
 * own cache and are named by 16-bit <em>slots</em>. An edge is one of two kinds:
 *
 * <ul>
 *   <li><b>Internal</b>, if its target is in the same partition. It is kept in {@code GroupedRows}
 *       with the other edges of its source block.
 *   <li><b>External</b>. It is kept in a {@code TargetBlock}, with the group's other edges to
 *       nearby targets, and its value travels by propagation blocking (Beamer et al., IPDPS 2017):
 *       the source block writes it to a bin, and the target block sums its bin. The targets are the
 *       group's <em>keys</em>. Their owners were sent them at loading, and keep a {@code
 *       RoutingTable}, so a round sends only totals, each message along a {@code Route}.
 * </ul>
 *
 * <p>Without weights, targets that many sources of a block begin with are {@code SharedLists},
 * whose edges are stored and summed once.
 *
 * <p>Edges of both kinds are kept apart if they lead to sinks, so that a round can leave them out.
 *
 * <p>Skew gets three exceptions among external edges. The values of <em>hubs</em>, the sources with
 * most edges, are kept together, and target blocks read them directly. Edges to a <em>popular</em>
 * target are summed by their source block. A source with a vast number of edges has a {@code
 * Mirror} in each partition, which is sent its value once.
 */
package tessera.graph.layout;
