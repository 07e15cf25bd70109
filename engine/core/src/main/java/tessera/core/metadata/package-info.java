/**
 * What the leader writes to the cluster's metadata store, and how a new leader reads it back.
 *
 * <p>A write counts as saved once it would survive the loss of any two disks. Five controllers
 * commit on three anyway. With three, {@code WitnessedStore} waits for the last of them, or for a
 * worker that stands in for it. {@link tessera.core.metadata.Takeover} catches up from that worker.
 */
package tessera.core.metadata;
