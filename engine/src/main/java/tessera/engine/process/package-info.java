/**
 * The child processes in which a job's code runs. {@link tessera.engine.process.ProcessPool} is the
 * node's side, and {@link tessera.engine.process.ChildEndpoint} the child's.
 */
package tessera.engine.process;
