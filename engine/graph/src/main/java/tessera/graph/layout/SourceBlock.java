package tessera.graph.layout;

import org.jspecify.annotations.Nullable;

/**
 * Consecutive sources of one partition, as its group's external edges see them. They have the slots
 * from 1, in the order of their ids.
 *
 * @param tile which tile of each {@link TargetBlock} holds its edges
 * @param hubSlots the slots of its hubs
 * @param firstHub the number in the group of the first of those, from 0
 * @param popularRows its edges to the group's popular targets: row r + 1 for target r
 */
public record SourceBlock(
    int tile, int sources, char[] hubSlots, int firstHub, @Nullable GroupedRows popularRows) {
  long bytes() {
    return 2L * hubSlots.length + (popularRows == null ? 0 : popularRows.bytes());
  }
}
