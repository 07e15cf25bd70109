package tessera.engine.membership;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Plan;

/**
 * Finds a worker whose kernels keep taking far longer, for each partition, than the others'.
 *
 * <p>That may be the machine or its data. If moving the partitions moves the slowness with them,
 * they are remembered as heavy, and whoever owns them is not blamed.
 */
public final class Stragglers {
  private static final double SLOW_FACTOR = 2.5;
  private static final long LEAST_LAG_MICROS = 20_000;
  private static final long LEAST_LOST_MICROS = 1_000_000;
  private static final int ROUNDS_OF_EVIDENCE = 3;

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
  }

  /**
   * Judges the latest round that every worker has reported.
   *
   * @param firstRoundStep steps before it loaded and restored, and are not judged
   * @param moveMicros what moving partitions is likely to cost
   */
  public Optional<Member> tick(
      Roster roster, Plan plan, long epoch, long firstRoundStep, long moveMicros) {
    if (epoch != judgedEpoch) {
      judgedEpoch = epoch;
      judgedStep = 0;
      evidence.clear();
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
      return Optional.empty();
    }
    judgedStep = step;
    int[] owned = new int[timings.size()];
    Arrays.stream(plan.owners()).forEach(owner -> owned[owner]++);
    long[] micros = new long[timings.size()];
    Arrays.setAll(
        micros, worker -> computeMicros(timings.get(worker), step) / Math.max(1, owned[worker]));
    return judge(plan, micros, owned, Math.max(LEAST_LOST_MICROS, moveMicros));
  }

  /** How long a worker has lately taken over a partition, where 1 is the median. */
  public double pace(Member worker) {
    return paces.getOrDefault(worker.name(), 1.0);
  }

  private Optional<Member> judge(Plan plan, long[] micros, int[] owned, long worthMicros) {
    // Workers with no partitions would make any that has one look slow.
    long[] sorted =
        IntStream.range(0, micros.length)
            .filter(worker -> owned[worker] > 0)
            .mapToLong(worker -> micros[worker])
            .sorted()
            .toArray();
    long median = sorted[(sorted.length - 1) / 2];
    Optional<Member> straggler = Optional.empty();
    evenRounds++;
    for (int worker = 0; worker < micros.length; worker++) {
      Member member = plan.members().get(worker);
      if (median * owned[worker] >= LEAST_LAG_MICROS) {
        paces.put(member.name(), 0.7 * pace(member) + 0.3 * micros[worker] / median);
      }
      long lag = (micros[worker] - median) * owned[worker];
      if (micros[worker] < SLOW_FACTOR * median || lag < LEAST_LAG_MICROS) {
        evidence.remove(member.name());
        continue;
      }
      evenRounds = 0;
      Evidence against =
          evidence.merge(member.name(), new Evidence(1, 0, lag), (before, _) -> before.plus(lag));
      int[] partitions = plan.placement().partitionsOf(worker);
      if (straggler.isEmpty()
          && against.rounds >= ROUNDS_OF_EVIDENCE
          && against.lostMicros >= worthMicros
          && Arrays.stream(partitions).noneMatch(heavy::get)) {
        Arrays.stream(partitions).forEach(heavy::set);
        straggler = Optional.of(member);
      }
    }
    if (evenRounds >= ROUNDS_OF_EVIDENCE) {
      heavy.clear();
    }
    return straggler;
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
