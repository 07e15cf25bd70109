/** Submitting a job and following it. */
package tessera.cli.run;
