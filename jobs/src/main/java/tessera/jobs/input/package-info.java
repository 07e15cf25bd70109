/** What several jobs read beside their graphs. */
package tessera.jobs.input;
