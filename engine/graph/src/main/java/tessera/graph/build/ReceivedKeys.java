package tessera.graph.build;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import tessera.core.step.TaskThread;
import tessera.graph.ids.PackedIds;
import tessera.graph.layout.KeyBlock;

/** The keys that groups have sent towards one partition. */
public final class ReceivedKeys {
  /** By group, then by channel. */
  private final SortedMap<Long, SortedMap<Integer, List<KeyBlock>>> blocks = new TreeMap<>();

  /** Callable from several threads at once. */
  public synchronized void add(long group, int channel, KeyBlock block) {
    blocks
        .computeIfAbsent(group, _ -> new TreeMap<>())
        .computeIfAbsent(channel, _ -> new ArrayList<>())
        .add(block);
  }

  /** Translates ids. */
  @FunctionalInterface
  interface Lookup {
    void find(long[] ids, int count, int[] indexes);
  }

  List<PackedIds> all() {
    return blocks.values().stream()
        .flatMap(channels -> channels.values().stream())
        .flatMap(List::stream)
        .map(KeyBlock::ids)
        .toList();
  }

  /** For each group and each of its channels, what the lookup makes of each key. */
  SortedMap<Long, int[][]> translate(Lookup lookup, TaskThread thread) {
    int most = all().stream().mapToInt(PackedIds::count).max().orElse(0);
    long[] ids = new long[most];
    int[] found = new int[most];
    SortedMap<Long, int[][]> byGroup = new TreeMap<>();
    blocks.forEach(
        (group, channels) -> {
          int[][] indexes = new int[channels.lastKey() + 1][0];
          channels.forEach(
              (channel, keys) -> {
                indexes[channel] = new int[keys.stream().mapToInt(KeyBlock::count).sum()];
                for (KeyBlock block : keys) {
                  thread.checkAborted();
                  block.ids().unpack(ids);
                  lookup.find(ids, block.count(), found);
                  System.arraycopy(found, 0, indexes[channel], block.firstKey(), block.count());
                }
              });
          byGroup.put(group, indexes);
        });
    return byGroup;
  }
}
