/** The network and the scheduler. Real processes and the simulator each implement them. */
package tessera.protocol.spi;
