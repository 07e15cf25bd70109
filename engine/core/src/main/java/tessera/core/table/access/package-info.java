/**
 * The sender's side of a table: how one thread combines its updates before they leave, and caches
 * what it reads from other workers. {@link tessera.core.table.access.ThreadContext} is the way in.
 */
package tessera.core.table.access;
