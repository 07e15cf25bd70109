package tessera.engine.membership;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tessera.engine.step.Placement;
import tessera.engine.wire.Member;
import tessera.engine.wire.Plan;

/**
 * Finds the workers of one epoch whose kernels keep taking far longer, for each partition, than the
 * others'. Lives on the loop.
 *
 * <p>A move is made only when it should pay: what counts is how much shorter rounds would have been
 * without those who would leave. Among hundreds of machines, another is often nearly as slow.
 */
final class SlowKernels {
  /** However cheap a move is, a worker must first have cost this much. */
  static final long LEAST_LOST_MICROS = 1_000_000;

  private static final double SLOW_FACTOR = 2.5;
  private static final double ALSO_SLOW_FACTOR = 1.7;
  private static final int WORKERS_PER_LEAVER = 25;
  private static final long LEAST_LAG_MICROS = 20_000;
  private static final int ROUNDS_OF_EVIDENCE = 3;

  /** Nobody knows how many rounds are left, so a move must promise to pay within this many. */
  private static final int ROUNDS_TO_PAY = 10;

  /** A job that has lost the price of this many moves is a long one, and can wait for its gain. */
  private static final int MOVES_OF_A_LONG_JOB = 4;

  /** The worst round is left out of what was lost: a pause of everyone can explain one round. */
  private record Evidence(int rounds, long lostMicros, long worstMicros) {
    Evidence plus(long lag) {
      return new Evidence(
          rounds + 1, lostMicros + Math.min(lag, worstMicros), Math.max(lag, worstMicros));
    }

    boolean pays(long moveMicros) {
      return rounds >= ROUNDS_OF_EVIDENCE
          && lostMicros >= Math.max(LEAST_LOST_MICROS, moveMicros)
          && (lostMicros / (rounds - 1) * ROUNDS_TO_PAY >= moveMicros
              || lostMicros >= MOVES_OF_A_LONG_JOB * moveMicros);
    }
  }

  private final Plan plan;
  private final Paces paces;
  private final long moveMicros;
  private final Placement placement;
  private final int[] owned;
  private final Map<String, Evidence> evidence = new HashMap<>();

  SlowKernels(Plan plan, Paces paces, long moveMicros) {
    this.plan = plan;
    this.paces = paces;
    this.moveMicros = moveMicros;
    placement = plan.placement();
    owned = placement.partitionCounts();
  }

  /** Takes how long each worker's kernels ran in one round, and returns who should leave. */
  List<Member> judge(long[] computeMicros) {
    long[] microsEach = new long[owned.length];
    Arrays.setAll(microsEach, worker -> computeMicros[worker] / Math.max(1, owned[worker]));
    BitSet slow = findSlow(microsEach);
    if (slow.isEmpty()) {
      paces.sawEvenRound();
      return List.of();
    }
    paces.sawSlowness();
    if (!accuse(slow, microsEach)) {
      return List.of();
    }
    List<Integer> leaving = slowest(mostLeavers());
    leaving.forEach(worker -> paces.takeForHeavy(placement.partitionsOf(worker)));
    return leaving.stream().map(plan.members()::get).toList();
  }

  /** Measures everyone against the median, and drops the evidence against those who kept up. */
  private BitSet findSlow(long[] microsEach) {
    // Workers with no partitions would make any that has one look slow.
    long[] sorted =
        IntStream.range(0, owned.length)
            .filter(worker -> owned[worker] > 0)
            .mapToLong(worker -> microsEach[worker])
            .sorted()
            .toArray();
    long median = sorted[(sorted.length - 1) / 2];
    BitSet slow = new BitSet();
    for (int worker = 0; worker < owned.length; worker++) {
      Member member = plan.members().get(worker);
      if (microsEach[worker] * owned[worker] >= LEAST_LAG_MICROS / 4) {
        paces.measured(member, microsEach[worker], median);
      }
      long lag = (microsEach[worker] - median) * owned[worker];
      if (microsEach[worker] >= SLOW_FACTOR * median && lag >= LEAST_LAG_MICROS) {
        slow.set(worker);
      } else {
        evidence.remove(member.name());
      }
    }
    return slow;
  }

  /** Adds what each slow worker cost to the evidence, and returns whether a move would now pay. */
  private boolean accuse(BitSet slow, long[] microsEach) {
    long without = roundWithoutSlowest(microsEach);
    boolean worthMoving = false;
    for (int worker : slow.stream().toArray()) {
      long lag = Math.max(0, microsEach[worker] * owned[worker] - without);
      Evidence against =
          evidence.merge(
              plan.members().get(worker).name(),
              new Evidence(1, 0, lag),
              (before, _) -> before.plus(lag));
      worthMoving |= against.pays(moveMicros) && !paces.ownsHeavy(plan, worker);
    }
    return worthMoving;
  }

  /** What the round would have taken had the slowest left their work to the others. */
  private long roundWithoutSlowest(long[] microsEach) {
    // Two that are equally slow must not excuse each other, though they leave one at a time.
    long accused = plan.members().stream().filter(this::isAccused).count();
    List<Integer> leaving = slowest(Math.max(accused, mostLeavers()));
    long slowestLeft =
        IntStream.range(0, owned.length)
            .filter(worker -> !leaving.contains(worker))
            .mapToLong(worker -> microsEach[worker] * owned[worker])
            .max()
            .orElse(0);
    return slowestLeft * owned.length / Math.max(1, owned.length - leaving.size());
  }

  /** A move costs the same for one worker as for several, so the next slowest leave with it. */
  private List<Integer> slowest(long most) {
    List<Member> members = plan.members();
    return IntStream.range(0, members.size())
        .filter(
            worker ->
                isAccused(members.get(worker)) || paces.of(members.get(worker)) >= ALSO_SLOW_FACTOR)
        .filter(worker -> !paces.ownsHeavy(plan, worker))
        .boxed()
        .sorted(Comparator.comparingDouble(worker -> -paces.of(members.get(worker))))
        .limit(most)
        .toList();
  }

  private int mostLeavers() {
    return Math.max(1, plan.members().size() / WORKERS_PER_LEAVER);
  }

  private boolean isAccused(Member worker) {
    Evidence against = evidence.get(worker.name());
    return against != null && against.rounds >= ROUNDS_OF_EVIDENCE;
  }
}
