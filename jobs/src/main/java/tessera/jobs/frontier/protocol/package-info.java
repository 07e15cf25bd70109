/**
 * What a gateway and the frontier job say to each other: a {@link
 * tessera.jobs.frontier.protocol.Command} in an {@link tessera.jobs.frontier.protocol.Envelope},
 * and an {@link tessera.jobs.frontier.protocol.Answer}.
 */
package tessera.jobs.frontier.protocol;
