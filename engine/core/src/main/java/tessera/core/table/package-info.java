/**
 * A worker's changing tables. An update is combined on its sender ({@code access}), travels in a
 * message to its {@link tessera.core.table.OwnedTable}, merges into a partition's pending version,
 * joins the frozen one at the barrier, and leaves in that partition's next snapshot.
 *
 * <p>{@code partition} says what every partition does. {@code dense} holds those of tables whose
 * keys come from an input table, and {@code log} all others. {@code primitive} is the unboxed
 * arithmetic beneath them.
 */
package tessera.core.table;
