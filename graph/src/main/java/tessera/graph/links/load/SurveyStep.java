package tessera.graph.links.load;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.engine.step.Lanes;
import tessera.engine.step.Placement;
import tessera.engine.step.Step;
import tessera.engine.wire.Wire;
import tessera.graph.links.bundle.Bundle;
import tessera.graph.links.bundle.HeldLinks;
import tessera.graph.links.bundle.LinkPartition;
import tessera.graph.links.ids.Bits;

/** At the start of a later epoch: drops what a worker no longer owns, and says what it lacks. */
record SurveyStep(HeldLinks heldLinks, Placement placement, int worker) implements Step {
  /**
   * What workers hold.
   *
   * @param missing the partitions whose owners lack their links
   * @param bare the partitions whose owners lack their pages, the missing ones included
   * @param heard the bundles whose keys every other partition has, if there is such a partition
   */
  record Report(int[] missing, int[] bare, long[] bundles, Optional<long[]> heard) {
    Report with(Report other) {
      return new Report(
          IntStream.concat(Arrays.stream(missing), Arrays.stream(other.missing)).toArray(),
          IntStream.concat(Arrays.stream(bare), Arrays.stream(other.bare)).toArray(),
          Bits.concatenate(bundles, other.bundles),
          heard.isEmpty()
              ? other.heard
              : heard.map(own -> Arrays.stream(own).filter(other::wasHeard).toArray()));
    }

    boolean wasHeard(long bundle) {
      return heard.isEmpty() || Arrays.binarySearch(heard.get(), bundle) >= 0;
    }
  }

  @Override
  public void send(Lanes lanes) {}

  @Override
  public byte[] finish(Lanes lanes) {
    heldLinks.keepOnly(partition -> placement.ownerOf(partition) == worker);
    int[] owned = placement.partitionsOf(worker);
    List<LinkPartition> members = heldLinks.members();
    return Wire.encode(
        Report.class,
        new Report(
            Arrays.stream(owned).filter(partition -> !heldLinks.holds(partition)).toArray(),
            Arrays.stream(owned)
                .filter(each -> !heldLinks.holds(each) || heldLinks.member(each).isBare())
                .toArray(),
            heldLinks.bundles().stream().mapToLong(Bundle::identity).toArray(),
            members.stream().allMatch(LinkPartition::isBare)
                ? Optional.empty()
                : Optional.of(heldLinks.heard())));
  }

  @Override
  public byte[] combine(byte[] report, byte[] other) {
    return Wire.encode(
        Report.class, Wire.decode(Report.class, report).with(Wire.decode(Report.class, other)));
  }
}
