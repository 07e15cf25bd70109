/** Core numbers, as an example of a built graph. */
package tessera.jobs.kcore;
