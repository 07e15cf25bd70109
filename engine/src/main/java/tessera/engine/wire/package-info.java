/**
 * The messages that nodes exchange, and how they and the record become bytes.
 *
 * <p>Every frame holds one {@link tessera.engine.wire.Message}. Inside those, the members of an
 * epoch send each other {@link tessera.engine.wire.EpochMessage}s, and a client sends a {@link
 * tessera.engine.wire.Request} and gets a {@link tessera.engine.wire.Reply}. The other records are
 * their parts. None has code to encode it: {@link tessera.engine.wire.Wire} goes by its
 * declaration.
 */
package tessera.engine.wire;
