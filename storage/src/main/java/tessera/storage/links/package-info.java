/** Reads the edges of graphs, on top of {@link tessera.storage.records}. */
package tessera.storage.links;
