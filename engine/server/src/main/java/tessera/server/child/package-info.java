/**
 * Child processes on a real machine: {@link tessera.server.child.JvmLauncher} starts and watches
 * them, and {@link tessera.server.child.ParentPipe} is their end of the connection.
 */
package tessera.server.child;
