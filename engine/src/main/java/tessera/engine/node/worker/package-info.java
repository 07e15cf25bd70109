/**
 * A worker: it sends heartbeats, carries those of others, and takes part in the epochs that name
 * it. Start at {@link tessera.engine.node.worker.WorkerNode}.
 */
package tessera.engine.node.worker;
