/** A published table as a job's input. */
package tessera.core.kernel.published;
