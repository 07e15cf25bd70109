package tessera.core.coordinator.job;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import tessera.core.coordinator.assignment.Assignment;
import tessera.core.coordinator.assignment.Balance;
import tessera.core.metadata.JobMetadata;
import tessera.protocol.EpochMessage;
import tessera.protocol.Member;

/**
 * Measures one epoch's rounds, in <em>windows</em> of one or more: how much work each partition is,
 * and each worker's <em>pace</em>, its busy seconds for a unit of work. Runs on the event loop.
 */
final class RoundTimes {
  /** So many of the latest are kept. */
  static final int WINDOWS = 3;

  private static final long WINDOW_NANOS = 250_000_000;

  /** Some consecutive rounds. */
  final class Window {
    final long rounds;

    /** From one barrier to the next. */
    final double roundSeconds;

    /** Of the members that own several partitions. */
    private final Map<Member, Double> paces = new HashMap<>();

    private final double[] sizes = new double[barrier.plan.owners().length];

    /** The part of each size that only one thread can work on. */
    private final double[] serial = new double[sizes.length];

    private Window(long rounds, long nanos) {
      this.rounds = rounds;
      roundSeconds = nanos / 1e9 / rounds;
    }

    /** For how long a round would have kept the last worker busy after a move. */
    double roundTime(int[] before, int[] after, List<Member> workers, boolean laidOut) {
      double[] byWorker = pacesOf(workers);
      return IntStream.range(0, after.length)
          .mapToDouble(
              each -> serial[each] * byWorker[after[each]] * workers.get(after[each]).threads())
          .reduce(new Balance(before, sizes, byWorker, laidOut).roundTime(after), Math::max);
    }

    /** A thread of a worker that was not measured is as it was last, or else like the median. */
    private double[] pacesOf(List<Member> workers) {
      double usual =
          median(
              paces.entrySet().stream()
                  .mapToDouble(each -> each.getValue() * each.getKey().threads()));
      return workers.stream()
          .mapToDouble(
              each ->
                  paces.getOrDefault(
                      each, speeds.slownessOf(each).orElse(1.0) * usual / each.threads()))
          .toArray();
    }
  }

  private final JobMetadata metadata;
  private final Barrier barrier;
  private final Speeds speeds;
  private final Deque<Window> windows = new ArrayDeque<>();

  /** Of the members that have other work for now, the paces from before that. */
  private Map<Member, Double> fixedPaces = Map.of();

  private long windowNanos;
  private long windowRounds;
  private boolean measuring;

  /** Whether the open window has a pass before the first round, which is other work. */
  private boolean spoilt;

  private long count;
  private boolean hasMeasured;

  RoundTimes(JobMetadata metadata, Barrier barrier, Speeds speeds) {
    this.metadata = metadata;
    this.barrier = barrier;
    this.speeds = speeds;
  }

  /** The tables are ready for the epoch's first round. */
  void begin() {
    windowNanos = barrier.scope.nowNanos();
  }

  /** A round or a pass has reached its barrier. */
  void reached(long round) {
    windowRounds++;
    spoilt |= round == 0;
    long nanos = barrier.scope.nowNanos() - windowNanos;
    if (!measuring && (spoilt || nanos >= WINDOW_NANOS)) {
      Window window = new Window(windowRounds, nanos);
      boolean counts = !spoilt;
      measuring = true;
      spoilt = false;
      windowNanos += nanos;
      windowRounds = 0;
      barrier.measure(
          times -> {
            measuring = false;
            if (counts) {
              hasMeasured = true;
              add(window, times);
            }
          });
    }
  }

  /** The latest, oldest first. */
  List<Window> windows() {
    return List.copyOf(windows);
  }

  /** Whether any rounds have been timed. They make no window if nobody owns several partitions. */
  boolean hasMeasured() {
    return hasMeasured;
  }

  /** How many windows there have been. */
  long count() {
    return count;
  }

  /** Each partition's median size. Only once there is a window. */
  double[] sizes() {
    return medians(windows.stream().map(each -> each.sizes).toList());
  }

  /** The sizes that the input suggests, in no particular unit. */
  double[] inputSizes() {
    return Assignment.sizes(metadata.inputs.get().orElseThrow(), barrier.plan.owners().length);
  }

  /** Each worker's median pace. Only once there is a window. */
  double[] pacesOf(List<Member> workers) {
    return medians(windows.stream().map(each -> each.pacesOf(workers)).toList());
  }

  /**
   * These members count as no slower than now until the next call, since they work beside the
   * rounds.
   */
  void fixPaces(List<Member> busy) {
    fixedPaces = new HashMap<>();
    double[] paces = windows.isEmpty() ? new double[0] : pacesOf(busy);
    IntStream.range(0, paces.length).forEach(each -> fixedPaces.put(busy.get(each), paces[each]));
  }

  /**
   * A late worker may be slow, or have a partition that is heavier than its input suggests, and
   * that would only hold up the next owner too. So its pace is that of its median partition.
   */
  private void add(Window window, EpochMessage.Measured measured) {
    List<Member> members = barrier.plan.members();
    int[] owners = barrier.plan.owners();
    double[] expected = inputSizes();
    double[] seconds = new double[owners.length];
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
                seconds[own.get(i)] = micros[i] / 1e6 / window.rounds;
              }
              if (own.size() > 1) {
                window.paces.put(
                    members.get(rank),
                    median(own.stream().mapToDouble(each -> seconds[each] / expected[each])));
              }
            });
    if (window.paces.isEmpty()) {
      return;
    }
    double[] byRank = window.pacesOf(members);
    Arrays.setAll(window.sizes, each -> seconds[each] / byRank[owners[each]]);
    measured
        .kernelMicros()
        .forEach(
            (each, micros) ->
                window.serial[each] =
                    micros
                        / 1e6
                        / window.rounds
                        / byRank[owners[each]]
                        / members.get(owners[each]).threads());
    window.paces.replaceAll(
        (member, pace) -> Math.min(pace, fixedPaces.getOrDefault(member, pace)));
    windows.add(window);
    if (windows.size() > WINDOWS) {
      windows.remove();
    }
    count++;
    if (windows.size() > 1) {
      remember(members.stream().filter(window.paces::containsKey).toList());
    }
  }

  private void remember(List<Member> measured) {
    double[] ofThreads = pacesOf(measured);
    Arrays.setAll(ofThreads, each -> ofThreads[each] * measured.get(each).threads());
    double usual = median(Arrays.stream(ofThreads));
    for (int each = 0; each < ofThreads.length; each++) {
      speeds.measured(measured.get(each), ofThreads[each] / usual);
    }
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

  private static double[] medians(List<double[]> rows) {
    return IntStream.range(0, rows.getFirst().length)
        .mapToDouble(column -> median(rows.stream().mapToDouble(row -> row[column])))
        .toArray();
  }

  /** The lower one, if there are two. */
  static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }
}
