/** A driver: the process in which one job is admitted and runs its program. */
package tessera.core.driver;
