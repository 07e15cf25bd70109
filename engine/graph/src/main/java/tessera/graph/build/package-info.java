/**
 * Turns sorted rows into the layout. No stage sorts more than a fixed number of edges at once, what
 * waits between stages is in a temporary file, and each block of the layout is written once.
 *
 * <ol>
 *   <li>A first pass over a partition's rows lists its {@code Sources}.
 *   <li>In a second, {@code SourceBlockBuilder} writes the internal edges, and distributes the
 *       external ones into {@code TargetBuckets}.
 *   <li>{@code TargetBlockBuilder} finds each bucket's keys. The result is a draft.
 *   <li>Only when the keys of all groups have arrived does a partition know its sinks. {@code
 *       VertexNumbering} then completes its {@code PartitionDraft}.
 *   <li>Only when the owners have replied does a group know which of its keys are sinks. {@code
 *       TargetBlockBuilder} then makes blocks of the buckets.
 * </ol>
 *
 * <p>{@code GroupBuilder} drives the first three stages, and {@code KeyExchange} the other two.
 * {@code GraphBuilder} keeps what they have done from one epoch to the next.
 *
 * <p>A partition of a kept graph has files, and needs none of this. {@code GroupReader} reads them,
 * and {@code Regrouping} joins groups.
 */
package tessera.graph.build;
