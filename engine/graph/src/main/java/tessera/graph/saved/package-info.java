/**
 * Saved graphs: a graph's rows and names in a compact form, in any file store. {@link
 * tessera.graph.saved.Import} writes one, and it is then one more input format for the same load.
 * Rows are saved, and not the layout, which depends on the cluster.
 */
package tessera.graph.saved;
