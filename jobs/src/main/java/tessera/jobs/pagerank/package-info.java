/** PageRank, from link files to rank files. */
package tessera.jobs.pagerank;
