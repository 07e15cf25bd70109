/**
 * How a round sends values along edges. Kernels hand a {@code Scatter} the values of their sources,
 * block by block. It sums them in the worker's {@code RoundMemory}, and its {@code Outbound} sends
 * the totals without their keys. An {@code Inbound} merges them into a table.
 */
package tessera.graph.exchange;
