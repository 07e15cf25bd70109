/** Counters that outside clients read and add to. */
package tessera.jobs.counters;
