/** The tasks of those rules for links that need more than one record at a time. */
package tessera.graph.links;
