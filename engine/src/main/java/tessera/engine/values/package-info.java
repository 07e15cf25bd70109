/** An earlier job's results as an input. */
package tessera.engine.values;
