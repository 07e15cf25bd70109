package tessera.graph.links.share;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tessera.engine.step.Placement;
import tessera.engine.wire.Wire;
import tessera.graph.links.ids.Bits;

/**
 * Decides who reads which split. A split is read on a machine that holds it: sending its text would
 * cost that machine more than parsing it, and would open a new path. Within that, each worker gets
 * its share of the bytes, in long stretches, so that an input in the order of its sources is mostly
 * read by those who will own it.
 */
public final class Readers {
  /** A worker with no more than this, in its shares, keeps what it has. */
  private static final double NEAR_ENOUGH = 1.05;

  private static final int MOST_PASSES = 200;
  private static final int NOBODY = Lots.NONE;

  private final List<Reading> readings;
  private final int[][] holders;
  private final double[] fairBytes;
  private final double[] mostBytes;
  private final int[] readerOf;
  private final long[] bytes;
  private final List<NavigableSet<Integer>> assigned = new ArrayList<>();

  /**
   * Deals the splits out.
   *
   * @param shares each worker's part of the work; they add up to 1
   * @param mostBytes the most that each is to read, even if others must then read from afar
   */
  public Readers(List<Reading> readings, Placement placement, double[] shares, double[] mostBytes) {
    this.readings = readings;
    this.mostBytes = mostBytes;
    holders = holders(readings, placement);
    double all = readings.stream().mapToDouble(Reading::cost).sum();
    fairBytes = Arrays.stream(shares).map(share -> share * all).toArray();
    readerOf = new int[readings.size()];
    Arrays.fill(readerOf, NOBODY);
    bytes = new long[shares.length];
    Arrays.stream(shares).forEach(_ -> assigned.add(new TreeSet<>()));

    assignLots(new Lots(readings, holders, shares.length));
    for (int pass = 0; pass < MOST_PASSES && evenOut(); pass++) {}
    shedExcess();
    assignInStretches();
  }

  public List<Reading> of(int worker) {
    return assigned.get(worker).stream().map(readings::get).toList();
  }

  /** What each worker is told, with its largest splits first so that its lanes end together. */
  public Map<Integer, byte[]> encode() {
    Map<Integer, byte[]> own = new TreeMap<>();
    for (int worker = 0; worker < bytes.length; worker++) {
      List<Reading> largestFirst =
          of(worker).stream()
              .sorted(Comparator.comparingInt(reading -> -Bits.toHold(reading.cost())))
              .toList();
      own.put(worker, Wire.encode(Reading.Assignment.class, new Reading.Assignment(largestFirst)));
    }
    return own;
  }

  /** For each split, ascending. Where all workers hold it, that says nothing, and none is named. */
  private static int[][] holders(List<Reading> readings, Placement placement) {
    Map<String, List<Integer>> onHost = new HashMap<>();
    for (int worker = 0; worker < placement.workers(); worker++) {
      String host = placement.machines().get(worker).host();
      onHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(worker);
    }
    return readings.stream()
        .map(
            reading ->
                reading.split().hosts().stream()
                    .flatMap(host -> onHost.getOrDefault(host, List.of()).stream())
                    .mapToInt(Integer::intValue)
                    .sorted()
                    .toArray())
        .map(workers -> workers.length == placement.workers() ? new int[0] : workers)
        .toArray(int[][]::new);
  }

  /** Paired lots first. The others stay whole if a holder has room, and are scattered if not. */
  private void assignLots(Lots lots) {
    int[] workers = lots.workers();
    for (int i = 0; i < workers.length; i++) {
      Lots.Lot lot = lots.all().get(i);
      for (int split = lot.from(); split < lot.to(); split++) {
        assign(split, workers[i]);
      }
    }
    for (int i = 0; i < workers.length; i++) {
      Lots.Lot lot = lots.all().get(i);
      int whole = soonestDone(lot.holders(), lot.bytes());
      boolean fits = whole != NOBODY && bytes[whole] + lot.bytes() <= mostBytes[whole];
      for (int split = lot.from(); workers[i] == NOBODY && split < lot.to(); split++) {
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

  /** From the end of a stretch, to whichever of its other holders would be done soonest. */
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
  private void assignInStretches() {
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
    return readings.get(split).cost();
  }
}
