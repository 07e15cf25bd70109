/** How a serving job saves its graphs and its tables of values; see {@link tessera.core.saved}. */
package tessera.graph.serving;
