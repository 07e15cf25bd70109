/** Outside reads and updates, and everything else that is asked of a running cluster. */
package tessera.client;
