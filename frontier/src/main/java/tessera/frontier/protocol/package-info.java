/**
 * What a gateway and the frontier job say to each other: a {@link
 * tessera.frontier.protocol.Command} in an {@link tessera.frontier.protocol.Envelope}, and an
 * {@link tessera.frontier.protocol.Answer}.
 */
package tessera.frontier.protocol;
