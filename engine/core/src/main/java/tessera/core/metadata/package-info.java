/**
 * What the leader writes to the cluster's metadata store, and how a new leader reads it back.
 *
 * <p>Five controllers commit a write on three disks, so it survives the loss of any two. Three
 * controllers put it on each that is up. While one is not, {@link
 * tessera.core.metadata.RollbackMarks} lets a later leader notice the loss of the other two.
 */
package tessera.core.metadata;
