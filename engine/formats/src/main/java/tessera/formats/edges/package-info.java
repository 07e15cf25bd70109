/** Reads the edges of graphs, on top of {@link tessera.formats.records}. */
package tessera.formats.edges;
