/**
 * Graphs for Tessera jobs. Start at {@link tessera.graph.Graph}. This package is the API; the
 * packages below it are the implementation, which a job's code cannot see.
 */
package tessera.graph;
