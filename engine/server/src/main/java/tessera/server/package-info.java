/**
 * The real processes: each gives the core real threads, a network, files and the metadata store.
 */
package tessera.server;
