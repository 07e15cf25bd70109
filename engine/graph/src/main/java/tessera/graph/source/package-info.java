/** Where the loader gets its edges from. */
package tessera.graph.source;
