/** Connected components of any graph, for jobs to call. It uses only the public API. */
package tessera.graph.components;
