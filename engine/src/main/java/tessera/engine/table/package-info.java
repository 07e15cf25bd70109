/**
 * A worker's changing tables. An update is combined on its sender ({@link
 * tessera.engine.table.NumberUpdates}), travels in a parcel to its {@link
 * tessera.engine.table.HeldTable}, merges into a partition's pending version, joins the frozen one
 * at the barrier, and leaves in that partition's next snapshot.
 */
package tessera.engine.table;
