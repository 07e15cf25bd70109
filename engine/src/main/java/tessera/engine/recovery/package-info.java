/**
 * A job's life on the leader: one epoch after another, each from the last recorded checkpoint,
 * until the job stops. Start at {@link tessera.engine.recovery.JobRun}.
 */
package tessera.engine.recovery;
