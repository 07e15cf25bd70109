/** What the leader writes to the cluster's metadata store, and how a new leader reads it back. */
package tessera.core.metadata;
