/** Communities of any undirected graph, for jobs to call. It uses only the public API. */
package tessera.graph.leiden;
