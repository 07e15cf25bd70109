/**
 * The metadata store and leader election, on an embedded or an external ZooKeeper.
 *
 * <p>A write waits in {@code QueuedMetadataStore} for the thread of {@link
 * tessera.server.metadata.Leadership}. {@code KeyIndex} turns it into operations on the {@code
 * ZnodeLayout}, and the term's {@code Fence} applies them through a {@link
 * tessera.server.metadata.Session}.
 */
package tessera.server.metadata;
