/**
 * Page ids, which are any 64 bits and are ordered as unsigned numbers. {@code IdCounts} counts
 * them, {@code Ranking} numbers them, {@code IdIndex} and {@code Boundaries} find them, and a
 * {@code Cut} divides them into {@code Ranges}, one for each partition.
 */
package tessera.graph.links.ids;
