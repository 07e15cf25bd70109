package tessera.core.coordinator.job;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.assignment.Balance;
import tessera.core.metadata.JobMetadata;
import tessera.core.metadata.JobMetadata.Owners;
import tessera.protocol.EpochMessage;
import tessera.protocol.Member;

/**
 * Measures one epoch's rounds, and proposes other owners when the rounds that remain would repay
 * the move. Runs on the event loop.
 *
 * <p>Rounds are measured in <em>windows</em> of one or more. A proposal is made from each worker's
 * median pace, and is credited only with what it would have gained in the worst of the latest
 * windows, so noise moves nothing. Nobody knows how long a gain will last, so it is expected to
 * last in proportion to how long it has.
 */
final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
  private static final long WINDOW_NANOS = 250_000_000;
  private static final int WINDOWS = 3;

  /** Less than this part of a round is within the error of the estimate. */
  private static final double LEAST_GAIN = 0.1;

  /** If the rounds that remain are known, a gain is trusted for this many times its age. */
  private static final double TRUST = 8;

  /** What any new epoch costs. */
  private static final double EPOCH_SECONDS = 0.3;

  /**
   * Adopting a partition takes at least as long as so many rounds over it, or its tables alone the
   * fewer.
   */
  private static final double ADOPTION_ROUNDS = 6;

  private static final double RESTORE_ROUNDS = 2;

  /** A worker that gives up more than this part of its input builds the rest again. */
  private static final double REBUILT_BEYOND = 1.0 / 3;

  /** However fast a worker is, it gets at most so many even shares, for its disk's sake. */
  private static final double MAX_SHARES = 2.5;

  /** No more of a worker's room is filled with tables, since the load needs some too. */
  private static final double MAX_ROOM = 0.5;

  /**
   * Some consecutive rounds.
   *
   * @param paces of the members that own anything: busy seconds for a unit of size, in one round
   * @param serial the part of each size that only one thread can work on
   */
  private record Window(Map<Member, Double> paces, double[] sizes, double[] serial, long rounds) {
    double roundTime(int[] owners, List<Member> workers) {
      double[] byWorker = pacesOf(workers);
      return IntStream.range(0, owners.length)
          .mapToDouble(
              each -> serial[each] * byWorker[owners[each]] * workers.get(owners[each]).threads())
          .reduce(Balance.roundTime(owners, sizes, byWorker), Math::max);
    }

    /** A thread of a worker that was not measured is taken for the median one. */
    double[] pacesOf(List<Member> workers) {
      double usual =
          median(
              paces.entrySet().stream()
                  .mapToDouble(each -> each.getValue() * each.getKey().threads()));
      return workers.stream()
          .mapToDouble(each -> paces.getOrDefault(each, usual / each.threads()))
          .toArray();
    }
  }

  private final JobMetadata metadata;
  private final Barrier barrier;
  private final Experience experience;
  private final Deque<Window> windows = new ArrayDeque<>();
  private double[] sizes = {};
  private long windowNanos;
  private long windowRounds;
  private boolean measuring;
  private boolean warm;
  private boolean hasNewWindow;
  private long roundsLeft = Long.MAX_VALUE;

  /** For how many rounds a move would have gained something. */
  private long gainingRounds;

  Balancer(JobMetadata metadata, Barrier barrier, Experience experience) {
    this.experience = experience;
    this.metadata = metadata;
    this.barrier = barrier;
  }

  /** A round or a pass has reached its barrier. The program expects so many rounds in all, or 0. */
  void reached(long round, long expectedRounds) {
    roundsLeft = expectedRounds >= Math.max(1, round) ? expectedRounds - round : Long.MAX_VALUE;
    windowRounds++;
    long now = barrier.scope.nowNanos();
    if (!measuring && (!warm || now - windowNanos >= WINDOW_NANOS)) {
      long rounds = windowRounds;
      // An epoch's first round fills caches, and passes before it are other work.
      boolean counts = warm;
      warm = round > 0;
      measuring = true;
      windowNanos = now;
      windowRounds = 0;
      barrier.measure(
          times -> {
            measuring = false;
            if (counts) {
              add(times, rounds);
            }
          });
    }
  }

  /**
   * A late worker may be slow, or have a partition that is heavier than its input suggests, and
   * that would only hold up the next owner too. So its pace is that of its median partition.
   */
  private void add(EpochMessage.Measured measured, long rounds) {
    List<Member> members = barrier.plan.members();
    int[] owners = barrier.plan.owners();
    double[] expected = Assignment.sizes(metadata.inputs.get().orElseThrow(), owners.length);
    double[] seconds = new double[owners.length];
    Map<Member, Double> paces = new HashMap<>();
    IntStream.range(0, owners.length)
        .boxed()
        .collect(Collectors.groupingBy(each -> owners[each]))
        .forEach(
            (rank, own) -> {
              double[] kernels =
                  own.stream()
                      .mapToDouble(each -> (double) measured.kernelMicros().getOrDefault(each, 0L))
                      .toArray();
              double[] micros =
                  divide(
                      (double) measured.busyMicros().getOrDefault(rank, 0L),
                      kernels,
                      own.stream().mapToDouble(each -> expected[each]).toArray(),
                      members.get(rank).threads());
              for (int i = 0; i < micros.length; i++) {
                seconds[own.get(i)] = micros[i] / 1e6 / rounds;
              }
              if (own.size() > 1) {
                paces.put(
                    members.get(rank),
                    median(own.stream().mapToDouble(each -> seconds[each] / expected[each])));
              }
            });
    if (paces.isEmpty()) {
      return;
    }
    Window window = new Window(paces, new double[owners.length], new double[owners.length], rounds);
    double[] byRank = window.pacesOf(members);
    Arrays.setAll(window.sizes, each -> seconds[each] / byRank[owners[each]]);
    measured
        .kernelMicros()
        .forEach(
            (each, micros) ->
                window.serial[each] =
                    micros
                        / 1e6
                        / rounds
                        / byRank[owners[each]]
                        / members.get(owners[each]).threads());
    windows.add(window);
    if (windows.size() > WINDOWS) {
      windows.remove();
    }
    sizes = medians(windows.stream().map(Window::sizes).toList());
    hasNewWindow = true;
  }

  /**
   * A worker's busy time by partition. What was not spent in kernels goes by the partitions' sizes.
   */
  private static double[] divide(double busy, double[] kernels, double[] sizes, int threads) {
    double inKernels =
        Math.max(
            Arrays.stream(kernels).sum(), threads * Arrays.stream(kernels).max().orElseThrow());
    double restPerSize = Math.max(1, threads * busy - inKernels) / Arrays.stream(sizes).sum();
    return IntStream.range(0, sizes.length)
        .mapToDouble(i -> (kernels[i] + restPerSize * sizes[i]) / threads)
        .toArray();
  }

  boolean hasRoundsLeft() {
    return roundsLeft > 0;
  }

  /**
   * How long each member's latest rounds took it for each of its partitions, where 1 is the median.
   */
  Map<Member, Double> relativeTimes() {
    Map<Member, Double> times = new HashMap<>();
    if (!windows.isEmpty()) {
      List<Member> members = barrier.plan.members();
      double[] paces = medianPaces(members);
      double[] loads = Balance.loads(barrier.plan.owners(), sizes, members.size());
      int[] counts = barrier.plan.placement().partitionCounts();
      IntStream.range(0, counts.length)
          .filter(rank -> counts[rank] > 0)
          .forEach(rank -> times.put(members.get(rank), paces[rank] * loads[rank] / counts[rank]));
      double usual = median(times.values().stream().mapToDouble(each -> each));
      times.replaceAll((_, time) -> time / usual);
    }
    return times;
  }

  /**
   * Better owners among these workers, who include all members, if they are worth a move now.
   *
   * @param tableShare what part of the job's tables each worker has room for
   */
  Optional<Owners> propose(
      List<Member> workers, ToDoubleFunction<Member> tableShare, double checkpointSeconds) {
    if (!hasNewWindow) {
      return Optional.empty();
    }
    hasNewWindow = false;
    Owners present = metadata.owners.get().orElseThrow();
    int[] before = Assignment.survivingOwners(present, workers);
    double all = Arrays.stream(sizes).sum();
    double most = Math.max(MAX_SHARES * all / workers.size(), Arrays.stream(sizes).max().orElse(0));
    double[] limits =
        workers.stream()
            .mapToDouble(each -> Math.min(most, MAX_ROOM * all * tableShare.applyAsDouble(each)))
            .toArray();
    // Until the paces are known, only idle workers are a reason.
    boolean known = windows.size() == WINDOWS;
    if (!known && Arrays.stream(before).distinct().count() == workers.size()) {
      return Optional.empty();
    }
    double[] even = workers.stream().mapToDouble(each -> 1.0 / each.threads()).toArray();
    int[] after =
        known
            ? Balance.evenOut(before, sizes, medianPaces(workers), limits)
            : Balance.evenOut(before, inputSizes(all), even, limits);
    double gain =
        windows.stream()
            .mapToDouble(each -> each.roundTime(before, workers) - each.roundTime(after, workers))
            .min()
            .orElseThrow();
    double round = median(windows.stream().mapToDouble(each -> each.roundTime(before, workers)));
    if (gain < LEAST_GAIN * round) {
      gainingRounds /= 2;
      return Optional.empty();
    }
    gainingRounds =
        Math.max(
            gainingRounds + windows.getLast().rounds,
            windows.stream().mapToLong(Window::rounds).sum());
    double horizon =
        roundsLeft == Long.MAX_VALUE
            ? (double) gainingRounds
            : Math.min((double) roundsLeft - 1, TRUST * gainingRounds);
    double cost = EPOCH_SECONDS + checkpointSeconds + adoptionSeconds(before, after, workers);
    if (gain * horizon <= cost) {
      return Optional.empty();
    }
    LOG.info(
        "a move of about {} ms should take {} ms off rounds of {}",
        Math.round(1e3 * cost),
        Math.round(1e3 * gain),
        Math.round(1e3 * round));
    return Optional.of(new Owners(workers, after, present.mostWorkers()));
  }

  /** The sizes that the input suggests, which unlike a single window's have no noise. */
  private double[] inputSizes(double sum) {
    double[] expected = Assignment.sizes(metadata.inputs.get().orElseThrow(), sizes.length);
    double scale = sum / Arrays.stream(expected).sum();
    return Arrays.stream(expected).map(each -> each * scale).toArray();
  }

  /**
   * A thread builds one partition at a time. A worker that owned none does about half of it ahead.
   */
  private double adoptionSeconds(int[] before, int[] after, List<Member> workers) {
    double[] moved = sizes.clone();
    Arrays.setAll(moved, partition -> before[partition] == after[partition] ? 0 : sizes[partition]);
    double all = Arrays.stream(sizes).sum();
    double[] had = Balance.loads(before, sizes, workers.size());
    double[] adopted = Balance.loads(after, moved, workers.size());
    double[] given = Balance.loads(before, moved, workers.size());
    double[] paces = medianPaces(workers);
    double usual = median(Arrays.stream(paces));
    double most = 0;
    for (int each = 0; each < adopted.length; each++) {
      double built =
          adopted[each] + (given[each] > REBUILT_BEYOND * had[each] ? had[each] - given[each] : 0);
      if (built > 0) {
        double work = Math.max(built, workers.get(each).threads() * all / sizes.length);
        most = Math.max(most, work * paces[each] / usual / (had[each] == 0 ? 2 : 1));
      }
    }
    double shares = most * (double) Arrays.stream(before).distinct().count() / all;
    return Math.max(
        shares * experience.ownersSeconds(),
        (metadata.inputs.get().orElseThrow().loaded().isEmpty() ? RESTORE_ROUNDS : ADOPTION_ROUNDS)
            * Balance.roundTime(after, moved, paces));
  }

  private double[] medianPaces(List<Member> workers) {
    return medians(windows.stream().map(each -> each.pacesOf(workers)).toList());
  }

  private static double[] medians(List<double[]> rows) {
    return IntStream.range(0, rows.getFirst().length)
        .mapToDouble(column -> median(rows.stream().mapToDouble(row -> row[column])))
        .toArray();
  }

  /** The lower one, if there are two. */
  private static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }
}
