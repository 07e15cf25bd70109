/** Sizing a cluster for a job before it runs. */
package tessera.cli.plan;
