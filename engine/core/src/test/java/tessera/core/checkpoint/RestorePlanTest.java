package tessera.core.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.core.store.Manifest;
import tessera.protocol.Frames;
import tessera.protocol.Placement;
import tessera.protocol.SavedFileName;
import tessera.protocol.Wire;

/** A frontier's checkpoint on 600 workers, in which every chain is as long as it may be. */
class RestorePlanTest {
  private static final int WORKERS = 600;
  private static final int PARTITIONS = 32 * WORKERS;
  private static final SavedFileName FILE = new SavedFileName(1L << 40, 0);
  private static final List<Manifest.Segment> CHAIN =
      IntStream.range(0, 160)
          .mapToObj(at -> new Manifest.Segment(FILE, 1000L * at, 1000, -at))
          .toList();

  private final Placement placement =
      new Placement(
          IntStream.range(0, PARTITIONS).map(partition -> partition % WORKERS).toArray(),
          Collections.nCopies(WORKERS, new Placement.Machine("host", 1, 1 << 30)));
  private final Manifest manifest =
      new Manifest(
          1,
          1,
          new byte[0],
          List.of(new Manifest.SavedFile(FILE, List.of("a", "b", "c"), 0, 160_000)),
          IntStream.range(0, PARTITIONS)
              .mapToObj(partition -> new Manifest.Chain(0, partition, true, CHAIN))
              .toList(),
          0);

  private final RestorePlan plan =
      new RestorePlan(manifest, placement, Map.of(), /* checksKeys= */ false, /* opens= */ true);

  @Test
  void everySegmentGoesToItsOwnerOnceAndInOrderInMessagesThatStaySmall() {
    int[] restored = new int[PARTITIONS];

    do {
      Map<Integer, byte[]> commands = plan.nextCommands();
      assertThat(commands.values().stream().mapToLong(each -> each.length).sum())
          .isLessThan(Frames.MAX_VALUE_BYTES / 10);
      commands.forEach((worker, command) -> follow(worker, command, restored));
    } while (plan.stepDone(RestorePlan.Result.WHOLE).isEmpty());

    assertThat(restored).containsOnly(CHAIN.size());
  }

  @Test
  void nothingIsAppliedOnTopOfASegmentThatWasNotFound() {
    var failed = new RestorePlan.Result(List.of(), List.of(FILE), List.of(), /* opened= */ false);

    assertThat(plan.nextCommands()).hasSize(WORKERS);

    assertThat(plan.stepDone(failed)).contains(failed);
  }

  private void follow(int worker, byte[] command, int[] restored) {
    for (Manifest.Chain chain : Wire.decode(RestorePlan.Command.class, command).chains()) {
      int from = restored[chain.partition()];
      restored[chain.partition()] += chain.segments().size();
      assertThat(placement.ownerOf(chain.partition())).isEqualTo(worker);
      assertThat(chain.segments()).isEqualTo(CHAIN.subList(from, restored[chain.partition()]));
    }
  }
}
