/**
 * How a round sends values along edges. Kernels hand a {@code Scatter} the values of their sources,
 * block by block. It sums them in the worker's {@code RoundMemory}, and its {@code Outbound} sends
 * the totals, one for each target, without their keys. {@code Changes} can put the change in each
 * value in its place, and a {@code Predictor} takes from that what the receiver can foresee. An
 * {@code Inbound} merges the totals into a table.
 */
package tessera.graph.exchange;
