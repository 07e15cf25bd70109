/**
 * The names and versions of published tables. The leader's {@link
 * tessera.core.coordinator.catalog.Catalog} records them, has their files repaired, and says when
 * those may go. {@link tessera.core.coordinator.catalog.TableRequests} answers clients, and {@code
 * PublishedInputTable} lets other jobs read a table.
 */
package tessera.core.coordinator.catalog;
