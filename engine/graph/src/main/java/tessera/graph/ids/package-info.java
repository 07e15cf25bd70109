/**
 * Vertex ids, which are any 64 bits and are ordered as unsigned numbers: counting, numbering,
 * packing and finding them, and their range partitioning.
 */
package tessera.graph.ids;
