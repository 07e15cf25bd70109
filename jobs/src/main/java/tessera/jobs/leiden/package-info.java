/** Communities of high modularity, by the Leiden algorithm. */
package tessera.jobs.leiden;
