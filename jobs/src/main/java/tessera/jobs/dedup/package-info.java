/** Groups of nearly equal documents, by MinHash. */
package tessera.jobs.dedup;
