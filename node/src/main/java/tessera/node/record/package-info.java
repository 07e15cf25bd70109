/**
 * The engine's record, and the choice of the controller that holds it, on any ZooKeeper.
 *
 * <p>A write waits in {@code QueuedRecords} for the thread of {@link
 * tessera.node.record.Leadership}. {@code Values} turns it into operations on the {@code Layout},
 * and the term's {@code Fence} applies them through a {@link tessera.node.record.Session}.
 */
package tessera.node.record;
