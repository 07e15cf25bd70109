/**
 * Names for numbered vertices, read from a list of vertices as in Common Crawl's web graphs, and
 * written to the output in place of the numbers.
 */
package tessera.graph.names;
