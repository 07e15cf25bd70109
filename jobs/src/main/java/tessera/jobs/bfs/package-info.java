/** Breadth-first search from one source. */
package tessera.jobs.bfs;
