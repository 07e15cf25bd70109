package tessera.engine.membership;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.engine.step.Placement;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Plan;

/**
 * Finds a worker whose kernels keep taking far longer, for each partition, than the others', or
 * whose process keeps standing still.
 *
 * <p>That may be the machine or its data. If moving the partitions moves the slowness with them,
 * they are remembered as heavy, and whoever owns them is not blamed.
 *
 * <p>A move is made only when it should pay: what counts is how much shorter rounds would have been
 * without those who would leave. Among hundreds of machines, another is often nearly as slow.
 */
public final class Stragglers {
  private static final double SLOW_FACTOR = 2.5;
  private static final double ALSO_SLOW_FACTOR = 1.7;
  private static final int WORKERS_PER_LEAVER = 25;
  private static final long LEAST_LAG_MICROS = 20_000;
  private static final long LEAST_LOST_MICROS = 1_000_000;
  private static final int ROUNDS_OF_EVIDENCE = 3;

  /** Nobody knows how many rounds are left, so a move must promise to pay within this many. */
  private static final int ROUNDS_TO_PAY = 10;

  /** A job that has lost the price of this many moves is a long one, and can wait for its gain. */
  private static final int MOVES_OF_A_LONG_JOB = 4;

  /** Stalls are undercounted, so a process that reports this much is under half speed. */
  private static final int STALLED_PERCENT = 45;

  private final Map<String, Long> stalledSinceTick = new HashMap<>();
  private final BitSet heavy = new BitSet();
  private final Map<String, Evidence> evidence = new HashMap<>();
  private final Map<String, Double> paces = new HashMap<>();
  private long judgedEpoch;
  private long judgedStep;
  private int evenRounds;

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

  /**
   * Judges the latest round that every worker has reported, and returns who should leave.
   *
   * @param firstRoundStep steps before it loaded and restored, and are not judged
   * @param moveMicros what moving partitions is likely to cost
   */
  public List<Member> tick(
      Roster roster, Plan plan, long epoch, long firstRoundStep, long moveMicros) {
    if (epoch != judgedEpoch) {
      judgedEpoch = epoch;
      judgedStep = 0;
      evidence.clear();
      stalledSinceTick.clear();
    }
    Optional<Member> stalling = stalling(roster, plan, epoch, moveMicros);
    if (stalling.isPresent()) {
      return List.of(stalling.get());
    }
    List<List<Message.Timing>> timings =
        plan.members().stream()
            .map(
                member ->
                    roster
                        .progress(member, epoch)
                        .map(Message.JobProgress::timings)
                        .orElse(List.of()))
            .toList();
    long step =
        timings.stream()
            .mapToLong(each -> each.isEmpty() ? 0 : each.getLast().step())
            .min()
            .orElse(0);
    if (step < firstRoundStep || step <= judgedStep) {
      return List.of();
    }
    judgedStep = step;
    int[] owned = plan.placement().partitionCounts();
    long[] micros = new long[timings.size()];
    Arrays.setAll(
        micros, worker -> computeMicros(timings.get(worker), step) / Math.max(1, owned[worker]));
    return judge(plan, micros, owned, moveMicros);
  }

  /** How long a worker has lately taken over a partition, where 1 is the median. */
  public double pace(Member worker) {
    return paces.getOrDefault(worker.name(), 1.0);
  }

  /** One that has stalled far more than the others for as long as a move takes. */
  private Optional<Member> stalling(Roster roster, Plan plan, long epoch, long moveMicros) {
    int[] percents =
        plan.members().stream()
            .mapToInt(
                member ->
                    roster
                        .progress(member, epoch)
                        .map(Message.JobProgress::stalledPercent)
                        .orElse(0))
            .toArray();
    int median = Arrays.stream(percents).sorted().toArray()[(percents.length - 1) / 2];
    long patienceTicks = Math.max(LEAST_LOST_MICROS, moveMicros) * Ticks.PER_SECOND / 1_000_000;
    for (int worker = 0; worker < percents.length; worker++) {
      Member member = plan.members().get(worker);
      if (percents[worker] < median + STALLED_PERCENT) {
        stalledSinceTick.remove(member.name());
        continue;
      }
      // A partition that fills the heap makes its owner stall too, whoever that is.
      evenRounds = 0;
      long since = stalledSinceTick.computeIfAbsent(member.name(), _ -> roster.now());
      if (roster.now() - since >= patienceTicks && !ownsHeavy(plan, worker)) {
        Arrays.stream(plan.placement().partitionsOf(worker)).forEach(heavy::set);
        paces.put(member.name(), 100.0 / (100 - percents[worker]));
        return Optional.of(member);
      }
    }
    return Optional.empty();
  }

  private List<Member> judge(Plan plan, long[] micros, int[] owned, long moveMicros) {
    // Workers with no partitions would make any that has one look slow.
    long[] sorted =
        IntStream.range(0, micros.length)
            .filter(worker -> owned[worker] > 0)
            .mapToLong(worker -> micros[worker])
            .sorted()
            .toArray();
    long median = sorted[(sorted.length - 1) / 2];
    BitSet slow = new BitSet();
    for (int worker = 0; worker < micros.length; worker++) {
      Member member = plan.members().get(worker);
      if (micros[worker] * owned[worker] >= LEAST_LAG_MICROS / 4) {
        paces.put(member.name(), 0.7 * pace(member) + 0.3 * micros[worker] / Math.max(1, median));
      }
      long lag = (micros[worker] - median) * owned[worker];
      if (micros[worker] >= SLOW_FACTOR * median && lag >= LEAST_LAG_MICROS) {
        slow.set(worker);
      } else {
        evidence.remove(member.name());
      }
    }
    evenRounds = slow.isEmpty() ? evenRounds + 1 : 0;
    if (evenRounds >= ROUNDS_OF_EVIDENCE) {
      heavy.clear();
    }
    long without = slow.isEmpty() ? 0 : roundWithoutSlowest(plan, micros, owned);
    boolean worthMoving = false;
    for (int worker : slow.stream().toArray()) {
      long lag = Math.max(0, micros[worker] * owned[worker] - without);
      Evidence against =
          evidence.merge(
              plan.members().get(worker).name(),
              new Evidence(1, 0, lag),
              (before, _) -> before.plus(lag));
      worthMoving |= against.pays(moveMicros) && !ownsHeavy(plan, worker);
    }
    if (!worthMoving) {
      return List.of();
    }
    List<Integer> leaving = slowest(plan, mostLeavers(plan));
    Placement placement = plan.placement();
    leaving.forEach(worker -> Arrays.stream(placement.partitionsOf(worker)).forEach(heavy::set));
    return leaving.stream().map(plan.members()::get).toList();
  }

  /** What the round would have taken had the slowest left their work to the others. */
  private long roundWithoutSlowest(Plan plan, long[] micros, int[] owned) {
    // Two that are equally slow must not excuse each other, though they leave one at a time.
    long accused = plan.members().stream().filter(this::isAccused).count();
    List<Integer> leaving = slowest(plan, Math.max(accused, mostLeavers(plan)));
    long slowestLeft =
        IntStream.range(0, micros.length)
            .filter(worker -> !leaving.contains(worker))
            .mapToLong(worker -> micros[worker] * owned[worker])
            .max()
            .orElse(0);
    return slowestLeft * micros.length / Math.max(1, micros.length - leaving.size());
  }

  /** A move costs the same for one worker as for several, so the next slowest leave with it. */
  private List<Integer> slowest(Plan plan, long most) {
    List<Member> members = plan.members();
    return IntStream.range(0, members.size())
        .filter(
            worker ->
                isAccused(members.get(worker)) || pace(members.get(worker)) >= ALSO_SLOW_FACTOR)
        .filter(worker -> !ownsHeavy(plan, worker))
        .boxed()
        .sorted(Comparator.comparingDouble(worker -> -pace(members.get(worker))))
        .limit(most)
        .toList();
  }

  private static int mostLeavers(Plan plan) {
    return Math.max(1, plan.members().size() / WORKERS_PER_LEAVER);
  }

  private boolean isAccused(Member worker) {
    Evidence against = evidence.get(worker.name());
    return against != null && against.rounds >= ROUNDS_OF_EVIDENCE;
  }

  private boolean ownsHeavy(Plan plan, int worker) {
    return heavy.stream().anyMatch(partition -> plan.owners()[partition] == worker);
  }

  /** With very short rounds a worker may have moved on; its oldest timing then stands in. */
  private static long computeMicros(List<Message.Timing> timings, long step) {
    return timings.stream()
        .filter(timing -> timing.step() >= step)
        .findFirst()
        .orElseThrow()
        .computeMicros();
  }
}
