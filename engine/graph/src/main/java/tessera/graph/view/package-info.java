/**
 * A graph as the core and its kernels see it: an input table, visits of its vertices, tables read
 * and updated by vertex index, and values sent along the edges.
 */
package tessera.graph.view;
