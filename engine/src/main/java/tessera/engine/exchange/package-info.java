/**
 * How a step's parcels get from their senders to their owners: batched, relayed and counted.
 *
 * <p>{@link tessera.engine.exchange.Exchange} begins a {@link tessera.engine.exchange.Transfer} for
 * each step. A lane of {@code StepLanes} writes a parcel into {@code OpenBatches}; the batch leaves
 * by an {@code Outlet} and arrives at an {@code Inlet}; and the transfer there hands the parcel to
 * its step, or relays it. Remote reads are {@code Questions}.
 *
 * <p>The rest says who talks to whom: parcels follow a {@link tessera.engine.exchange.Grid}, whose
 * width {@link tessera.engine.exchange.Hops} chooses, and orders a {@link
 * tessera.engine.exchange.Tree}. {@link tessera.engine.exchange.StorageNeighbours} keeps a store to
 * the same paths.
 */
package tessera.engine.exchange;
