/**
 * What the engine is handed, besides the network and the scheduler of {@link tessera.protocol.spi}:
 * files, processes and the metadata store. Real processes and the simulator each implement these,
 * and the engine cannot tell which it has.
 */
package tessera.core.spi;
