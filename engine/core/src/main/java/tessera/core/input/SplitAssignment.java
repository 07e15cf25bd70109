package tessera.core.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tessera.protocol.Placement;

/**
 * Decides who is first offered which split. A split is read on a machine that holds it: sending its
 * text would cost that machine more than parsing it, and would open a new path. Within that, each
 * worker gets its share of the bytes, in long intervals, so that an input in the order of its
 * sources is mostly read by those who will own it.
 */
public final class SplitAssignment {
  /** A worker reads up to this many fair shares from its own disk before others read from it. */
  private static final double MAX_WORKER_SHARES = 2;

  /** A worker with no more than this, in its shares, keeps what it has. */
  private static final double NEAR_ENOUGH = 1.05;

  private static final int MOST_PASSES = 200;
  private static final int NOBODY = SplitRuns.NONE;

  private final List<Split> splits;

  /**
   * The workers that store each split, ascending. If all do, that says nothing, and none is named.
   */
  public final int[][] holders;

  private final double[] fairBytes;
  private final double[] mostBytes;

  /** Each split's worker. */
  public final int[] readerOf;

  private final long[] bytes;
  private final List<NavigableSet<Integer>> assigned = new ArrayList<>();

  /**
   * Shares the splits by the machines' threads.
   *
   * @param maxBytes a worker takes at most its share of this, even if others must then read
   *     remotely
   */
  SplitAssignment(List<Split> splits, List<Placement.Machine> workers, double maxBytes) {
    this.splits = splits;
    holders = holders(splits, workers);
    double threads = workers.stream().mapToDouble(Placement.Machine::threads).sum();
    double[] shares = workers.stream().mapToDouble(each -> each.threads() / threads).toArray();
    double all = splits.stream().mapToDouble(Split::bytes).sum();
    fairBytes = Arrays.stream(shares).map(share -> share * all).toArray();
    mostBytes =
        Arrays.stream(shares)
            .map(share -> Math.max(share, 1.0 / shares.length) * maxBytes)
            .toArray();
    readerOf = new int[splits.size()];
    Arrays.fill(readerOf, NOBODY);
    bytes = new long[shares.length];
    Arrays.stream(shares).forEach(_ -> assigned.add(new TreeSet<>()));

    assignRuns(new SplitRuns(splits, holders, shares.length));
    for (int pass = 0; pass < MOST_PASSES && evenOut(); pass++) {}
    shedExcess();
    assignInIntervals();
  }

  /** Shares some splits of an input of so many bytes among the workers. */
  public static SplitAssignment ofSome(
      List<Split> splits, long inputBytes, List<Placement.Machine> workers) {
    // A lost worker's splits lie on a few machines. Plain text costs those more to send than to
    // parse, so they read it all. Compressed splits are shared as if they were the whole input.
    boolean compressed = splits.stream().allMatch(Split::isCompressed);
    long bytes = compressed ? splits.stream().mapToLong(Split::bytes).sum() : inputBytes;
    return new SplitAssignment(splits, workers, MAX_WORKER_SHARES * bytes);
  }

  /** To assign splits to partitions, each is taken for a worker with one thread. */
  static List<Placement.Machine> partitionsOf(Placement placement) {
    return Arrays.stream(placement.owners())
        .mapToObj(owner -> new Placement.Machine(placement.machines().get(owner).host(), 1, 0))
        .toList();
  }

  /** A different worker for each split: as many as possible local, and the rest in order. */
  static int[] oneEach(List<Split> splits, List<Placement.Machine> workers) {
    int[] readers = SplitRuns.match(holders(splits, workers), workers.size());
    BitSet taken = new BitSet();
    Arrays.stream(readers).filter(reader -> reader != NOBODY).forEach(taken::set);
    for (int split = 0; split < readers.length; split++) {
      if (readers[split] == NOBODY) {
        readers[split] = taken.nextClearBit(0);
        taken.set(readers[split]);
      }
    }
    return readers;
  }

  private static int[][] holders(List<Split> splits, List<Placement.Machine> workers) {
    Map<String, List<Integer>> onHost = new HashMap<>();
    for (int worker = 0; worker < workers.size(); worker++) {
      onHost.computeIfAbsent(workers.get(worker).host(), _ -> new ArrayList<>()).add(worker);
    }
    return splits.stream()
        .map(
            split ->
                split.hosts().stream()
                    .flatMap(host -> onHost.getOrDefault(host, List.of()).stream())
                    .mapToInt(Integer::intValue)
                    .distinct()
                    .sorted()
                    .toArray())
        .map(holders -> holders.length == workers.size() ? new int[0] : holders)
        .toArray(int[][]::new);
  }

  /** Paired runs first. The others stay whole if a holder has room, and are scattered if not. */
  private void assignRuns(SplitRuns found) {
    int[] workers = found.workerOfRun;
    for (int i = 0; i < workers.length; i++) {
      SplitRuns.Run run = found.runs.get(i);
      for (int split = run.from(); split < run.to(); split++) {
        assign(split, workers[i]);
      }
    }
    for (int i = 0; i < workers.length; i++) {
      SplitRuns.Run run = found.runs.get(i);
      int whole = soonestDone(run.holders(), run.bytes());
      boolean fits = whole != NOBODY && bytes[whole] + run.bytes() <= mostBytes[whole];
      for (int split = run.from(); workers[i] == NOBODY && split < run.to(); split++) {
        assign(split, fits ? whole : soonestDone(holders[split], cost(split)));
      }
    }
  }

  /** Each worker that has too much hands over a split, if it can. Says whether any did. */
  private boolean evenOut() {
    boolean moved = false;
    for (int giver = 0; giver < bytes.length; giver++) {
      moved |= time(giver, 0) > NEAR_ENOUGH && handOver(giver);
    }
    return moved;
  }

  /** From the end of an interval, to whichever of its other holders would be done soonest. */
  private boolean handOver(int giver) {
    int best = NOBODY;
    double soonest = time(giver, 0);
    for (int split : assigned.get(giver)) {
      if (!isReadBy(giver, split - 1) || !isReadBy(giver, split + 1)) {
        double time = time(soonestDone(holders[split], cost(split)), cost(split));
        if (time < soonest) {
          best = split;
          soonest = time;
        }
      }
    }
    if (best != NOBODY) {
      assign(best, soonestDone(holders[best], cost(best)));
    }
    return best != NOBODY;
  }

  private void shedExcess() {
    for (int worker = 0; worker < bytes.length; worker++) {
      NavigableSet<Integer> own = assigned.get(worker);
      while (!own.isEmpty() && bytes[worker] - cost(own.last()) > mostBytes[worker]) {
        assign(own.last(), NOBODY);
      }
    }
  }

  /** Deals out the rest. What one worker takes too much or too little is passed on to the next. */
  private void assignInIntervals() {
    int worker = 0;
    double room = fairBytes[0] - bytes[0];
    for (int split : IntStream.range(0, readerOf.length).filter(this::isUnread).toArray()) {
      while (worker + 1 < bytes.length && room < cost(split) / 2.0) {
        worker++;
        room += fairBytes[worker] - bytes[worker];
      }
      assign(split, worker);
      room -= cost(split);
    }
  }

  private int soonestDone(int[] workers, long moreBytes) {
    int best = NOBODY;
    for (int worker : workers) {
      best = best == NOBODY || time(worker, moreBytes) < time(best, moreBytes) ? worker : best;
    }
    return best;
  }

  /**
   * How long a worker would read for, where 1 is what all would if the splits were shared fairly.
   */
  private double time(int worker, long moreBytes) {
    return (bytes[worker] + moreBytes) / fairBytes[worker];
  }

  private void assign(int split, int worker) {
    if (!isUnread(split)) {
      assigned.get(readerOf[split]).remove(split);
      bytes[readerOf[split]] -= cost(split);
    }
    readerOf[split] = worker;
    if (worker != NOBODY) {
      assigned.get(worker).add(split);
      bytes[worker] += cost(split);
    }
  }

  private boolean isUnread(int split) {
    return readerOf[split] == NOBODY;
  }

  private boolean isReadBy(int worker, int split) {
    return split >= 0 && split < readerOf.length && readerOf[split] == worker;
  }

  private long cost(int split) {
    return Math.max(1, splits.get(split).bytes());
  }
}
