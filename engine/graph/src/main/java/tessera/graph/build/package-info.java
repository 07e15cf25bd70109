/**
 * Turns the edges that a worker was sent into the layout. No stage sorts more than one bucket.
 *
 * <ol>
 *   <li>Edges arrive in a partition's {@code Inbox}, in buckets by source.
 *   <li>{@code SourceBlockBuilder} makes a block of each bucket. It keeps the internal edges, and
 *       distributes the external ones into buckets by target.
 *   <li>{@code TargetBlockBuilder} makes blocks of those, and finds the keys.
 *   <li>Only when the keys of all groups have arrived does a partition know the vertices that have
 *       no edges. {@code VertexNumbering} then completes its {@code PartitionDraft}.
 * </ol>
 */
package tessera.graph.build;
