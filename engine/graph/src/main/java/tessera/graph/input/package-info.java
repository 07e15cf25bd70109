/** What a graph's options mean for its files, before any of them is loaded. */
package tessera.graph.input;
