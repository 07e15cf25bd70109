/**
 * The decisions that direct a load. They affect its cost, never an answer.
 *
 * <p>{@code SplitAssignment} gives splits to machines that hold them. From a {@code Sample} of what
 * was read comes a {@code CostHistogram} over the ids. {@code RangeAssignment} gives each worker
 * {@code Interval}s of it, mostly those that it read, and {@code RangePartitioner} cuts those into
 * a range for each partition.
 */
package tessera.graph.assign;
