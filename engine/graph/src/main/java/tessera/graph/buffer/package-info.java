/**
 * The form and the memory that edges have while they load: {@code PackedEdges} in the {@code
 * EdgeBuffer}s of one {@code ChunkPool}.
 */
package tessera.graph.buffer;
