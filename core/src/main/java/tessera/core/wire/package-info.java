/**
 * The messages that nodes exchange, and how they and the metadata store become bytes.
 *
 * <p>Every frame holds one {@link tessera.core.wire.Message}. Inside those, the members of an epoch
 * send each other {@link tessera.core.wire.EpochMessage}s, and a client sends a {@link
 * tessera.core.wire.Request} and gets a {@link tessera.core.wire.Reply}. The other records are
 * their parts. None has code to encode it: {@link tessera.core.wire.Wire} goes by its declaration.
 */
package tessera.core.wire;
