/** A cluster's status as text and as JSON. */
package tessera.cli.status;
