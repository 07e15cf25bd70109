/**
 * Links as a kernel sees them: visits of its pages, tables read and updated by page number, and
 * values sent along the links.
 */
package tessera.graph.view;
