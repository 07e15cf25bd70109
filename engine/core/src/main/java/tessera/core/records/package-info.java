/**
 * The copy of the controllers' records in the cluster's {@code --store}, from which a cluster can
 * start without any of its disks.
 *
 * <p>{@link tessera.core.records.RecordLog} lies beneath the leader's {@code Term}. It copies each
 * write to the store once the controllers have it, so the copy is always a state that they have
 * had. Whatever confirms or deletes something waits at its {@link tessera.core.spi.RecordGate}.
 * {@link tessera.core.records.RecordDirectory} has the layout and the fence. {@link
 * tessera.core.records.Comparison} says which records count, and {@link
 * tessera.core.records.RecordImport} puts the copy in the place of older ones.
 */
package tessera.core.records;
