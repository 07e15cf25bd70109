/**
 * Child processes on a real machine: {@link tessera.node.child.JvmLauncher} starts and watches
 * them, and {@link tessera.node.child.ParentPipe} is their end of the connection.
 */
package tessera.node.child;
