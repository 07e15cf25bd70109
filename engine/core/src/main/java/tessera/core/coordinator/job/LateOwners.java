package tessera.core.coordinator.job;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import tessera.core.health.HealthLedger;
import tessera.core.task.Ticks;
import tessera.protocol.Member;

/**
 * Finds the workers that have become slow since a first load gave them their shares. Only an owner
 * lays its partitions out, so all others wait for those, and would in every round. Runs on the
 * event loop.
 *
 * <p>Being late is not enough. A worker may have a heavy partition, which would only hold up the
 * next owner too. So it must also be short of processor time.
 */
final class LateOwners {
  /** Heartbeats may bring the news that a worker is done so much later than that of the others. */
  private static final int PATIENCE_TICKS = Ticks.PER_SECOND / 2;

  /** A worker must be so many times as slow as the others would be with its partitions. */
  private static final double MARGIN = 1.6;

  private final HealthLedger ledger;
  private final Barrier barrier;
  private int waitedTicks;

  LateOwners(HealthLedger ledger, Barrier barrier) {
    this.ledger = ledger;
    this.barrier = barrier;
  }

  /** At each tick while owners work. Returns the workers to relieve, and how slow each is. */
  Map<Member, Double> tick() {
    List<Member> members = barrier.plan.members();
    Set<Member> awaited = barrier.stragglers();
    int done = members.size() - awaited.size();
    waitedTicks = awaited.isEmpty() ? 0 : waitedTicks + 1;
    Map<Member, Double> late = new LinkedHashMap<>();
    if (waitedTicks >= PATIENCE_TICKS) {
      ToDoubleFunction<Member> slowness = ledger.processorSlowness(members);
      int[] partitions = barrier.plan.placement().partitionCounts();
      for (int rank = 0; rank < members.size(); rank++) {
        Member each = members.get(rank);
        if (partitions[rank] > 0
            && awaited.contains(each)
            && slowness.applyAsDouble(each) * done >= MARGIN * members.size()) {
          late.put(each, slowness.applyAsDouble(each));
        }
      }
    }
    return late;
  }
}
