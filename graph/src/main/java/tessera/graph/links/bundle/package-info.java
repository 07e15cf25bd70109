/**
 * What a worker holds of the links ({@code HeldLinks}). A {@code Bundle} is the {@code
 * LinkPartition}s that it loaded together, with one route for all of their links. A partition has
 * its {@code Pages}, and an {@code Inflow} that says which of them arriving values are for; a
 * relay's {@code Confluence} says the same of values that pass.
 *
 * <p>{@code BundleBuilder} makes a bundle from {@code Inbox}es: it numbers the {@code Sources}, and
 * sorts the links by target in {@code Buckets}.
 */
package tessera.graph.links.bundle;
