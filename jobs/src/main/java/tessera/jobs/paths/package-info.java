/** Shortest paths from one source. */
package tessera.jobs.paths;
