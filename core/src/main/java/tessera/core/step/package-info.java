/**
 * The seam between the protocols and the data. Loading, restoring and rounds are all made of
 * <em>steps</em>: the controller gives one order, every worker sends messages to any others, and a
 * counted barrier brings back one combined report. Code above this seam sees each message exactly
 * once or sees the epoch end, and knows nothing of connections, relays or faults.
 */
package tessera.core.step;
