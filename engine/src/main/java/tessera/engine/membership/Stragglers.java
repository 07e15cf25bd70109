package tessera.engine.membership;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.engine.task.Ticks;
import tessera.engine.wire.Member;
import tessera.engine.wire.Message;
import tessera.engine.wire.Plan;

/**
 * Watches one epoch for workers that the job would be faster without: one whose process keeps
 * standing still, and those with {@link SlowKernels}. Lives on the loop.
 */
public final class Stragglers {
  /** Stalls are undercounted, so a process that reports this much is under half speed. */
  private static final int STALLED_PERCENT = 45;

  private final Roster roster;
  private final Plan plan;
  private final long epoch;
  private final Paces paces;
  private final SlowKernels slowKernels;
  private final long patienceTicks;
  private final Map<String, Long> stalledSinceTick = new HashMap<>();
  private long judgedStep;

  /**
   * How an epoch was set up.
   *
   * @param lastStep the steps up to this one loaded and restored, and are not judged
   * @param moveMicros what moving partitions is likely to cost
   */
  public record SetUp(long lastStep, long moveMicros) {}

  public Stragglers(Roster roster, Plan plan, long epoch, Paces paces, SetUp setUp) {
    this.roster = roster;
    this.plan = plan;
    this.epoch = epoch;
    this.paces = paces;
    judgedStep = setUp.lastStep;
    slowKernels = new SlowKernels(plan, paces, setUp.moveMicros);
    patienceTicks =
        Math.max(SlowKernels.LEAST_LOST_MICROS, setUp.moveMicros) * Ticks.PER_SECOND / 1_000_000;
  }

  /** Returns who should leave, which is nearly always nobody. */
  public List<Member> tick() {
    return stalling().map(List::of).orElseGet(this::judgeLatestRound);
  }

  /** One that has stalled far more than the others for as long as a move takes. */
  private Optional<Member> stalling() {
    int[] percents =
        progress()
            .mapToInt(each -> each.map(Message.JobProgress::stalledPercent).orElse(0))
            .toArray();
    int median = Arrays.stream(percents).sorted().toArray()[(percents.length - 1) / 2];
    for (int worker = 0; worker < percents.length; worker++) {
      Member member = plan.members().get(worker);
      if (percents[worker] < median + STALLED_PERCENT) {
        stalledSinceTick.remove(member.name());
        continue;
      }
      // A partition that fills the heap makes its owner stall too, whoever that is.
      paces.sawSlowness();
      long since = stalledSinceTick.computeIfAbsent(member.name(), _ -> roster.now());
      if (roster.now() - since >= patienceTicks && !paces.ownsHeavy(plan, worker)) {
        paces.takeForHeavy(plan.placement().partitionsOf(worker));
        paces.set(member, 100.0 / (100 - percents[worker]));
        return Optional.of(member);
      }
    }
    return Optional.empty();
  }

  /** Judges the latest round that every worker has reported, unless that has been done. */
  private List<Member> judgeLatestRound() {
    List<List<Message.Timing>> timings =
        progress().map(each -> each.map(Message.JobProgress::timings).orElse(List.of())).toList();
    long step =
        timings.stream()
            .mapToLong(each -> each.isEmpty() ? 0 : each.getLast().step())
            .min()
            .orElse(0);
    if (step <= judgedStep) {
      return List.of();
    }
    judgedStep = step;
    return slowKernels.judge(
        timings.stream().mapToLong(each -> computeMicros(each, step)).toArray());
  }

  /** What each member last said of this epoch, in the order of their seats. */
  private Stream<Optional<Message.JobProgress>> progress() {
    return plan.members().stream().map(member -> roster.progress(member, epoch));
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
