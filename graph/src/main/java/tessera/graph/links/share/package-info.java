/**
 * The controller's decisions in a load. Nothing here affects an answer, only its cost.
 *
 * <p>{@code Speeds} gives each worker a share. {@code Readers} deals out the splits, to machines
 * that hold them. From a {@code Sample} of what was read come the {@code Costs} of the ids; {@code
 * Division} gives each worker {@code Stretch}es of them, mostly those that it read; and {@code
 * Cutting} makes those into a range for each partition.
 */
package tessera.graph.links.share;
