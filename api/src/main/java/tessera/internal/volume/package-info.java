/** The identity of mounted file systems, which both a client and a node can take. */
package tessera.internal.volume;
