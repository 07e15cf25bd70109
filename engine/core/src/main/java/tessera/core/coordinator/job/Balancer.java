package tessera.core.coordinator.job;

import static tessera.core.coordinator.job.RoundTimes.median;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.assignment.Balance;
import tessera.core.health.Judge;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Owners;
import tessera.protocol.Member;

/**
 * Proposes other owners when the rounds that remain would repay the move. Runs on the event loop.
 *
 * <p>Plans are made from each worker's median pace in the {@link RoundTimes}, and are credited only
 * with what they would have gained in the worst of the latest windows, so noise moves nothing.
 * Nobody knows how long a gain will last, so it is expected to last in proportion to how long it
 * has.
 *
 * <p>A short job cannot wait for much evidence. But preparing costs little, so a large gain is
 * proposed after two windows, and the rounds that run meanwhile show whether it still pays.
 */
final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  /** Less than this part of a round is within the error of the estimate. */
  private static final double LEAST_GAIN = 0.1;

  /** The same before there are all windows. */
  private static final double LEAST_EARLY_GAIN = 0.3;

  /** Until then, noise can make a usual worker seem nearly so slow, so it becomes no reserve. */
  private static final double EARLY_RESERVE_SLOWNESS = 2;

  /** If the rounds that remain are known, a gain is trusted for this many times its age. */
  private static final double TRUST = 8;

  /** Rounds that take longer than so many times their work wait for something else. */
  private static final double MAX_STRETCH = 2;

  /** A pause makes a serving job's clients wait, so it counts so many times. */
  private static final double SERVING_PAUSE_WEIGHT = 4;

  /** What any new epoch costs. */
  private static final double EPOCH_SECONDS = 0.3;

  /** The same on a wide cluster, where each of its dozen steps takes a while. */
  private static final double EPOCH_SECONDS_PER_WORKER = 0.02;

  /** What a graph's first rounds in an epoch take longer, in rounds. They send whole values. */
  static final double RESUMING_ROUNDS = 2;

  /** The least that taking up a partition adds to the pause, in rounds over it. */
  private static final double ADOPTION_ROUNDS = 2;

  /** What it costs a worker to send a partition, as a part of what it took to build and draft. */
  private static final double GIVING_COST = 0.25;

  /** However fast a worker is, it gets at most so many even shares, for its disk's sake. */
  private static final double MAX_SHARES = 2.5;

  /** No more of a worker's room is filled with tables, since the load needs some too. */
  private static final double MAX_ROOM = 0.5;

  /** Whether to pause for a move that is being prepared. */
  enum Verdict {
    PAYS,
    NOT_YET_KNOWN,
    WILL_NOT_PAY
  }

  /**
   * What a move would bring, in seconds.
   *
   * @param gain in each round, by the worst window
   * @param likelyGain the same by the median paces
   * @param preparing how long that takes, beside the rounds
   * @param delay by how much it holds those up
   * @param pause for how long no round runs
   * @param resuming by how much the first rounds after that are slower
   */
  private record Forecast(
      int[] owners,
      double gain,
      double likelyGain,
      double preparing,
      double delay,
      double pause,
      double resuming) {
    double cost() {
      return delay + pause + resuming;
    }
  }

  final RoundTimes times;

  private final JobMetadata metadata;
  private final Experience experience;
  private final List<Member> members;
  private long judgedWindows;
  private long roundsLeft = Long.MAX_VALUE;

  /** For how many rounds a move would have gained something. */
  private long gainingRounds;

  /** The last window that a preparation may have disturbed. */
  private long disturbedWindow;

  Balancer(JobMetadata metadata, Barrier barrier, Experience experience) {
    this.experience = experience;
    this.metadata = metadata;
    members = barrier.plan.members();
    times = new RoundTimes(metadata, barrier, experience.speeds);
  }

  /** A round or a pass has reached its barrier. The program expects so many rounds in all, or 0. */
  void reached(long round, long expectedRounds) {
    roundsLeft = expectedRounds >= Math.max(1, round) ? expectedRounds - round : Long.MAX_VALUE;
    times.reached(round);
  }

  /**
   * Better owners among these workers, who include all members, if they are worth a move now.
   *
   * @param tableShare what part of the job's tables each worker has room for
   * @param checkpointSeconds what the last one took, or 0
   */
  Optional<Owners> propose(
      List<Member> workers, ToDoubleFunction<Member> tableShare, double checkpointSeconds) {
    if (judgedWindows == times.count()) {
      return Optional.empty();
    }
    judgedWindows = times.count();
    List<RoundTimes.Window> windows = times.windows();
    int[] before = ownersAmong(workers);
    double round = roundTime(before, workers);
    double least =
        hasUntried(workers)
            ? LEAST_GAIN / 2 * round
            : (windows.size() < RoundTimes.WINDOWS ? LEAST_EARLY_GAIN : LEAST_GAIN) * round;
    List<Forecast> gaining =
        plans(before, workers, tableShare).stream()
            .map(after -> forecast(after, workers, checkpointSeconds))
            .filter(each -> each.gain >= least)
            .toList();
    if (gaining.isEmpty()) {
      gainingRounds /= 2;
      return Optional.empty();
    }
    gainingRounds =
        Math.max(
            gainingRounds + windows.getLast().rounds,
            windows.stream().mapToLong(each -> each.rounds).sum());
    // A cheap plan that does half of the work would only be followed by a second move.
    Forecast best =
        gaining.stream()
            .max(
                Comparator.comparingDouble(
                    each -> stretched(each.likelyGain) * roundsAfter(each) - each.cost()))
            .orElseThrow();
    if (stretched(best.gain) * Math.min(roundsAfter(best), TRUST * gainingRounds) <= best.cost()) {
      return Optional.empty();
    }
    LOG.info(
        "a move should take {} ms off rounds of {}, for {} ms beside them and a pause of {}",
        Math.round(1e3 * best.gain),
        Math.round(1e3 * round),
        Math.round(1e3 * best.preparing),
        Math.round(1e3 * best.pause));
    return Optional.of(
        new Owners(workers, best.owners, metadata.owners.get().orElseThrow().mostWorkers()));
  }

  /** How many rounds have yet to reach their barriers, if the program has said so. */
  OptionalLong roundsLeft() {
    return roundsLeft == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(roundsLeft);
  }

  /** What an epoch of so many workers takes to set up, even if they have all that they need. */
  static double epochSeconds(int workers) {
    return Math.max(EPOCH_SECONDS, EPOCH_SECONDS_PER_WORKER * workers);
  }

  /** The members prepare for these owners from now on, or for none. */
  void preparing(Optional<Owners> aim) {
    times.fixPaces(aim.stream().flatMap(each -> gainers(each).stream()).toList());
  }

  /**
   * Whether the pause for some owners among the members would be repaid, if it began now. Preparing
   * slows the takers, so a gain that has shrunk is given up only once the windows are free of that.
   */
  Verdict verdictOn(Owners aim, boolean stillPreparing, double checkpointSeconds) {
    disturbedWindow = stillPreparing ? times.count() + 1 : disturbedWindow;
    if (times.windows().isEmpty()) {
      // A worker that was late in the load may be no later than others in the rounds. Finding out
      // costs a slow round, which is worth it only where an epoch is dear.
      boolean dear = epochSeconds(members.size()) > Judge.LEAST_MOVE_SECONDS;
      Verdict hoped = dear && !times.hasMeasured() ? Verdict.NOT_YET_KNOWN : Verdict.PAYS;
      return roundsLeft > 0 ? hoped : Verdict.WILL_NOT_PAY;
    }
    Forecast now = forecast(Assignment.survivingOwners(aim, members), members, checkpointSeconds);
    double round = roundTime(ownersAmong(members), members);
    if (now.gain >= LEAST_GAIN / 2 * round
        && stretched(now.gain) * roundsLeft > now.pause + now.resuming) {
      return Verdict.PAYS;
    }
    return round * roundsLeft <= now.pause || times.count() >= disturbedWindow + RoundTimes.WINDOWS
        ? Verdict.WILL_NOT_PAY
        : Verdict.NOT_YET_KNOWN;
  }

  /** Notes who has less under these owners because of the move. */
  void adopting(Owners aim) {
    int[] had = counts(ownersAmong(members));
    int[] has = counts(Assignment.survivingOwners(aim, members));
    boolean anyIdle = Arrays.stream(had).anyMatch(count -> count == 0);
    IntStream.range(0, had.length)
        .filter(each -> has[each] < had[each] && (has[each] == 0 || !anyIdle))
        .forEach(each -> experience.speeds.relieved(members.get(each)));
  }

  private List<Member> gainers(Owners aim) {
    int[] before = ownersAmong(members);
    int[] after = Assignment.survivingOwners(aim, members);
    return IntStream.range(0, after.length)
        .filter(each -> after[each] != before[each])
        .mapToObj(each -> members.get(after[each]))
        .distinct()
        .toList();
  }

  private int[] counts(int[] owners) {
    int[] counts = new int[members.size()];
    Arrays.stream(owners).forEach(owner -> counts[owner]++);
    return counts;
  }

  /** Whether one is idle, and not for being slow. What it would add is no effect of noise. */
  private boolean hasUntried(List<Member> workers) {
    double[] loads = Balance.loads(ownersAmong(workers), times.inputSizes(), workers.size());
    return IntStream.range(0, loads.length)
        .anyMatch(
            each -> loads[each] == 0 && experience.speeds.slownessOf(workers.get(each)).isEmpty());
  }

  private int[] ownersAmong(List<Member> workers) {
    return Assignment.survivingOwners(metadata.owners.get().orElseThrow(), workers);
  }

  /** A serving job's workers may be idle for most of the time, and then nobody waits for them. */
  private double roundTime(int[] owners, List<Member> workers) {
    return median(
        times.windows().stream()
            .mapToDouble(
                each ->
                    metadata.job().serves()
                        ? each.roundSeconds
                        : each.roundTime(owners, owners, workers, false)));
  }

  private List<int[]> plans(
      int[] before, List<Member> workers, ToDoubleFunction<Member> tableShare) {
    double[] sizes = times.sizes();
    double all = Arrays.stream(sizes).sum();
    double most = Math.max(MAX_SHARES * all / workers.size(), Arrays.stream(sizes).max().orElse(0));
    double[] limits =
        workers.stream()
            .mapToDouble(each -> Math.min(most, MAX_ROOM * all * tableShare.applyAsDouble(each)))
            .toArray();
    if (times.windows().size() > 1) {
      return new Balance(before, sizes, times.pacesOf(workers), experience.laysOut())
          .plans(limits, times.windows().size() < RoundTimes.WINDOWS ? EARLY_RESERVE_SLOWNESS : 1);
    } else if (Arrays.stream(before).distinct().count() == workers.size()) {
      return List.of();
    }
    // One window says too little, so only idle workers are a reason.
    double[] expected = times.inputSizes();
    double scale = all / Arrays.stream(expected).sum();
    Arrays.setAll(expected, each -> scale * expected[each]);
    double[] paces =
        workers.stream()
            .mapToDouble(each -> experience.speeds.slownessOf(each).orElse(1.0) / each.threads())
            .toArray();
    return new Balance(before, expected, paces, experience.laysOut()).plans(limits, 1);
  }

  /**
   * Loading a partition takes a worker what it took in the first load. What cannot be prepared of
   * that is in the pause. Preparing holds the rounds up as far as a worker has no time to spare.
   */
  private Forecast forecast(int[] after, List<Member> workers, double checkpointSeconds) {
    int[] before = ownersAmong(workers);
    boolean laidOut = experience.laysOut();
    DoubleStream gains =
        times.windows().stream()
            .mapToDouble(
                each ->
                    each.roundTime(before, before, workers, laidOut)
                        - each.roundTime(before, after, workers, laidOut));
    double gain = hasUntried(workers) ? median(gains) : gains.min().orElseThrow();
    double[] sizes = times.sizes();
    double[] paces = times.pacesOf(workers);
    Balance model = new Balance(before, sizes, paces, laidOut);
    double[] busy = model.times(before);
    double round = model.roundTime(before);
    double usualRound = median(Arrays.stream(busy).filter(each -> each > 0));
    // A serving job's input is in its checkpoints, which only the next epoch reads.
    double preparable = metadata.job().serves() ? 0 : experience.preparableSeconds();
    double rest = experience.preparableSeconds() - preparable + experience.unpreparableSeconds();
    double preparingRounds = preparable / usualRound;
    double pausingRounds = Math.max(ADOPTION_ROUNDS, rest / usualRound);
    double givingRounds = metadata.spec().store().isEmpty() ? GIVING_COST * preparingRounds : 0;
    double meanSize = Arrays.stream(sizes).sum() / sizes.length;
    double[] loaded = model.loaded(after);
    double[] given = model.given(after);
    double preparing = 0;
    double delay = 0;
    double adopting = 0;
    for (int each = 0; each < paces.length; each++) {
      // Much of a partition's loading takes one thread.
      double least = loaded[each] == 0 ? 0 : workers.get(each).threads() * meanSize / 2;
      double loading = Math.max(loaded[each], least) * paces[each];
      double work = preparingRounds * loading + givingRounds * given[each] * paces[each];
      preparing = Math.max(preparing, work * (1 + busy[each] / round));
      delay = Math.max(delay, work * (2 * busy[each] / round - 1));
      adopting = Math.max(adopting, pausingRounds * loading);
    }
    // Newcomers join by an epoch of their own, before they can prepare.
    int epochs = laidOut && workers.size() > members.size() ? 2 : 1;
    double pause = epochs * (epochSeconds(workers.size()) + checkpointSeconds) + adopting;
    double resuming =
        laidOut && !metadata.job().serves() ? epochs * RESUMING_ROUNDS * model.roundTime(after) : 0;
    return new Forecast(
        after,
        gain,
        round - model.roundTime(after),
        preparing,
        delay,
        metadata.job().serves() ? SERVING_PAUSE_WEIGHT * pause : pause,
        resuming);
  }

  /**
   * For how many rounds a move would gain. If the program has not said, as many as it would have.
   */
  private double roundsAfter(Forecast move) {
    double roundSeconds = median(times.windows().stream().mapToDouble(each -> each.roundSeconds));
    return roundsLeft == Long.MAX_VALUE
        ? (double) gainingRounds
        : roundsLeft - 1 - move.preparing / roundSeconds;
  }

  /**
   * What so much of the last worker's busy time costs the job. That worker is last in sending its
   * updates and its checkpoints too, which is not measured.
   */
  private double stretched(double busySeconds) {
    int[] owners = ownersAmong(members);
    double passed = times.windows().stream().mapToDouble(each -> each.roundSeconds).sum();
    double busy =
        times.windows().stream()
            .mapToDouble(each -> each.roundTime(owners, owners, members, false))
            .sum();
    return busySeconds * (metadata.job().serves() ? 1 : Math.clamp(passed / busy, 1, MAX_STRETCH));
  }
}
