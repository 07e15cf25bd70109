/**
 * How a round sends values along edges. Kernels hand a {@code Scatter} the values of their sources,
 * block by block. It sends totals without their keys, under a {@code ValueHeader}. An {@code
 * Inbound} merges them into a table.
 */
package tessera.graph.exchange;
