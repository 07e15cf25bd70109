/** How much memory a job will need, from a sample of its input. */
package tessera.graph.estimate;
