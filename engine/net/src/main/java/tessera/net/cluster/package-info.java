/** The cluster directory: where the controllers are, and the credentials that admit a peer. */
package tessera.net.cluster;
