/** What the leader writes to the cluster's record, and how a new leader reads it back. */
package tessera.engine.record;
