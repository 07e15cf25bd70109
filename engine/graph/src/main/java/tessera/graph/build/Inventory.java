package tessera.graph.build;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.graph.ids.Bits;

/**
 * How far some workers are with the layouts of their partitions.
 *
 * @param missing the partitions that are in no group or draft of their owners
 * @param withoutKeys those in drafts or groups that have been sent no keys yet
 * @param groups the identities of the complete groups, and of drafts that have their keys
 * @param known the groups whose keys every numbered partition has, if there is such a partition
 * @param drafts how many groups are not complete
 * @param progress how much of those is done
 * @param vertices those of the complete groups
 * @param costs by partition of the complete groups, its work
 * @param shortOfDisk the workers on which the results of tasks take room that the rounds need
 */
public record Inventory(
    int[] missing,
    int[] withoutKeys,
    long[] groups,
    Optional<long[]> known,
    int drafts,
    long progress,
    long vertices,
    long edges,
    Map<Integer, Long> costs,
    int[] shortOfDisk) {
  public Inventory with(Inventory other) {
    Map<Integer, Long> allCosts = new TreeMap<>(costs);
    allCosts.putAll(other.costs);
    return new Inventory(
        both(missing, other.missing),
        both(withoutKeys, other.withoutKeys),
        Bits.concatenate(groups, other.groups),
        known.isEmpty()
            ? other.known
            : known.map(own -> Arrays.stream(own).filter(other::isKnown).toArray()),
        drafts + other.drafts,
        progress + other.progress,
        vertices + other.vertices,
        edges + other.edges,
        allCosts,
        both(shortOfDisk, other.shortOfDisk));
  }

  /** Whether rounds can run. */
  public boolean isComplete() {
    return missing.length == 0
        && withoutKeys.length == 0
        && drafts == 0
        && Arrays.stream(groups).allMatch(this::isKnown);
  }

  /** The work of each partition, once all are complete. */
  public long[] sizes() {
    return new TreeMap<>(costs).values().stream().mapToLong(Long::longValue).toArray();
  }

  /** What is left to exchange, once every draft has its keys. */
  public KeyExchange.Command exchange() {
    long[] all = Arrays.stream(groups).sorted().toArray();
    return new KeyExchange.Command(
        all, Arrays.stream(all).filter(group -> !isKnown(group)).toArray(), withoutKeys);
  }

  private boolean isKnown(long group) {
    return known.isEmpty() || Arrays.binarySearch(known.get(), group) >= 0;
  }

  private static int[] both(int[] one, int[] other) {
    return IntStream.concat(Arrays.stream(one), Arrays.stream(other)).toArray();
  }
}
