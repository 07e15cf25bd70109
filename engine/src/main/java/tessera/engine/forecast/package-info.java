/** How much memory a job will need, from a sample of its input. */
package tessera.engine.forecast;
