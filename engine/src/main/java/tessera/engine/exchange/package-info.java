/**
 * How a step's parcels get from their senders to their owners: batched, relayed and counted.
 *
 * <p>In the order that a parcel meets them: a lane of {@code StepLanes} writes it into {@code
 * OpenBatches}; the batch leaves by an {@code Outlet} and arrives at an {@code Inlet}; and {@code
 * Mesh} hands the parcel to the step, or relays it. {@link tessera.engine.exchange.Exchange} is the
 * way in, and {@link tessera.engine.exchange.Grid} says who talks to whom.
 */
package tessera.engine.exchange;
