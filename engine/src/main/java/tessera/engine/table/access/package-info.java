/**
 * The sender's side of a table: how one lane combines its updates before they leave, and caches
 * what it reads from other workers. {@link tessera.engine.table.access.Workbench} is the way in.
 */
package tessera.engine.table.access;
