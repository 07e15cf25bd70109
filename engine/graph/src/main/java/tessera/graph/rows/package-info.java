/**
 * Rows, the one form that a graph has between its files and its layout. A row is a source with the
 * targets and weights of its edges, in no order; a row without edges only says that its source is a
 * vertex. Rows are kept in blocks of a few thousand edges, each sorted by source.
 */
package tessera.graph.rows;
