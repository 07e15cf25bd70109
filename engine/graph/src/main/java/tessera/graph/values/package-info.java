/** An earlier job's results as an input. */
package tessera.graph.values;
