package tessera.formats.parsed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tessera.core.input.Split;
import tessera.protocol.Placement;

/**
 * Gives each split to a partition. The largest goes first, to the least loaded partition on a
 * machine that stores it, or to the least loaded of all if those have their share already.
 */
final class SplitPlacement {
  /** A partition may take this many times its share of the bytes, so that a read stays local. */
  private static final double MOST_SHARES = 1.25;

  private SplitPlacement() {}

  /** Each split's partition. */
  static int[] assign(List<Split> splits, Placement placement) {
    List<Integer> all = IntStream.range(0, placement.partitions()).boxed().toList();
    Map<String, List<Integer>> onHost = new HashMap<>();
    for (int partition : all) {
      String host = placement.machines().get(placement.ownerOf(partition)).host();
      onHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(partition);
    }
    double most = MOST_SHARES * splits.stream().mapToDouble(Split::bytes).sum() / all.size();
    long[] loads = new long[all.size()];
    Comparator<Integer> byLoad = Comparator.comparingLong(partition -> loads[partition]);
    int[] partitions = new int[splits.size()];
    List<Integer> largestFirst =
        IntStream.range(0, splits.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> -splits.get(index).bytes()))
            .toList();
    for (int index : largestFirst) {
      Split split = splits.get(index);
      partitions[index] =
          split.hosts().stream()
              .flatMap(host -> onHost.getOrDefault(host, List.of()).stream())
              .min(byLoad)
              .filter(local -> loads[local] == 0 || loads[local] + split.bytes() <= most)
              .orElseGet(() -> all.stream().min(byLoad).orElseThrow());
      loads[partitions[index]] += split.bytes();
    }
    return partitions;
  }
}
