package tessera.graph.layout;

import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which of a partition's vertices the bare values from each group are for. */
public final class RoutingTable {
  public static final RoutingTable EMPTY = new RoutingTable(new TreeMap<>());

  private final long[] groups;

  /** For each group and each of its channels, the index of each key's vertex. */
  private final int[][][] vertices;

  private RoutingTable(SortedMap<Long, int[][]> byGroup) {
    groups = byGroup.keySet().stream().mapToLong(Long::longValue).toArray();
    vertices = byGroup.values().toArray(int[][][]::new);
  }

  /** The vertex of each key on one group's channel. */
  public int[] verticesOf(long group, int channel) {
    return vertices[Arrays.binarySearch(groups, group)][channel];
  }

  /** With what is new, and without the groups that are not among the ascending live ones. */
  public RoutingTable with(Map<Long, int[][]> added, long[] live) {
    SortedMap<Long, int[][]> byGroup = new TreeMap<>(added);
    for (int i = 0; i < groups.length; i++) {
      if (Arrays.binarySearch(live, groups[i]) >= 0) {
        byGroup.putIfAbsent(groups[i], vertices[i]);
      }
    }
    return new RoutingTable(byGroup);
  }

  long bytes() {
    return Arrays.stream(vertices)
        .flatMap(Arrays::stream)
        .mapToLong(keys -> 4L * keys.length)
        .sum();
  }
}
