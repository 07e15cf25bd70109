/**
 * The interfaces through which the core reaches the outside, besides the network and the scheduler
 * of {@link tessera.protocol.spi}: files, processes and the metadata store. Real processes and the
 * simulator each implement these, and the core cannot tell which it has.
 */
package tessera.core.spi;
