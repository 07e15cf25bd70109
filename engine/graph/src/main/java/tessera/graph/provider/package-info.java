/** Where the core enters this library: it picks the input table for each kind of graph. */
package tessera.graph.provider;
