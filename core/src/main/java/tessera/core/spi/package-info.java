/**
 * Everything that the engine is handed: time, threads, the network, files and the metadata store.
 * Real processes and the simulator each implement these, and the engine cannot tell which it has.
 */
package tessera.core.spi;
