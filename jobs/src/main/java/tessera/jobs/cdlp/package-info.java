/** Community detection by label propagation. */
package tessera.jobs.cdlp;
