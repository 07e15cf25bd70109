/** The local clustering coefficient. */
package tessera.jobs.lcc;
