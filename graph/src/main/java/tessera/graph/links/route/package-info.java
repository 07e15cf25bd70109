/**
 * A bundle's links, sorted by target and laid out for the cache. A {@code Route} is made of {@code
 * Strip}s. A {@code Ferry} gathers the values that some strips need, and a {@code Scan} merges them
 * by target. A {@code Fan} stands for a page with too many links for that. The targets themselves
 * are kept apart, as {@code KeyBlock}s, since only loading needs them.
 */
package tessera.graph.links.route;
