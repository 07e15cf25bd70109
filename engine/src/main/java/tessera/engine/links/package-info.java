/**
 * The table of links: how it is loaded, held and sent along.
 *
 * <p>Pages are cut into {@link tessera.engine.links.Ranges ranges} of equal cost, one for each
 * partition, and a link lives with its source.
 */
package tessera.engine.links;
