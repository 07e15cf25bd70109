/**
 * The child processes in which a job's code runs. {@link tessera.core.process.ProcessPool} is the
 * node's side, and {@link tessera.core.process.ChildEndpoint} the child's.
 */
package tessera.core.process;
