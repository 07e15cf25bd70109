/**
 * Graphs that the cluster keeps between jobs, and their columns. The core holds them as {@linkplain
 * tessera.core.kernel.kept pieces and parts}; this package says what is in those.
 *
 * <pre>
 * a part of the base:  rows, and names, as in a saved graph; the ids of its vertices;
 *                      the index of its pages; its built form
 * a part of a column:  8 bytes for each of its vertices
 * </pre>
 *
 * <p>A column is in the order of the vertices, and holds no ids. So a job may cut it into other
 * partitions than its writer did, or give the vertices other numbers. Start at {@link
 * tessera.graph.kept.KeptGraphTable}.
 */
package tessera.graph.kept;
