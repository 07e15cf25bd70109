package tessera.engine.links;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tessera.engine.step.Placement;
import tessera.engine.wire.Wire;

/**
 * Decides who reads which split: each worker its fair share of the bytes, on its own machine where
 * the store says where splits lie, and in long stretches, so that an input in the order of its
 * sources is mostly read by those who will own it.
 */
final class Readers {
  /** Stretches of this many splits on one host are as good as any longer ones. */
  private static final int LOOKAHEAD = 16;

  private final List<Reading> readings;
  private final List<List<Reading>> assigned = new ArrayList<>();
  private final double[] room;

  Readers(List<Reading> readings, Placement placement) {
    this.readings = readings;
    double bytes = readings.stream().mapToDouble(Readers::cost).sum();
    double lanes = placement.machines().stream().mapToInt(Placement.Machine::lanes).sum();
    room = new double[placement.workers()];
    Map<String, List<Integer>> onHost = new HashMap<>();
    for (int worker = 0; worker < room.length; worker++) {
      Placement.Machine machine = placement.machines().get(worker);
      room[worker] = bytes * machine.lanes() / lanes;
      onHost.computeIfAbsent(machine.host(), _ -> new ArrayList<>()).add(worker);
      assigned.add(new ArrayList<>());
    }
    List<Integer> left = IntStream.range(0, readings.size()).boxed().toList();
    // Long stretches first, or stray copies would use up the room of the hosts that hold them.
    for (int stretch = LOOKAHEAD; stretch > 0; stretch /= 2) {
      left = assignLocally(left, stretch, onHost);
    }
    assignInStretches(left.stream().map(readings::get).toList());
  }

  List<Reading> of(int worker) {
    return assigned.get(worker);
  }

  /** What each worker is told, with its largest splits first so that its lanes end together. */
  Map<Integer, byte[]> encode() {
    Map<Integer, byte[]> own = new TreeMap<>();
    for (int worker = 0; worker < room.length; worker++) {
      List<Reading> largestFirst =
          of(worker).stream()
              .sorted(Comparator.comparingInt(reading -> -Bits.toHold(cost(reading))))
              .toList();
      own.put(worker, Wire.encode(Reading.Assignment.class, new Reading.Assignment(largestFirst)));
    }
    return own;
  }

  /** Returns the splits that lie in no stretch this long on the machine of a worker with room. */
  private List<Integer> assignLocally(
      List<Integer> splits, int stretch, Map<String, List<Integer>> onHost) {
    List<Integer> left = new ArrayList<>();
    for (int split : splits) {
      Reading reading = readings.get(split);
      int best = -1;
      for (String host : reading.split().hosts()) {
        if (onHost.containsKey(host) && stretchOn(host, split) >= stretch) {
          for (int worker : onHost.getOrDefault(host, List.of())) {
            // Workers of one host take turns by whole stretches, and hosts by the room they have.
            if (room[worker] >= cost(reading) / 2.0) {
              best = best < 0 || room[worker] > room[best] ? worker : best;
              break;
            }
          }
        }
      }
      if (best < 0) {
        left.add(split);
      } else {
        assign(best, reading);
      }
    }
    return left;
  }

  /** How many of the splits around this one, without a gap, lie on the host too. */
  private int stretchOn(String host, int index) {
    int stretch = 1;
    for (int direction = -1; direction <= 1; direction += 2) {
      for (int step = 1; step <= LOOKAHEAD && liesOn(host, index + direction * step); step++) {
        stretch++;
      }
    }
    return stretch;
  }

  private boolean liesOn(String host, int index) {
    return index >= 0
        && index < readings.size()
        && readings.get(index).split().hosts().contains(host);
  }

  /** What one worker takes too much or too little is passed on to the next. */
  private void assignInStretches(List<Reading> remaining) {
    int worker = 0;
    for (Reading reading : remaining) {
      while (worker + 1 < room.length && room[worker] < cost(reading) / 2.0) {
        room[worker + 1] += room[worker];
        worker++;
      }
      assign(worker, reading);
    }
  }

  private void assign(int worker, Reading reading) {
    assigned.get(worker).add(reading);
    room[worker] -= cost(reading);
  }

  private static long cost(Reading reading) {
    return Math.max(1, reading.split().bytes());
  }
}
