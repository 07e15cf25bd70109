/** Checks the graph of a serving job that an earlier release began, before that is saved. */
package tessera.graph.upgrade;
