/**
 * Running a job's program so that it needs no recovery code: all that it observes is recorded with
 * each checkpoint, and replayed to it after a fault.
 */
package tessera.core.driver.program;
