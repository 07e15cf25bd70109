package tessera.graph.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive sources of one partition, as its group's external edges see them. They have the slots
 * from 0, in the order of their ids.
 *
 * @param tile which tile of each {@link TargetBlock} holds its edges
 * @param hubSlots the slots of its hubs
 * @param firstHub the number in the group of the first of those, from 0
 * @param firstPopular which of the group's popular routes is that of its row 0
 * @param popularRows its edges to popular targets, each of which is a row
 * @param lists null if its sources share none
 * @param externalEdges how many of its edges leave the partition, with those of a list counted once
 */
public record SourceBlock(
    int tile,
    int sources,
    char[] hubSlots,
    int firstHub,
    int firstPopular,
    List<GroupedRows> popularRows,
    List<Mirror> mirrors,
    @Nullable SharedLists lists,
    long externalEdges) {
  /** The most rows for popular targets. Row 0 is no target's. */
  public static final int POPULAR_ROWS = 64;

  /** How many values it has. */
  public int slots() {
    return lists == null ? sources : lists.parents().length();
  }

  public SourceBlock with(@Nullable SharedLists found, long external) {
    return new SourceBlock(
        tile, sources, hubSlots, firstHub, firstPopular, popularRows, mirrors, found, external);
  }
}
