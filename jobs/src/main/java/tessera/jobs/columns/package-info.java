/** The jobs behind {@code tessera graph export} and {@code tessera graph load}. */
package tessera.jobs.columns;
