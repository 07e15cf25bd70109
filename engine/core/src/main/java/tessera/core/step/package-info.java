/**
 * The interface between the protocols and the data. Loading, restoring and rounds are all made of
 * <em>steps</em>, which are the supersteps of the bulk synchronous parallel model: the leader sends
 * one command, every worker sends messages to any others, and the barrier returns one combined
 * report. An implementation of {@link tessera.core.step.Step} sees each message exactly once or
 * sees the epoch end. It knows nothing of connections, relays or faults.
 */
package tessera.core.step;
