/**
 * A worker: it sends heartbeats, carries those of others, keeps checkpoint files, and starts an
 * executor for each job. Start at {@link tessera.core.worker.WorkerNode}.
 */
package tessera.core.worker;
