package tessera.graph.links.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tessera.engine.step.Lanes;
import tessera.graph.links.bundle.Confluence;
import tessera.graph.links.route.KeyBlock;

/**
 * The keys of routes that a worker relays in one step. Combining is only an economy, so if it would
 * take much of the heap they are all forgotten, and their values will be forwarded.
 */
final class PassingKeys {
  /** At most: a place here, a total here, and a page at the owner. */
  private static final int BYTES_A_KEY = 16;

  private static final int HEAP_SHARES = 12;

  /** By partition, then by bundle. */
  private final Map<Integer, SortedMap<Long, List<KeyBlock>>> blocks = new TreeMap<>();

  private long roomForKeys;

  PassingKeys(long heapBytes) {
    roomForKeys = heapBytes / HEAP_SHARES / BYTES_A_KEY;
  }

  /** Of a bundle's blocks for a partition, all must be added or none. */
  synchronized void add(long bundle, KeyBlock block) {
    roomForKeys -= block.count();
    if (roomForKeys < 0) {
      blocks.clear();
    } else {
      blocks
          .computeIfAbsent(block.partition(), _ -> new TreeMap<>())
          .computeIfAbsent(bundle, _ -> new ArrayList<>())
          .add(block);
    }
  }

  /** Once all have passed: gives them up, for the confluences that are worth having. */
  Map<Integer, Confluence> drain(Lanes lanes) throws IOException {
    var partitions = List.copyOf(blocks.entrySet());
    Map<Integer, Confluence> learnt = new ConcurrentSkipListMap<>();
    lanes.forEach(
        partitions.size(),
        (_, item) ->
            Confluence.of(partitions.get(item).getValue())
                .ifPresent(confluence -> learnt.put(partitions.get(item).getKey(), confluence)));
    blocks.clear();
    return learnt;
  }
}
