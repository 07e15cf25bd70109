package tessera.graph.layout;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which of a partition's vertices the bare values from each group are for. */
public final class RoutingTable {
  public static final RoutingTable EMPTY = new RoutingTable(new TreeMap<>());

  private final long[] groups;

  /** For each group and each of its channels, the index of each key's vertex. */
  private final int[][][] vertices;

  /** What each relay last combined, by the first of its groups. */
  private final Map<Long, Combined> combined = new HashMap<>();

  private record Combined(long[] groups, int[] vertices) {}

  private RoutingTable(SortedMap<Long, int[][]> byGroup) {
    groups = byGroup.keySet().stream().mapToLong(Long::longValue).toArray();
    vertices = byGroup.values().toArray(int[][][]::new);
  }

  /**
   * The vertex of each key on one group's channel, or of the distinct keys of several groups whose
   * totals a relay has combined.
   */
  public int[] verticesOf(long[] senders, int channel) {
    return senders.length == 1 ? verticesOf(senders[0], channel) : unionOf(senders, channel);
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

  private int[] verticesOf(long group, int channel) {
    return vertices[Arrays.binarySearch(groups, group)][channel];
  }

  private synchronized int[] unionOf(long[] senders, int channel) {
    Combined known = combined.get(senders[0]);
    if (known == null || !Arrays.equals(known.groups, senders)) {
      List<int[]> each = Arrays.stream(senders).mapToObj(one -> verticesOf(one, channel)).toList();
      known = new Combined(senders, RelayTable.union(each));
      combined.put(senders[0], known);
    }
    return known.vertices;
  }
}
