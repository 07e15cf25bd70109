package tessera.core.step;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tessera.api.Partitioner;
import tessera.protocol.Placement;

/**
 * A move that is about to be made, as one member of the present epoch sees it. It may yet be called
 * off, or come out otherwise.
 *
 * @param executors for each member, a name for its executor that is the same in every epoch
 * @param nextOwners for each partition, a member of this epoch, or -1 for one that is yet to join
 * @param leaving the members that will be gone afterwards
 * @param loaded whether this epoch has finished loading
 */
public record Handover(
    Placement placement,
    List<String> executors,
    int worker,
    int[] nextOwners,
    int[] leaving,
    boolean loaded) {
  /**
   * What waiting for a giver's answer throws if that is empty: it no longer has what it offered.
   */
  public static final class Withdrawn extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Whether any member may go, so that the next owners only keep copies. */
  public boolean isSpare() {
    return leaving.length == placement.workers();
  }

  /** The partitions that this worker is to adopt, ascending. */
  public int[] adopted() {
    return IntStream.range(0, nextOwners.length)
        .filter(each -> nextOwners[each] == worker && placement.ownerOf(each) != worker)
        .toArray();
  }

  /** All that this worker is to own, ascending. */
  public int[] owned() {
    return IntStream.range(0, nextOwners.length)
        .filter(each -> nextOwners[each] == worker)
        .toArray();
  }

  /** The workers from which this one takes anything. */
  public int[] givers() {
    return IntStream.concat(
            Arrays.stream(adopted()).map(placement::ownerOf),
            Arrays.stream(leaving).filter(each -> Arrays.binarySearch(heirsOf(each), worker) >= 0))
        .distinct()
        .toArray();
  }

  /**
   * Which of a giver's items, other than partitions, come here. Few go elsewhere if the heirs
   * change. One that has the number of a partition may be its rows, and goes where that does.
   */
  public IntPredicate shareOf(int giver) {
    List<Integer> heirs = Arrays.stream(heirsOf(giver)).boxed().toList();
    return item -> {
      if (!heirs.isEmpty()
          && item < nextOwners.length
          && placement.ownerOf(item) == giver
          && nextOwners[item] >= 0) {
        return nextOwners[item] == worker;
      }
      long seed = Partitioner.mix(item + 1L);
      return heirs.stream()
          .max(Comparator.comparingLong(it -> Partitioner.mix(seed + executors.get(it).hashCode())))
          .equals(Optional.of(worker));
    };
  }

  /**
   * The workers that share what a leaving one holds apart from its partitions, ascending. They are
   * those that get its partitions, so that it needs no more connections.
   */
  private int[] heirsOf(int giver) {
    if (!isLeaving(giver)) {
      return new int[0];
    }
    int[] heirs =
        Arrays.stream(placement.partitionsOf(giver))
            .map(partition -> nextOwners[partition])
            .filter(owner -> owner >= 0)
            .distinct()
            .sorted()
            .toArray();
    return heirs.length > 0
        ? heirs
        : IntStream.range(1, placement.workers())
            .map(offset -> (giver + offset) % placement.workers())
            .filter(each -> !isLeaving(each))
            .limit(1)
            .toArray();
  }

  public boolean isLeaving(int member) {
    return Arrays.stream(leaving).anyMatch(each -> each == member);
  }
}
