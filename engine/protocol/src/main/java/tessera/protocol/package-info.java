/**
 * The messages that nodes exchange, and how they and the metadata store become bytes.
 *
 * <p>Every frame holds one {@link tessera.protocol.Message}. Inside those, the members of an epoch
 * send each other {@link tessera.protocol.EpochMessage}s, and a client sends a {@link
 * tessera.protocol.Request} and gets a {@link tessera.protocol.Reply}. The other records are their
 * parts. None has code to encode it: {@link tessera.protocol.Wire} goes by its declaration.
 */
package tessera.protocol;
